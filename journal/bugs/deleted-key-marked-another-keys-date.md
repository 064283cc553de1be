# A deleted key made another key fail a date condition

Found in a review of the code by a model that wrote none of it.

**Symptom.** A new object answered `If-Unmodified-Since` with its own date with 412, if another key had been
written and deleted in the same second and both had the same 16-bit hash.

**Cause.** `ModificationDates` kept one date per hash, and took it for the new key's predecessor.

**Fix.** Each row keeps up to 8 deletions of the last minute by a 64-bit fingerprint, and one upper bound for
all earlier ones. A needless mark now takes nine deletions in one row within a second, or a leader whose clock
is a minute behind. A row per deleted key was rejected, because it needs a collector and keeps the key's name.

**Test.** `DeletedDateCollisionTest`.

**Cost.** A row has up to about 150 bytes instead of 8, and a shard still at most 65,537 of them.

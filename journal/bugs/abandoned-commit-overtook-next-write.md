# An SDK's own retry lost an acknowledged write

It was a known issue. An independent test by a model showed that it needs no more than boto3's retries.

**Symptom.** With `read_timeout=1` and a partition of 3.5 s, each client put `first` and then `second`, and got
success twice. Afterwards 58 of 60 keys had `first`.

**Cause.** The commit of the first attempt was on the link when the SDK closed its connection and repeated the
request in another region. The shard accepted it until its deadline, 4.7 s later.

**Fix.** From feature version 5, a write carries the time of its gateway's last check of the connection. The leader
logs it only if every earlier write of its key had arrived by then, and otherwise asks for another check.
[The decision](../decisions/abandoned-writes.md) has the argument and the other options.

**Cost.** A second round trip for a key that another gateway changed within the last one, and a wait of one round trip for that
key's other writers. 1.4 MiB for each replica of a shard.

**Tests.** `AbandonedWriteTest`, and `DisconnectSimulationTest`, which reports the overtaking at feature version 4.
The original case now loses 0 of 60.

**What remains.** A close that never reaches the gateway, or only after the client's next write has begun
(`putDoesNotOvertakeLaterWriteIfTheCloseNeverArrives`); [no store can see that](write-committed-after-disconnect.md#what-remained).

# `--without-import` could empty a home that the operator did not mean

**Found by** an independent review by a model. No release had the bug.

**Cause.** Without a shard, `shard force-resume --without-import` covers every shard without a leader. A restore that needs the flag for one home would also have started another home empty, if its disks were only unmounted.

**Fix.** A shard of a home with buckets starts empty only if the command names it.

**Test.** `EmptyHomeIT`, which used to empty that home with the unnamed form and now requires its refusal.

# Shards without any log never resumed

**Found by** an independent test by a model, which followed the manual's restore on real processes.

**How it showed.** A second home had been added since the backup, so the operator emptied its nodes. `force-resume` refused its shards for good, and the restore never ended.

**Cause.** A forced resume needs a best log, and only a shard that has never existed could start from five empty ones.

**Fix.** The manual lets a later home keep its disks. A shard whose voters all answer without a log can also start empty, as a forced resume: its term exceeds every witness's, so it reuses no id.

Five empty logs also result from unmounted disks, and from a restore without `shard import`. An empty shard would have the storage nodes delete all its replicas. So `force-resume` starts it only if the map's
leader shows no bucket, standby or unpurged copy in that home, or with `--without-import`. Otherwise it refuses, and names the three remedies. The cluster map never starts empty.

**Cost.** One field in the request, from feature version 5.

**Tests.** `EmptyHomeIT` and `ReturningVoterTest.recreatesAGroupOnlyWithConsentAndAllItsVoters`.

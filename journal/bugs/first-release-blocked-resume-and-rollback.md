# Nodes of 0.1.0 could block a resume, or lose their log in a rollback

Found in a review of the code by a model that wrote none of it.

**Symptom.** While only the home region was upgraded from 0.1.0, a power cut there would leave its shards in
`AWAITING_WITNESS`, although the other regions ran. Separately, home nodes with `consensus.log_directory` that
returned to 0.1.0 started without their Raft log, and the index stayed down.

**Cause.** Neither the wait for a witness nor the move of the log waited for a feature version. Release 0.1.0
has no handler for the survey, and looks for the log only in the data directory.

**Fix.** At feature version 1, a node's answer that it has no handler counts as a witness that knows nothing,
and the log stays in the data directory or moves back to it. Making 0.1.0 refuse the directory was rejected,
because the index would stay down all the same.

**Reviewed and left as they are.** Every new field of a command, a row or the map waits for feature version 3.
These do not, because 0.2.0 ignores them and no replica's state depends on them: `storage-mounts.yaml`,
`unapplied-` files, the `history` file of a storage directory, and new fields of the status. A node of 0.2.0
shows `AWAITING_WITNESS` as `AWAITING_VOTERS` or `NO_LEADER`.

**Tests.** `WitnessCollectorTest` and `DataDirectoryTest.keepsTheRaftLogWhileTheFirstReleaseMayReturn`. Neither
runs release 0.1.0.

**Cost.** `consensus.log_directory` needs one more restart after an upgrade from 0.1.0.

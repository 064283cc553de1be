# Running nodes overwrote a backup of hard links

Found by an independent test by a model.

**Symptom.** After `cp -al` and the deletion of 20 objects, all six replica files of the backup had changed, and the restored objects gave 503.

**Cause.** `FilePool` kept the inode of a deleted replica, and truncated or overwrote it, whatever its link count.

**Fix.** A file with a hard link is unlinked instead of pooled. The index log's `write-counts` had the same mistake: it was
updated in place, so the backup's log appeared to have lost acknowledged writes. It now gets its own inode when the log opens.

A start still completes a linked `open-` file in place. It writes only the journal's entries and cuts only invalid blocks, which a start from the
backup would do as well. Journal files of an earlier process are only read and unlinked.

**Cost.** One `stat` when a replica of 1 MiB or more is deleted. Uploads make no further system call.

**Tests.** `HardLinkTest` and `WriteCountsTest`.

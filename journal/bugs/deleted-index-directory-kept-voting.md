# An index node kept voting after its data directory was deleted

Found by an independent tester, a model that wrote none of the code.

**Symptom.** After a running index node's data directory was deleted, every group stayed `HEALTHY`. With two other
voters killed, 33 of 33 uploads got 200 on two index disks. The node also recreated `consensus/` and
`witnessed-commits`, so its next start failed with "has no identity.yaml but is not empty".

**Cause.** The log writes and syncs through open descriptors, which also succeeds on an unlinked or hidden file. Only
storage disks compared their path with the inode that they had opened. With `consensus.log_directory`, the probe of the
rows' disk also ignored its errors.

**Fix.** `PathIdentity` holds that comparison for storage disks and the index.

- Each synced write of the log ends with a `stat` of RocksDB's lock file, and fails the log if that is gone. The lock
  file is open, so its inode number cannot be reused, and it also shows a deletion of only the directory's content.
- Every 500 ms the node checks the log, each group's open rows, `consensus/` and the presence of `identity.yaml`.
  The last covers a recursive deletion that fails on `consensus/`, because a replica has reopened in it meanwhile.
- The log does not reopen while `consensus/` or the identity file is gone. Otherwise the replicas reopen under new
  Raft identities, as after any disk error, [once their directories are there](renamed-index-directory-discarded.md).
- `ChecksummedFile` does not recreate a directory that it has seen.
- Probe writes that fail with `EIO` or `EROFS` for 10 s count as a stalled disk.

A `stat` that fails with anything but `ENOENT` is no loss. The log is only moved or replaced while it is closed, and
each new instance records its own lock file.

**Test.** `LostDirectoryTest`, `ChecksummedFileTest` and `DeviceProbeTest.lastingIoErrorsOnTheDeviceOfTheRowsAreAFault`.
Without the fix, the append after a deletion succeeds: "Expecting code to raise a throwable". With the fix, the tester's
script gets 503 for each upload on two disks. With a separate log directory, a real node also stopped under a mount over
its data directory and after its log was moved away, and was a voter again after each was undone.

**Cost.** One `stat` per synced write of the log: 2.3 to 3.0 µs of CPU on ext4, in a loop of 100,000 calls. Commit latency was
not measured. A disk that is mounted again under another device number needs a restart of the node, as a storage disk does.

**Limits.** Single files, and the data directory of a log on another device, needed a [later fix](deleted-write-ahead-files-lost-commits.md).
A placement record or a
snapshot that is being written can still recreate its parent directories; the replicas refuse such a directory.

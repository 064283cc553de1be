# The copy of a disk lost the replicas that were open

An independent test by a model suspected it from the code, and a unit test reproduced it.

**Symptom.** An operator copies a stopped node's disk, and names the copy in `storage.directories` while the former disk stays mounted. After two starts,
a replica that was open was only on the former disk, and vanished with it.

**Cause.** Of two files with one name, `DiskSet` used the one that was listed first. The first start sealed the former disk's file, and the second
discarded the new disk's as a duplicate that was no longer. An incomplete copy could likewise hide the intact file.

**Fix.** The largest file counts, and of equal ones that on a disk which takes new files.

**Cost.** A start reads the size of each duplicate file, which after such a copy is every file, until the former disk is unmounted.

**Tests.** In `MultipleDisksTest`, `keepsAnOpenReplicaOnTheCopyOfARetiredDisk` and `readsTheRetiredDiskIfItsCopyIsIncomplete`.

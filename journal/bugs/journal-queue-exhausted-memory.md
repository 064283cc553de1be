# The journal's queue exhausted the direct memory

**Symptom.** While `benchmarks/repair.sh` filled six home nodes with objects of 256 KB, one node exited after about 9 GB with its 4 GiB of direct memory in use, in three runs of three.
No acknowledged byte is known to have been lost.

**Cause.** A replica also flushes to its own file after each MiB. That acknowledges its appends, and ends their charge to the limit on unsynced bytes, but their entries stayed in the journal's queue.
The journal writes 1 MiB per sync for all replicas together, so it fell behind without limit. A class histogram showed 4,794 queued entries.

**Fix.** The journal drops the entries that the replica's file already has, before each group and after every 4 MiB of new entries. That also saves their second write. `JournalTest` stalls the journal's disk.

**Wrong guesses.** A leak of buffers: 3 GB of the same load at a third of the rate left the memory flat. And the diversion of long queues to the replicas' files, which the failing build did not contain.
It would have hidden the fault, but only on a disk that has proved fast and has no journal directory.

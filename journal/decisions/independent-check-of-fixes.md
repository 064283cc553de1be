# An independent check of the fixes in 0.4.0

A tester, a model that wrote none of the code, read each fix and aimed cases at it on real processes. Each case ran once unless
noted, on a heavily loaded machine. The cases on index files used five nodes of one region, so that no witness could hide a fault,
on a private ext4 file system, under 52 uploads a second. Each ended with `kill -9` of all nodes, a start, and a read of every
upload that the case had acknowledged.

## What held

| Case | Result |
|---|---|
| `kill -9`, also after each kind of forced resume; a power cut (ext4 shut down without a flush, three times) | Resumes by itself, nothing lost |
| On five running nodes: `*.log` deleted every 50 ms, truncated, or rotated; all of `consensus/log/*` deleted; open replicas and journals deleted; journals truncated | Resumes by itself, nothing lost |
| `*.log` deleted, or a bit flipped, on two killed nodes | Resumes by itself, nothing lost |
| The same on five, also with snapshots | `AWAITING_CONSENT`, healthy after `force-resume` |
| Restores by `rsync -a --delete`, and by `cp -a` over the current files | `AWAITING_CONSENT`, healthy after `force-resume` |
| Five nodes moved to copies one at a time, then all killed | Resumes by itself |
| `erase_deadline` shortened from 7 days to 40 s, beside copies, noncurrent versions and an unfinished multipart upload. A bucket was deleted and recreated while an index node was down. | 20 files held deleted bytes before, 2 at about 15 s after the restart, and none at 30 s. All 241 live objects were right, and `fsck --verify` was clean. |
| One of four shards without a majority | 188 of 750 uploads failed. Of earlier keys 77 of 325 reads got 503, and none a wrong answer. All 1,163 uploads were readable after the heal. |
| 16 spellings of the host, with trailing dots, empty ports and nested labels | Each was refused, or could name only one object |
| Date conditions across eight quick recreations of a bucket; a date of tomorrow | All right |

By reading only: `MapResumes.descendsFrom` rejected every pair of diverged maps that the tester constructed, so `DeletionRecorder`
records no bucket whose creation a resume has lost. Moving erasures forward touches only released ranges.

## What did not

- [Deleting empty files stopped a running home](../bugs/deleted-marker-stopped-a-running-home.md). Fixed.
- [A node could not read the marker of a replaced disk](../bugs/format-marker-was-unreadable.md). Fixed.
- After the move to copies, all five nodes were started on their **original** disks again. They resumed without consent, and all 205
  later uploads were gone, in both runs. The originals keep their markers, so this equals an unmarked snapshot. After `shard
  mark-restored` they waited for consent. The guarantees now name the case.
- A cluster so young that its log was never flushed has no history once `*.log` is deleted on five killed nodes. It answers nothing
  wrongly, but `force-resume` refuses, as it does for five empty disks.

## A wrong guess

One power cut left every node with `EIO`. The test had mounted the same image again while the file system that it had shut down
was presumably still referenced. With a copy of the image, the nodes started.

## Not tried

`consensus.log_directory` and its orphaned logs, restores with several regions, and a restore that makes `DeletionRecorder` add a record.

# Encryption at rest, and erasure by deleting the secret

## Problem

Objects lay on the disks in plaintext, and one deleted byte had its extent rewritten after 3.5 days.
`EncryptedExtentTest` runs the catalog's state machine for 213 days, with deletes at random hours.
These are the bytes rewritten per uploaded byte; an unmarked extent follows the rule of 0.3.0.

| Objects per extent | Deleted | 0.3.0's rule | Encrypted | Garbage left |
|---|---|---|---|---|
| 25 (clips of 5 MB) | 20% | 4.1 | 0.14 | 15% |
| 400 | 20% | 31 | 0 | 20% |
| 6,400 (thumbnails of 20 KB) | 20% | 52 | 0 | 20% |
| 400 | 50% | 35 | 1.3 | 7% |

The price is space: up to a quarter of an extent stays garbage. On a nearly full home, deleting a tenth
would then free nothing, ever. So the old rule returns while the home is 80% full.

## The cipher

AES-256-CTR keeps lengths and offsets, so fragments, coding and ranges are unchanged. GCM would detect
deliberate changes, but needs tags within the byte stream; the blocks' CRCs already detect damage. A key encrypts one
attempt, so the counter needs no nonce.

The JDK's intrinsic takes only arrays, and its path for direct buffers allocates in each call. So
`ContentCipher` copies through two arrays of 4 KiB, with one JDK cipher per thread, and replaces a copy where the path has one.
`CipherBenchmark`, in thread CPU time on a loaded machine:

| | 20 KB | 1 MiB |
|---|---|---|
| Plain copy | 0.5 us | 55 us |
| New secret, key schedule and encryption | 5.2 to 6.0 us | 208 to 234 us (0.21 s per GB) |
| With a master key | 6.2 to 7.6 us | the same |
| Without C2 | 410 to 440 us | |

`encryption-cost.sh` loads two gateways at once, on 12 cores of a loaded machine, in three rounds of 12 s on one cluster.
These are microseconds of CPU per upload. The secret's 36 bytes in the index, and downloads, were not measured separately.

| Load on each | Encrypting gateway | The other | All nodes |
|---|---|---|---|
| 1,200/s of 20 KB | 366, 343, 341 | 342, 337, 335 | 1,411, 1,289, 1,225 |
| 6/s of 5 MB | 28,036, 25,806, 25,541 | 26,627, 24,857, 24,400 | 78,129, 78,636, 77,517 |

**Without C2** there is no intrinsic, which affects the tests' nodes and `dev` on fewer than six cores. Five nodes that took
150 MB up and down and 300 small puts used 15 s of CPU without encryption, and 21 to 25 s with it. Compiler directives that allow C2
only for the JDK's providers brought that to 15 to 20 s, but added 2 to 4 s to the start. They were not adopted.

## The mark on extents

The first plan had extents of two kinds that never mix, which needs a second pool of extents or new sessions at the upgrade.
Only one direction matters: a marked extent must hold no plaintext. So a gateway marks its extents once it has feature version 4 and no
plaintext upload is running. Ciphertext in an unmarked extent costs only the old rewrites.

## Secrets and callers

A lookup returns secrets only if it asks, and only gateways and index nodes may ask. Gateways ask even under a map of version 3, since
theirs may lag behind the writer's. A read of an object that is labelled as encrypted fails if a secret is missing.

The parts of an SSE-C upload must share a key. Its id carries an HMAC under that key, so a part needs no extra round trip to verify it.

Over HTTPS, 76 of the 90 tests of ceph/s3-tests about encryption without KMS pass. The others:

| Tests | Cause |
|---|---|
| 4 | Bucket policies with a `Condition` are not supported |
| 2 | A wrong customer key gives 403, as in Amazon S3; the suite expects 400 |
| 2 | A bucket without a configuration reports AES256, as in Amazon S3; the suite expects 404 |
| 3 | The suite expects a completion without the customer's key to fail. It is accepted, since it reads and writes no bytes. |
| 2 | A read of a missing part expects `InvalidPart`. It gets 416, or `InvalidRequest` if it has no key. |
| 1 | The test's form upload does not trust the cluster's certificate |

## Copies of the index

The catalog never schedules a deadline for ciphertext. A leader that finds a copy scans its extent rows and schedules them itself. A flag
in every command was rejected: it would still need that scan when a copy appears. A copy counts only after an eighth of the deadline, or each
rebuild's quarantine would rewrite the whole home once.

A node removed as lost was to erase its rows. It does not, because `shard import` restores a cold copy from exactly those rows
(`cold-copy-unusable-after-voter-moves.md`).

## `erase --wait`

Every step is an idempotent call, and the coordinator keeps nothing durable. A replica reports the log index up to which it has erased.
JRaft drops the log only up to the snapshot before the last, and takes no snapshot without a new entry. A requested cycle therefore waits for an
entry after its compaction, takes two snapshots, and checks the log's first index.

The catalog records whether it has ever had an unmarked extent, so a cluster founded with encryption skips the plaintext steps.

The first version waited two minutes for journals and reused files. That was slow, and by reading also unsound: a busy journal reuses a segment
without overwriting its end, and a replica in a reused file can stay open for longer. Now each node deletes the segments and pooled files that existed when the
replicas were deleted, and reports the reused files until they are overwritten or sealed. Deletions that are running or have failed count too, and the caches drop the reads that were running.
Without the steps for journals and reused files, `ErasureSimulationTest` found the plaintext in three seeds of three.

A cluster of ten nodes without plaintext took 4 to 5 s. With the wait, one upgraded from 0.3.0 took 128 s.

The coordinator ran on a thread of its own, and now runs on a scheduler, so that `ErasureSimulationTest` can run it under faults.

The first disk search failed its own control: a live row's name was in no file, because the lowest level is compressed with ZSTD. A raw
search would have passed whatever the erasure did. `DiskSearch` now reads each table's rows, and its raw blocks for the tombstones.

## Removed nodes

The receipt only listed removed index nodes, and the command exited with 0. Now each counts as not reached, and so does a removed storage node once
the cluster has had plaintext. Only the operator knows what became of a disk, so `node confirm-wiped` records that in the map. A flag of `erase`
was rejected: every later run would have to repeat it, and scripts would pass it blindly. A decommission asks the node whether its index files are gone.

## Master keys in `status`

Gateways report the ids of their keys, the ids that reads have needed in vain, and whether their file still has every loaded key. A list of used keys in
the map would also find a key that all gateways have lost before the first read fails. But nothing knows when a key's last object is gone, so it could never shrink.

## The cost, measured again

On four cores of a machine with a load average of 40 to 150, `CipherBenchmark` took 0.15 to 0.21 s per GB. `encryption-cost.sh` was too noisy there to confirm it. At 5 MB, three rounds of 30 uploads gave 0.20,
0.52 and 0.76 s per GB, and three of 120 gave 0.63, -0.06 and 0.09. At 20 KB and 300/s, encryption added -0.3%, 1.4% and 0.4% to all nodes' CPU.

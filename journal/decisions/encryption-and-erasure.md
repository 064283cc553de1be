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
A bucket without a configuration reports AES256 and a wrong customer key gives 403, as Amazon S3 does; ceph/s3-tests expects 404 and 400.

## Copies of the index

The catalog never schedules a deadline for ciphertext. A leader that finds a copy scans its extent rows and schedules them itself. A flag
in every command was rejected: it would still need that scan when a copy appears. A copy counts only after an eighth of the deadline, or each
rebuild's quarantine would rewrite the whole home once.

A node removed as lost was to erase its rows. It does not, because `shard import` restores a cold copy from exactly those rows
(`cold-copy-unusable-after-voter-moves.md`). The receipt lists such nodes.

## `erase --wait`

Every step is an idempotent call, and the coordinator keeps nothing durable. A replica reports the log index up to which it has erased.
JRaft drops the log only up to the snapshot before the last, and takes no snapshot without a new entry. A requested cycle therefore waits for an
entry after its compaction, takes two snapshots, and checks the log's first index.

Journals and reused files are not forced to drop plaintext; the command waits out their two minutes. The catalog records whether it has
ever had an unmarked extent, so a cluster founded with encryption skips the wait and the scan.

# Tags, lifecycle rules and bucket documents

## Where documents live

Ten thousand buckets with tags, lifecycle and notification rules could fill the map's 4 MiB, after which no key can be created.

| Option | Outcome |
|---|---|
| The XML as received, like CORS | Several times the size of the parsed form, and shards would have to parse XML. |
| Documents in the shards, with only a hash in the map | Gateways need the rules for `x-amz-expiration` on every read, and a resumed shard needs a source for what it lost. Both would need a new protocol. Not built. |
| Parsed messages in the logged settings, with a budget | Chosen: 128 KiB per bucket and 2 MiB in all. Versioning and the public access block always fit. |

Terraform compares what it reads with what it sent, so a rule also stores the form of its filter, and whether an empty prefix or a `false` was present.

Tags are part of `ObjectMetadata`. Puts, uploads, lookups and a standby's rows therefore carry them without further code, and listings already strip them.

## What an expiry names

The scan runs on a snapshot, and its command is logged later. Each of these races has a test in `ExpiryTest`:

| Between scan and command | What the command names against it |
|---|---|
| An overwrite; a change of tags | The version's number; a fingerprint of its tags, since they can take 11 KB |
| The successor is deleted, and perhaps the key is written again | The date at which the version was superseded |
| One of the `NewerNoncurrentVersions` is deleted or becomes current | The numbers of those versions. The scan's position carries them too, so a key with a million versions can span pages. |
| The rules change | The settings' generation |

Naming the key's newest version instead would have been one number, but a key that is rewritten constantly would then never expire anything, and that is the key with the most versions.
Evaluating the rules again in the state machine would make every later change of that logic a change of the log's meaning.

With the version's number disregarded, the simulation's checker reports the loss of a newer write at the fifth seed.
The first version of `bench record --expiry` did not sign its tag header, so all tagged puts got 403 and the history was trivially right.
The integration test caught that only because it also demands that the history is wrong once expiry is forbidden.

## Cost

`ExpiryBenchmark`, one shard with 2.5 million objects on a shared host, one run each: the scan takes 6 to 11 µs per expiry on a background thread, and applying it 27 to 68 µs.
So a command of 48 expiries holds up a shard's commits for 1.3 to 3.3 ms.

`benchmarks/expiry.sh 500000 500`, with all ten nodes and the load on 12 cores of a busy host, in one run: 10,325 expiries per second.
The uploads' median rose from 185.5 to 190.2 ms. Their p99 was 229.6 ms before and 225.4 ms during the expiry, so noise hid the effect on it.

## Two failures of the simulation that did not repeat

"L3: never expired" was seen once at seed 45, with the condition of expiries removed, on a tree that was not kept. 90 seeds of the nearest commit did not show it. By reading, the test
had a race with that outcome: one node published the short day a second after the first faults could begin, and a crash before that left a day of 24 hours. The run now waits for it.
Unversioned runs also write keys that nobody overwrites, so every run must expire something.

With the lease check removed (`TASK_LEASE`), seed 11 once failed with another message than I6. Neither that message nor the tree was kept. Seed 11 violates nothing in nine commits
of those hours. In 268 seeds of d8b0b203, all 47 failures were I6, as in 160 seeds of a later tree.

The likely cause is the removed check itself. The simulation's I6 asks only whether each new replica has a file of the right length, not who completed the task. A trace showed that in
most runs late completions count for another worker's rewrite, and pass that check. The damage of a bad swap has another message: with the check of the files disabled,
two of six failing seeds ended with "An extent is reported as lost", and four passed. So a swap that I6 misses can still fail a run. That seed 11 did so is inferred, not reproduced.

# The cluster map's voters are spread over three regions

## Problem

All five voters were in the first home. While it was down, no key could be created or revoked anywhere, and once it was destroyed,
it could not even be removed.

## Decision

With index nodes in three regions, the map's leader moves voters until no region has more than two. A new cluster is founded
in its first home and takes the same path as an upgraded one. Spreading the initial map was rejected: `init` would need
all three regions, and there would be two mechanisms.

Single runs on a busy machine, with 15 processes and round trips of 140 to 180 ms:

| Step | Time |
|---|---|
| The three moves, from the first leader | 10 s |
| A new leader after the first home was killed, at an election timeout of 500 ms | 1.7 s |
| Two lost voters replaced, from the first move | 4.3 s |
| `force-resume 0 --without-majority`, with the start of its JVM | 4.5 s |

At 500 ms the three remaining voters had a second election 8 s after the first, without a fault. An idle leader's
last contact is up to two round trips and a heartbeat interval old, which is 460 ms. So a spread map has at least 1.5 s.

In one run at 1.5 s there was no second election, but the first took about 8 s and four terms. The likely cause is split votes:
a candidate needs all three remaining voters, and JRaft's random delay of 300 ms is only two round trips. A delay that grows with the
timeout has not been tried.

## What the spread would have weakened

Each was found by reading the code that assumed one region.

| Hazard | Options | Choice |
|---|---|---|
| With a region away, three voters remain. Each start takes a new identity, so one restart ends the majority. | Wait for the region's removal; or replace its voters after the usual delay | Replace them: the map is at most 4 MiB. The price is 3 + 2 until the region returns, also if only its link to the leader is down. |
| The first home used to survive the loss of both others with its map. Two of five voters cannot resume. | Keep three in the first home, which defeats the purpose; or a forced resume of a minority | `--without-majority`. It reuses the rule by which a restored log takes the map's voters. The later resume wins if the others return. |
| A copy of the first home's disks from before the spread has five voters that all answer. They would resume beside the real leader. | Require the newest map's voters to answer, which a lost inspection defeats; or record the move's log position in the map | The position, which witnesses report like a shard's commit. |
| A shard logs a minimum map version from a distant leader, and is cut off before its region has that map. | Accept it, as second homes did; or fetch the map first | Fetch it first. It costs a revocation one read of the map. |
| A resumed shard waited for the map's leader if its region had a voter, which would now be every home. | Always wait: a power cut in a partition stops uploads. Never wait: the first home could lose a DeleteBucket as a second one can. | The first home waits after a forced resume only. An unforced one loses commits only in an undetectable rollback. |
| One link is down, and the leader is beyond it. | Keep the leader in the first home, which helps only that region; or forward | A voter forwards. |
| A new node trusted only the first home's peers, and the index nodes of its initial map. | Add roles to `peers.yaml`, which 0.3.0 refuses; sign the map without keys, which a storage node could pass to gateways; or prove the sender's role | The proof, which is valid only from its signer. |

With two homes left, the voters stay 3 + 2. Gathering them in one region would make its loss final.

## What stays

A revocation cannot be confirmed by a home that does not answer, and that home may still serve its clients. So it exits with 1 until
the home returns or is removed, unless the key has no grant there.

After a power cut of two regions, the map waits for voters in both, where it used to need only the first home and one witness.

## Two new tests that were changed after they failed

A model that wrote neither read both changes.

- Seed 4 of the three-home simulation reported an extent as lost whose row had moved home. That is documented: after its region's
  loss a home prefix becomes the placement. Every extent that was in the region at its loss is now exempt. That is slightly too
  wide, since it includes one whose copy had just completed.
- `logsNoMinimumMapVersionThatItsRegionLacks` waited 2 s for gossip, and now waits 6 s. It still fails without its fix. The
  wait is real: a revocation just before a partition can give that key's requests a 503 for a few seconds.

## Independent check

A tester, a model, ran each of these once on 15 processes under checked load, and found no wrong answer:

- Two homes were cut off in turn, each with the map's leader. Keys and buckets were created, no revocation succeeded while its key
  still worked, no request within a home failed, and the voters spread again within 10 s of the heal.
- Two regions restarted at once. The first home was then destroyed and removed, and the remaining nodes all restarted.
- A rolling upgrade from 0.3.0 spread the voters, and a rolling restart of one region kept them so.
- A cut-off first home resumed without its majority, while the others revoked a key and created a bucket. After the heal the
  revocation held, that bucket was gone as documented, and one map remained. The command took 23 s.

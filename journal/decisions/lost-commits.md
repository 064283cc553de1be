# Resuming after lost commits

## Problem

Stop two voters, write, wipe the other three and start all five: 0.1.0 resumed without consent and
issued extent ids again, so 8 of 90 new uploads read back as other objects. After a forced resume that
lost a gateway's registrations, 5 of its next 8 uploads got a 200 and were lost. Only forced resumes
were counted, and nothing told the gateways or the other shards.

## Consent

- **Count empty logs.** A commit is on three disks, so three empty logs may hide one. This is exact
  for wiped disks and blind to rolled-back ones.
- **Ask for consent at every resume.** Exact, but a power loss would need an operator.
- **Witnesses.** Every node already hears from each leader every 2 s. The answer now names the last
  commit, the node keeps it in a file, and a shard asks before it resumes. It costs about 12 bytes per
  answer, one small synced write per node every 5 s, and up to 10 s of a resume while no other region
  answers. It is not exact: the witnesses may be unreachable, or rolled back too.

We use the first and the last. Since neither is exact, everything below runs after every resume.

## Ids

The resume shows in the term, which needs no stored field and which 0.1.0 replicas accept. The first
plan was to derive id blocks from that count, as forced resumes did. It fails in the most natural test:
copy the disks, restart, write, restore the copies. Both restarts are resume number n + 1 and get the
same block. A wall clock as a floor fails the same way once a fixed skip is ahead of the clock. So the
leader logs a skip with a fixed and a random part. Two histories from one state then collide with a
probability of about their allocations over 2^35 for extent ids, and over 2^49 for replica ids, which
got a counter of their own for that.

## Binding rows to bytes

- **A checksum of the content in the row.** A range read cannot verify it without one per block, and
  it is another pass over the payload.
- **A nonce in the block checksum.** It changes the file format.
- **A nonce in the extent row and in each fragment.** Block checksums already cover the replica id, so
  one comparison per chunk closes the chain. It costs 9 bytes per fragment. We chose this. The regional
  cache needed the nonce in its key, and releases check it too.

## Sessions

A gateway commits to any shard, so the resumed shard's own fence is not enough: it logs a minimum
incarnation in all shards. Until then it hands out no clock reading, which is how gateways already
decide to admit uploads. Refusing reads as well would have been simpler, but one shard that awaits an
operator would then stop the reads of all others.

An ordered fence has the same flaw as the id blocks: the lost history's sessions can lie above the new
minimum. So leaders of a region that has resumed also confirm each session once per term.

With several shards resuming, a later fence would end the sessions that an earlier shard had just
opened, and a gateway that reported ready would answer 503. A shard therefore waits for the others.

## What remains

- The bytes of objects whose rows were lost stay allocated if their extent was settled.
- A rollback that no witness reports resumes without consent. A witness that returns later
  [reports it](../bugs/late-witness-only-logged.md).

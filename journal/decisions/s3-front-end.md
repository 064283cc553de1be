# The S3 front end: own handlers on Netty, with flow control per connection

## Problem

A small upload should cost one MD5, one signature check and one reply, on the event loop that also
appends and commits it. A 4 GB upload, and thousands of slow phones and viewers, must fit into
bounded memory on the same loop.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Server | Netty's HTTP codec, with our own handler on the gateway's loop | A blocking server on virtual threads hands every body to the loop and every answer back. Not built. |
| Backpressure | Stop reading only while a decoded message waits | Switching `autoRead` around every request costs two `epoll_ctl` calls per upload. |
| Timeouts | One timer per loop counts seconds for all connections | A timer per request costs two heap operations, and a paused process would time out all its clients on waking. |
| Signed chunks | Pass bytes on at once, and commit only after the last signature | Buffering a chunk lets the client choose the memory use. |
| Forms | A streaming decoder of our own | Netty's decoder stores the file in memory or on disk before we can authorize it. |
| Errors in long operations | Send the status after the operation | S3 sends 200 early and then an error document, which some clients miss. The price is a silent connection during a long copy. |
| Bucket policies | Refuse all but public `s3:GetObject` | Ignoring a `Deny` or a `Condition` would publish too much. |

## Measurements

All ran on the shared 32-core machine, at a load average of 40 to 70.

**CPU.** In an async-profiler run of two nearby nodes at 1,500 uploads/s of 20 KB, the HTTP codec
and the `s3` module took 1,037 of 6,867 samples (15%). Of those, 281 were the body's digests and
195 the write of the reply. No other method had more than 43. A hand-written HTTP parser could
therefore save 1 or 2% of a nearby node's CPU, and was not built.

**A 4 GB object** through a gateway with 512 MiB of heap and 512 MiB of direct memory
(`benchmarks/large-object.sh`): one PUT 34 s, one GET 42 s, `aws s3 cp` 32 s up and 46 s down. The
gateway's resident memory peaked at 395 MiB.

**20,000 slow uploads** (`benchmarks/slow-connections.sh`): all succeeded and were read back. They
went to two gateways, because the machine allows 20,000 open files per process. Peak resident memory
of one was 622 MiB. Small PUTs beside them had a median of 205 ms at a round trip of 180 ms, but a
p99 of 1.0 and 2.4 s. A second run gave 2.0 and 3.4 s. All uploads end within 10 s, which is 2,000
commits per second on JVMs that have hardly committed before: the gateway's timers showed a mean of
419 ms for the commit and 93 ms for the nearby sync. In that run, 11 of the 20,000 reads that followed
(400 at a time) got a 503 because their lookups took more than 3.5 s.

## What failed

- **One memory budget for both directions.** With 2,000 viewers that read 16 KiB every 5 s
  (`benchmarks/slow-connections.sh 2000 1 download`), 244 were served and filled the budget. Small
  PUTs stayed at a p99 of 208 ms, but the same check would have refused every form and every
  CompleteMultipartUpload. Requests and responses now have separate budgets. A slow viewer still
  holds up to one 512 KiB read, so a gateway's direct memory limits their number; a CDN should
  carry them.
- **A connection limit above the open-file limit.** Clients could have taken the descriptors that
  extents and the index need. The limit is now at most three quarters of them.
- **Trusting the local map for bucket changes.** Shards refuse a gateway that has missed a key's
  revocation, but PutBucketPolicy reaches no shard. Such requests now refresh the map and look the
  key up again.
- **The console's link directions were swapped**, which only looking at its screenshot showed: the
  drain appeared to flow away from home.
- **A renewal replaces two files, one after the other.** A reload between the two would pair a
  certificate with the wrong key, so each new pair must first
  pass a handshake in memory.

## Parser cost

On a loaded machine, 3.5 MB of `xmlns:` attributes took the JDK's parser 10 s. Its limit on
attributes does not count namespace declarations, so the parser now runs without namespaces. Twelve
other shapes of that size were tried (`ParserCostTest`). Distinct processing instructions took 1.3 s
and are refused. Distinct namespaces on 80,000 elements took 1.6 s. The others took at most 0.3 s.

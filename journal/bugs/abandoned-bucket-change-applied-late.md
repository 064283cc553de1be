# An abandoned change of a bucket applies after its client's next request

**Found by** a developer, a model, from the code. It is open.

**How it shows.** A client gives up on PutBucketPolicy while the proposal is on the link. Its next upload, or read of the policy, finishes without the change, which applies up to 3.4 s after the close.

**Cause.** The change commits in the map's group. Uploads and reads of a bucket's configuration ask only a shard, so neither side sees the other. A further check of the connection only moves the race to the next message.

**The attempt.** The shards must know of the change before the last check, and hold the bucket's requests until they know its outcome. A prototype did that for policies with the steps of a deletion: record an attempt in the map,
close the bucket in every shard, check the connection, propose, confirm and reopen. Gateways repeated a request that met the closed bucket, and the map's leader aborted a stalled attempt.

In the simulation, the change came from a nearby region. For the first row its proposal was delayed by 1 s, and the client closed at ten times within 2 s. For the others, a client at home made 600 uploads in a minute.

| | Present | Prototype |
|---|---|---|
| Changes that followed the next upload | 6 of 10 | 0 of 10 |
| Time of a change | 0.9 s | 2.0 s |
| Slowest upload of another client | 4 ms | 1,066 ms |
| Failed uploads if the gateway dies as it proposes | 0 | 9 |
| Failed uploads if one of three homes is cut off at that moment | 0 | 592, all from then on |

**Why it was dropped.** The last row breaks the promise that a cut-off home serves its own clients, and would last for good if the map's regions were destroyed. That is the blocking of any two-phase commit: the home cannot know whether
the map has committed. If it holds requests until it knows, it is unavailable. If it stops holding them, the change can follow them. So no complete fix keeps that promise.

A hold with a timeout would order the change whenever the home hears the outcome in time. It was not built: every change would still stall all clients of the bucket for a second, and a dead gateway would fail their requests.

**Test.** `RevocationTest.neverAppliesAProposalAfterItsClientHasLeft` is the expected failure.

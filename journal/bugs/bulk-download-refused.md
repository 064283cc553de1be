# A bulk download was refused instead of slowed

Found by an independent tester, a model that wrote none of the code.

**Symptom.** 1,000 connections fetched 2,000 objects of 500 KB over a 300 Mbps link, with six attempts each, and 849 failed.
A queue of 13 s would have served them all.

**Cause.** The [fix for abandoned reads](abandoned-reads-congest-the-link.md) refuses at a backlog of 2 s. Its credits keep a
fixed number of connections going, but only those that were admitted in the first second or two.

**Fix.** From feature version 4, a gateway tells the cache node how long a download may wait. `FlowDemand` allows 30 s, and falls back to
the old rule for a flow whose clients disconnect, and for the growth of a flow that has kept growing under congestion.

**Tried.** "Overload" is a minute of downloads at 2.5 times the rate of a 20 Mbps link, without retries, and then half its rate. Each
figure is from a single run on a shared machine.

| Design | Result |
|---|---|
| Predict the wait from the rate of the last second | Model: 12 of 48 connections were refused. With few transfers per cache node that rate is noise. |
| The rate of 10 s, with running bytes counted as drained | Model: only 17 of 20 downloads had finished in time after an overload. One window counts instead. |
| A growth ends after 2 s without a new peak, and a growing flow may wait 5 s | Bulk: 0 failed. Overload: 33 of 187 timed out, because requests reached each gateway only every 1.6 s, so their growth kept ending. |
| It ends after 10 s and counts only under congestion; only requests above the peak are refused | Overload: none timed out, the slowest took 28 s. Bulk: 610 failed at a load average of 190, probably because the client opened its connections too slowly. |
| Also, a request that repeats a refused one may wait | Bulk: 0 failed, in 31 s. Overload: none timed out, the slowest took 37 s, and 49 of the next 50 succeeded. Chosen. |

No rule can tell a slow ramp from an overload by the arrivals alone, so the retry decides.

**Cost.** The slowest download of that overload takes 37 s instead of 21. An overload by clients that retry at the same gateway
queues for up to 30 s, until one of them disconnects. A retry at another gateway counts as a new request.

**Test.** `DownloadOverloadTest`. Without the fix, 8 of 32 connections are refused.

**Independent check.** A tester, a model, used a link of 100 Mbps. No attempt failed with 200 connections and mixed sizes at one gateway, or with
800 connections and objects of 50 KB. When 400 connections opened evenly over 15 s, 230 of 700 first attempts were refused, 8 second
ones and 3 third ones. So a slow ramp still needs more than three attempts. Each case ran once.

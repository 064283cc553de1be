# Concurrent distant copies were written twice

Found by an independent test by a model.

**Symptom.** Concurrent CopyObject requests from a distant region hedged over half of their chunks, although no node was silent.

**Cause.** A relay works on 32 chunks and queues the others. After 3 s in that queue a chunk counted as stuck, which exempted it from
the budget of hedges. The budget's reserve of 128 was also four whole objects of 32 MiB for each event loop.

**Fix.** A late chunk of a copy is exempt only once its relay or a replica is down, or the relay has failed this gateway's probes. Each
kind of chunk has its own budget, and that of copies reserves four hedges. Nearby chunks had the same mistake: after 2 s in their own machine's
queue, all were hedged. They are now exempt only if a later append has been answered, or none at all for 2 s.

**Cost.** If a replica's disk hangs while its node stays up, the copy's chunks beyond the budget wait for the relay's timeout of 10 s instead of 3 s.

**Test.** `ConcurrentCopyTest`. On real processes, 15 concurrent copies hedged 16 of 480 chunks.

# Fewer bytes between the nearby nodes

**Problem.** At 60,000 uploads/s of the `peak` mix, 57 Gbps of replicas left the nearby nodes for 22.5 uploaded, and
nearly every machine's network ran at its ceiling. [where-the-time-goes.md](where-the-time-goes.md) has the runs.

**Decision.** Batches of small uploads are coded 4+2 at high rates, every append keeps a replica on its gateway's node, and a
chunk is not hedged while it waits in its own machine's queue.

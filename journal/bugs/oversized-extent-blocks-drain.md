# An extent that fitted on no home node blocked its region's drain

Found by an independent tester, a model that wrote none of the code.

**Symptom.** With small home disks, one large extent kept the smaller ones behind it from going home.

**Cause.** `TaskScheduler` took a task without targets for a full home region. It blocked the route and
returned the task to the head of the queue.

**Fix.** While three home nodes have free space, only that extent is deferred. The route is blocked for
a second after 64 such extents in a row, so retries do not grow with the backlog.

**Test.** `SpaceManagementTest.extentThatFitsOnNoHomeNodeBlocksNoOther`.

**Cost.** A nearly full home no longer drains strictly oldest first, and a deferred extent notices free
space after up to 5 s instead of 1 s.

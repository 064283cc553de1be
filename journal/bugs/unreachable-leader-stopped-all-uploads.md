# A leader that only its voters could call stopped all remote uploads

Suspected from the limits of [an earlier fix](unreachable-leader-kept-its-groups.md), and reproduced by a model that works on the code.

**How it showed.** A firewall rule dropped the link's connections to one home node. From 10 s on, all 12 uploads
in the other region got 503 "home region is unreachable", also those for shards that other nodes led.

**Cause.** A gateway admits uploads only while it has a recent clock sample of every shard. Followers forward
requests to the leader, but not the poll of an idle shard. So the sample expired, and the refused uploads could
not renew it. Reads did, which hid the fault under a mixed load.

**Fix.** When a poll is overdue, `RouteTable` sends an empty query through the followers in turn. The response
carries the leader's clock. Every release answers that query. All 12 uploads now succeed.

Moving the leadership was rejected: different gateways can lose different nodes, and forwarding serves them all.

**Cost.** Two small calls per second for each event loop and silent shard, and none while the whole region is
unreachable. A request for such a shard still tries the leader first, and took 0.8 s instead of 0.2 s.

**Test.** `UnreachableLeaderTest`.

# A leader that accepted no connections kept its groups

Found by an independent tester, a model that wrote none of the code.

**How it showed.** A firewall rule dropped the packets to one home node's RPC port, while the node's own
connections worked. The shards that it led answered 503 for the whole fault, and the map had no reachable leader.

**Cause.** Raft's heartbeats and their responses use the leader's outbound connections, so no follower
started an election. Requests need its inbound connections.

**Fix.** Every second a leader asks the voters of its groups to call it back (`InboundReachability`). If most
of those that answer have failed twice in a row, within 2 s each, `LeaderBalancer` transfers the leadership.

Watching for the absence of inbound calls was rejected: only health hubs receive calls regularly, and one
caller that gets through would hide the others.

**Cost.** Two small calls per second between a leader and each of its voters, from feature version 3 on.
A leader that its voters can call, but gateways cannot, keeps its groups and is [reached through its followers](unreachable-leader-stopped-all-uploads.md).

**Test.** `LeaderBalancerTest`.

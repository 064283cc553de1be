# A former primary got its lease back after a forced failover

A home that is cut off may take its lease from a majority of the map's voters, as its own map lists them. A forced failover waits until a majority
of the present voters has saved it. In two cases the former primary found a majority without the failover, and served a read after the promotion.
Both were found by reading, and `ForcedFailoverSimulationTest` reproduces them.

| Trigger | Cause | Fix |
|---|---|---|
| One voter acknowledges log entries but applies none, while the cut-off region's two voters are replaced. It later reaches that region. | Raft needs only a logged entry to change its members. That voter and the two replaced ones were a majority of the earlier placement, and three of the new five had saved the failover without it. | The map's leader changes the members only after a majority of them has saved a map with the move. |
| A voter saves the failover while most of its region is cut off with the primary, and then returns there with an empty disk. | A restarted voter fetches the newest map from a majority of its region, but nothing ensured that a majority had it. It also counted itself. | A voter counts as having saved a map only together with a majority of its region. A restarted one asks enough other nodes to meet every such majority. |

## Why the first fix is enough

A quorum lacks at most two hosts of its placement, and those hosts include all members of the group while that placement is current. If the members have changed under a later map,
three of them have saved that map, and refuse the earlier one. If not, both quorums contain three of the same five members.

## Options

| Option | Outcome |
|---|---|
| A voter refuses leases while its log has unapplied entries | Rejected: it forgets that with its disk, and the lease would depend on the consensus library's state. |
| Drop a leaving node from the map only after a quorum of all hosts has saved the move | Rejected: if the new voter dies while a region is away, three hosts are absent for good, and the move never ends. |
| The map lists earlier placements, and a failover needs a quorum of each | Rejected: a stored list, and the same rule for retiring its entries. |
| A node with an empty disk grants nothing until it has met the leader | Rejected: it does not cover an old disk. |

## Cost

While a node is down, a change of the map's members starts 1.5 s later. In a region that has lost most of its nodes, the voters count for neither a forced failover nor such a change,
until the dead nodes are removed. The other two regions usually suffice.

# `node remove-lost` destroyed the quorum of the index

Found by an independent tester, a model that wrote none of the code.

**How it showed.** Two of five index nodes were lost and removed. `node remove-lost --force` of a third
succeeded without a warning. Every object became unreadable, and no command recovered the cluster.

**Cause.** The command examined only extents. `Topology.removeNode` did not count voters, and a
removed node can neither vote nor take part in a forced resume.

**Fix.** The map update refuses a removal after which half or more of a group's voters would be
removed. For a running node, voters that are down count as well. Nodes that are leaving the group
count like voters. No option overrides the refusal.

**Cost.** An operator must start or replace other index nodes before such a removal.

**Test.** `NodeRemovalTest`.

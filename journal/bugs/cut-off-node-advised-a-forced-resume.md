# A cut-off node advised a forced resume of a healthy map

Found in a browser by an independent tester, a model that wrote none of the code.

**How it showed.** `status` and the console of a cut-off node blamed healthy parts, and advised `shard force-resume 0 --accept-data-loss`
while the map had a leader in the other regions.

**Cause.** A replica reports `AWAITING_VOTERS` if the voters that it reaches cannot elect a leader, which is true of every minority.
`NodeReports` took any one such report for the group's state. It likewise called a link down on the word of a single node.

**Fix.** A group is `AWAITING_VOTERS` only if the voters that are silent or followers are no majority. Otherwise it is `NO_LEADER`,
and one warning names the groups and their silent voters. A link is down only if most nodes of one of its regions have answered.
A node that reaches at most half of the nodes says so in the first warning, and the console counts unknown nodes apart.

**Cost.** With three of five voters really dead, the state is now `NO_LEADER` too, since the other two cannot tell that from a partition.
`force-resume` refused that case anyway, and its refusal still names `--without-majority` for a map in three regions.

**Tests.** `IsolatedNodeStatusTest`, and `checkReloadInPartition` in `client-tests/console-check.js`.

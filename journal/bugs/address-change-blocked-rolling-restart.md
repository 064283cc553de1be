# An address change blocked a rolling restart

Found by an independent tester, a model that wrote none of the code.

**Symptom.** After `generate` had given the second index node another RPC port, `rolling-restart`
restarted the first node and then waited for healthy shards until its timeout.

**Cause.** A node dialed only the address in the `peers.yaml` of its start. One that restarted before
the move dialed the new address too early, and one that had not restarted kept the old one.

**Fix.** After a failed connection, `ConnectionPool` alternates between that address and the cluster
map's. The handshake checks the node id at either.

**Test.** `RpcNodeTest.alternatesBetweenBothAddressesOfANodeThatMoves`.

**Cost.** While the two differ, a pool's first attempt can fail, after 2 s if the host is silent.

# One overloaded shard

Question for separate machines: does an index of two sets of five voters, one with half the cores, refuse only the
slow shards' excess, without an election? On one machine the gateways and the load would starve the voters first.

# Modules by role

## Problem

`index` and `extents` divided a shard by table, so each held a state machine, a leader's services and a
client. A gateway needs only the clients, but compiled against all three, and through `cluster` against
JRaft and RocksDB. So did `storage`. Five packages had 26 to 39 files each, and 1,479 lines of test
doubles shipped in the release.

## Decision

The shard's modules are `shard-state`, `shard-leader` and `shard-client`. The class graph showed that
three more were needed:

- `shard-api`: the state machine and the client share ids and row functions. Without it, one of them
  would depend on the other.
- `consensus-api`: the clients compare log positions, and `cluster` uses only the interfaces of
  consensus. Extracting the map's view alone would have left JRaft on the gateway's class path.
- `cluster-view`: storage nodes only read the map.

Test doubles are in test jars. A module of its own failed on paper: the in-memory disk implements an
interface of `storage`, whose tests use it, and that is a cycle.

## Costs and mistakes

- About 300 declarations became public, because their callers are now in neighbouring packages.
  `DependencyGraphTest` checks the edges between modules, not those inside one.
- Three integration tests name a logger in a string, which the move missed. They failed on the first run.
  `log.debug_loggers` names packages, so operators must rename theirs too.

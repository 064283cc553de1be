# A cluster is founded once, and histories never mix

## Problem

In 0.1.0 a group started from empty logs whenever its voters' maps said that it had never had a
leader, and the initial map always says so. Five home nodes without their volumes, cut off from the
other regions, therefore founded a second cluster with the same cluster id and certificates. It
answered 404 for acknowledged objects, accepted the first admin key again, and issued the same
extent and replica ids. After healing, nearby nodes found their replicas unreferenced and below the
new counter, and deleted them.

An empty node cannot tell a new cluster from lost disks. Only the operator can, and the operator can
be wrong, so there are two defences.

## 1. Consent

| Option | Why not |
|---|---|
| A flag in `node.yaml`, or a file in the bundle | It stays there, and founds again |
| `init` authenticated by the first admin key | An empty node cannot know that the key was revoked |
| **`init` signed by the authority's key, over a nonce of the receiving process** | Chosen |

The consent lives only in the memory of the map's voters. The request delivers the first admin key,
so no bundle holds one. Nodes learn the founding map only from the map group's log, and it already
marks that group as established, so no old copy can permit a second creation. A shard is created only
by processes that have read the map linearizably since their start.

## 2. Histories

`init` draws a history id. A node syncs the id of the first founded map that it sees before it uses
that map. A cluster of 0.1.0 has id 0, which is also what its nodes send by omitting the field.

| Where to compare ids | |
|---|---|
| In the inventory's replies and in deletions | Misses the rest: writes under reused ids, Raft messages, gossip of a map with a higher version |
| In every replica file | Changes the stored format, and misses the same |
| **Once per connection, checked on each call** | Chosen. One comparison covers every present and future method. |

A node without a history takes part in nothing but fetching a map. Otherwise it could store bytes for
one history and then join the other.

## What went wrong

The first `BootstrapIT` passed with the check of histories disabled. The likely cause: the second history
had issued too few ids to take the old replicas for retired. The test now restarts the home gateways
twice before healing, and without the check it loses the pending objects.

## Limits

A shard counts as new until its first leader has recorded that in the map, about a second later.
Losing all five of its disks within that time goes unnoticed. `init` returns only after it.

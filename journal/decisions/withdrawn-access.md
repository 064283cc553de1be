# A withdrawal of access holds, or fails

## Problem

Shards refuse gateways with an old map, but 0.1.0 had four gaps: a policy change ignored whether the
shards had confirmed it; only the map's leader ended a rotated key; bucket probes reached no shard; and
the admin port trusted the node's own copy of the map.

The first three have direct fixes. The change waits for the shards and fails otherwise; a rotation
raises the minimum map version, and each node compares the expiry with its clock; a probe looks up a
random key. A read of the map would also confirm a probe, but would make buckets with another home depend
on the map's region, and some clients probe before every upload.

## The admin port

`status` and `force-resume` matter most when the map has no leader. The options were compared on paper.

| A node accepts an admin key if | Cost |
|---|---|
| the map's leader confirms it | No `status` and no `force-resume` without a leader |
| a majority of the map's voters does | No `status` with three voters down; no `force-resume` in another home after the first is lost |
| it holds a lease on its copy | Every revocation waits out the lease, which has the first row's cost |
| **any index node confirms it, and a revocation needs all of them** | A revocation is reported as failed while an index node is down. Chosen. |

A cut-off nearby node then cannot accept any admin key, yet its metrics are needed during the cut.
Monitoring keys are read-only, are checked against the node's own copy, and their revocation succeeds
only once every node has it.

## Limits

- An index node that starts from an old disk and reaches no gateway or index node with a newer map accepts
  a key that was revoked later, for queries and `force-resume`. Requiring it to catch up first would disable
  `status` after a power loss that leaves two voters.
- A forced resume can lose a withdrawal [until a node that knew of it returns](../bugs/resume-lost-revocations.md).

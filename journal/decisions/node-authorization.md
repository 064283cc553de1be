# Nodes are authorized by role, and admin secrets are not stored

## Problem

In 0.1.0 any certificate could make any call for ten years. Refusing removed nodes is not enough,
because a nearby machine had four ways to outlast its removal:

1. Replace the whole map through its leader, with a new admin key or an index role for itself.
2. Announce a high map version in a heartbeat. Every node fetched and adopted that map, and the
   leader logged it as the recovery from a forced resume.
3. Stall those fetches, of which a node runs one at a time, so that its neighbors never learned of the
   removal.
4. Read the admin secrets from its own disk, and use the admin API from anywhere.

The options below were compared on paper; only the chosen ones were built.

## Changes of the map

One command per kind of change would make each easy to authorize, but would undo
[the compare-and-set register](cluster-map.md). Instead the leader compares the proposal with the map
that it expects: a gateway may change only buckets and the two access versions. It costs one
linearizable read inside the home region per change. Admin changes are forwarded with their
credentials to an index node, so no other node needs their rights. A node's own entry has a call of
its own, which also batches the changes when all nodes record their certificates at once.

## Copies of the map

| Option | Verdict |
|---|---|
| Fetch only from index nodes | Each change crosses the link once per node, up to 4 MiB each and unpaced. |
| Fetch nearby, and confirm a digest with an index node | Cheap, and the first choice. But after a forced resume the only copy of a revocation may be on a gateway, and no index node could confirm it. |
| The leader signs each version | Any node can pass it on or hand it back. One ECDSA signature per change. Chosen. |

A fetch that yields nothing falls back to an index node, which ends the third attack. Nodes that get
no signing keys cannot check the signature, and always fetch from an index node.

## Admin secrets

A gateway must verify S3 signatures of admin keys, because the documented first upload uses one.

| Option | Verdict |
|---|---|
| Separate credentials for the admin API | Breaks every script and scrape configuration. |
| Give gateways SigV4's daily keys | They would expire by themselves, but SigV2 has none, and the map would change every day. |
| Store HMAC's inner and outer hash states | Works for existing secrets, but the JDK cannot export those states, and it would depend on Bouncy Castle's private encoding. |
| Secrets longer than HMAC's block, stored as their hashes | Plain RFC 2104, with no change in any client. Chosen. |

Existing admin keys are too short, but they have been on every disk and need a rotation anyway. No
symmetric scheme keeps a gateway from forging the S3 signatures that it verifies, so after a theft
the keys must be rotated. The thief can no longer interfere with that.

## Roles of new nodes

A node states its roles when it joins, so the files of a nearby node that had never started were
worth an index node. Certificates now name the roles, as alternative names, since 0.1.0 compares
the whole subject. For members the map still decides, because their certificates may be from 0.1.0.

## Replaced certificates

A list of revoked fingerprints needs an operator's command and grows. The map instead holds the issue
time of each node's newest certificate, which the node reports itself and the receiver compares with
the connection's certificate. A stolen key can therefore neither raise nor lower it.

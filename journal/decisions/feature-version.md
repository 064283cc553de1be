# A feature version gates every new command and format

## Problem

Protobuf parses a newer message without an error. A 0.1.0 replica recorded an unknown mutation as
expired, rejected an unknown catalog command and ignored an unknown field, and kept running with
rows that differed from its leader's. `NewerCommandTest` showed it with a command of two fields: the
older replica applied the first and dropped the second.

## Stopping on unknown content

| Option | Verdict |
|---|---|
| A check in each `switch` | Finds unknown kinds, but not unknown fields, and each new `switch` must remember it. |
| A minimum version in each log entry | One comparison, but each author must set it rightly, and a mistake is silent. |
| Walk the parsed message by reflection | Generic, but `getAllFields` builds a sorted map for each nested message. |
| Scan the encoded bytes against tables built from the descriptors | Generic, and allocates only the input stream. Chosen. |

Only the last was built. A 95-byte PutObject command takes 160 to 230 ns to scan and 270 to 390 ns
to parse (thread CPU time, four warm rounds of 2 million, on a loaded AMD EPYC). Followers scan on
JRaft's thread, not on the shard's event loop. The leader scans before it logs: it applies its own
parsed copy, and protobuf keeps unknown fields, so one request from a newer gateway would otherwise
stop the four other voters for good.

## Raising the version

The first idea was that each node records its supported version in the map or in its heartbeat. Both
are wrong after a rollback: 0.1.0 preserves the unknown field in the map, and a heartbeat is seconds
old. Asking every node directly leaves a smaller gap, between the answer and the commit. So the
leader asks twice. The first round changes nothing, which keeps a rollback possible. In the second,
each node raises `format_version` in `identity.yaml`, which 0.1.0 already checks.

The rise is automatic. A `finalize` command would allow a rollback after the last node, but the
safety fixes that wait for version 2 would stay off in every cluster whose operator forgot it.
Leaving one node on the old release gives the same trial period.

## Keeping 0.1.0 out afterwards

Only checks that 0.1.0 already makes can be used, and there are three: the data directory's format,
the map's `format_version`, and `Hello.protocol_version`. The first misses an empty disk. The second
keeps the map from it, but on the initial map it would still have answered heartbeats as a hub, and
been taken for a live storage node. So a node at version 2 opens connections with protocol version 2,
which 0.1.0 closes, and refuses callers that do not announce support for version 2.

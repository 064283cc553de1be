# The console hid figures and showed raw errors under faults

Found in a browser by an independent tester, a model that wrote none of the code. The `check` functions are in `client-tests/console-check.js`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One dead node blanked its region's disks and time until full, also in `status`. | [An earlier fix](console-figures.md) made every partial sum null. | Free space and capacity cover the nodes that answer, as the gauges did. The page says how many, and keeps one history for each set of nodes. | `checkPausedNode` |
| One dead home blanked every region's backlog. | One silent shard discarded the other shards' answers. | `min_pending_bytes` and `min_oldest_pending_seconds` are lower bounds. `pending_bytes` stays null, because scripts wait for its 0. | `DrainTest`, `checkSilentHome` |
| Its buckets left "Largest buckets". | An unknown size sorted as 0. | They follow the ranked buckets, with a badge. | `checkSilentHome` |
| `locate` called a key with a delete marker nonexistent. | Its lookup did not ask for markers. | It names the marker. The status is still 404. | `AdminIT`, `checkDeleteMarker` |
| An old location looked current. | Unlike the rest of the page, it is never refreshed. | It shows its time, and turns grey with the other figures. | `checkDeleteMarker` |
| A revoked key prompted for a sign-in without end. | Each poll got a Basic challenge. | The page's requests get a 401 without one. The page then stops calling, and offers a link. | `checkRevokedKey` |
| Bare JSON after a wrong secret | Pages and the API shared one error format. | A browser's navigation gets text. | `checkRevokedKey` |
| "Failed to fetch" | The page showed the browser's exception. | It names the node that does not answer. | `checkServingNodeDown` |
| "finishConnect(..) failed with error(-111)" | Netty's native transport puts the system call into its messages. | `FailureMessages` removes it. | `FailureMessagesTest` |
| The demo picked one region twice if all were homes. | It chose only among regions that are no home. | It ranks all regions, the default home last. | `checkSilentHome` |

**Cost.** Two fields in the status. A region's `free_bytes` and `capacity_bytes` now fall when a node stops answering, instead of becoming null.
The time to drain stays unknown while the backlog is only a lower bound.

# Events that a working webhook refused stopped the others

**Found by** independent tests by a model.

| Symptom | Cause | Fix |
|---|---|---|
| 32 refused events stopped a shard's delivery | A failed batch kept its slot of the window | It stays only in the store, and is retried in a lane of its own |
| One refused record blocked its whole batch | Batches were never split | A failed batch is halved |
| One refused event detached the target at the byte limit, and a new leader repeated all later events | Only a prefix of a queue could be deleted | `ChangeDeletion` deletes any delivered ranges |
| One refused event stalled a backfill | The backfill waited for a short queue, which included delivered rows | It waits only for rows that have had no attempt |
| One refused event detached the target at the age limit | The limit looked only at the oldest row | If the target has accepted other events, only the refused ones are discarded, and counted |
| `examples/thumbnails.py` never acknowledged a clip with SSE-C or a very long key | It took only a 404 for permanent | It logs and acknowledges those errors |

The recipe still leaves an event unacknowledged if ffmpeg times out, since the machine's load may be the cause.

**Cost.** A new command, at feature version 5. Before the version rises, delivered rows behind a refused one still count against the byte limit, and 1,024 refused
events stop a queue. A target that refuses everything gets each new event once, at the rate of the uploads.

**Tests.** `FaultyTargetTest`, and `ChangeLogTest.deletionSkipsUndeliveredRowsAndStopsAtItsLimit`. See [the decision](../decisions/event-delivery.md).

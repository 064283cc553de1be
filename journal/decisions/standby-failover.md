# Failover

## Problem

A bucket must change its home without losing a write, while gateways have outdated maps and any step can crash.

## Choices

- **The fence is a bucket setting.** Settings already have generations, reach every shard without their coordinator, and are logged
  again after a resume. A separate fence command would have needed all three once more. A small row mirrors the setting, because every lookup reads it
  and settings can take 128 KiB.
- **One fence for reads and writes.** Closing writes first would keep reads open for about two more round trips, but needs a second
  generation and so a second change of the map, which takes longer than it saves.
- **The two ids share their low 32 bits,** and version ids mix in only those. An `origin_id` in the map would have had to reach
  a dozen call sites, and the event queues of a former home, which outlast its entry in the map.
- **A refused upload is copied.** An extent belongs to one home's catalog and session, so its fragments cannot be committed in the other.
  Failing those uploads would have been simpler, but at 3,000 uploads a second that is thousands of 503s.
- **The reverse stream has no backfill.** Both sides are equal at the swap, so it starts with the end of an empty one.

## A forced failover

- **The lease is a linearizable read of the map.** A lease from any majority of the voters would need no leader, but each voter would have to store
  fences outside the log, and ask its region after a restart. The read needs no new call or stored state. Its price: a map without a leader for 25 s stops
  the buckets that have a standby. So only clusters whose map survives a region use leases.
- **It is checked once, before the request.** The promise concerns requests that begin after the promotion, and a request begins before its check.
- **The former primary keeps its queue.** Removing the subscriber would have released the held ranges, which the new primary awaits.
- **Pending extents are found by asking every storage node.** They keep each pending extent's placement for interim repair anyway, so awaited rows need no hints.

## Wrong guesses

- The copy of a refused upload first got its secret from a wrapper around the commit. When the copy was itself moved again, its ciphertext counted as
  plaintext and was encrypted twice. `FailoverSimulationTest` read wrong bytes. The upload now carries the secret.

## Measured

One run of `PROFILE=dev benchmarks/standby.sh 4KB 300`, on a machine with a load average of 200, so the latencies say little. A failover under that load
failed none of 4,518 uploads, and the slowest took 3.5 s; without a standby the slowest took 1.0 s, and with one 2.6 s. Five samples of the
lag reached 0.6 s for rows and 1.0 s for bytes. Seeding 7,474 objects took 23 s, with the starts of the polling commands. In virtual time,
`FailoverSimulationTest` keeps every request below 3 s. Nothing is measured at 3,000 uploads a second or on a quiet machine.

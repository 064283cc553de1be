# `recover` replaced later writes

**Found by** an independent test by a model, on 15 processes of 0.4.0.

**How it showed.** One bucket was forced into sin. Later sin was cut off and took ten writes of another, quiet bucket, which was then forced to fra and overwritten there.
`lost-writes` called all ten `RECOVERABLE`, and `recover` destroyed the ten later writes.

**Cause.** A forced failover started the new primary 2^51 above the last number that *this bucket's* standby had heard of. All buckets of a shard share one counter,
and the first failover had raised sin's by 2^51. About 16 resumes between two writes did the same. The two homes' ranges then overlapped, so one number could also name two writes.

**Fix.** The map records what each home's counters have reached (`HomeNumbers`): a failover records its own leap, and the map's leader those of resumes, which it sees while it
inspects the standbys. The new primary starts 2^51 above that record.

| Option | Outcome |
|---|---|
| One maximum for the cluster | Each bucket of a lost home would add 2^51, so 4,096 buckets overflow. It remains the fallback for a home without a record, as below feature version 5. |
| The counter in the standby's checkpoint | Stale while the standby is away, which is when it matters |
| One record for each home | Chosen. Only alternating forced failovers add up. After about 3,900 the next is refused, and planned ones still work. |

**The same mistake elsewhere.**

- A shard that was restored from before a failover into its home skipped to exactly that failover's minimum, and so gave the lost writes' numbers to new ones. A forced resume now ends with a random skip above the home's record.
- A former primary that 0.4.0 has abandoned may overlap already. `lost-writes` calls its versions at or above the minimum `CONFLICT`, and `recover` leaves them. `resync` replaces
  such a copy by an empty one, since it would keep the old bytes under an equal number.

**Cost.** That `resync` copies all bytes again, also after a forced failover below feature version 5. A `CONFLICT` write cannot be recovered.
A standby that 0.4.0 has resynced over equal numbers keeps its wrong bytes until it is removed and added again; `fsck` shows the difference.

**Tests.** `FailoverHistorySimulationTest`, and `RestoredCopiesSimulationTest.givesNoNumberOfALostWriteToAnother`.

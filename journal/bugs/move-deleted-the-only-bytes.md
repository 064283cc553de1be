# A move deleted the only bytes

**Found by** an independent test by a model, on processes of 0.4.0.

**How it showed.** A nearby region was lost with bytes that only the standby had copied. After a failover, the former primary was `FOLLOWING` with no awaited bytes,
but never copied them. `bucket move` back exited with 0 and removed the other copy, which lost 10 of 10 objects.

**Causes.** `StandbyRepair` scanned only when the home's lost extents grew, or a known standby was attached again. Another bucket's failover had used up that trigger.
And a move's removal, `standby remove` and a planned failover all took "no awaited bytes" for "has its bytes".

**Fix.**

- Each new standby is scanned while its home has lost extents or has had a forced resume. Until then its state is `REPAIRING`.
- A planned failover needs `FOLLOWING`, and a proof from `ByteGapFinder` that the target has lost no bytes.
- Both removals share one proof about the remaining copy: its shards had their part in the last failover, it awaits nothing, and no byte is lost or unreadable.
  If it has had a forced resume, the standby must also answer, so that lost commits would show, and no row may refer to released bytes.
- `resync` needs a primary that answers. Otherwise one that returned after a forced failover met a new attachment, and released ranges that its successor awaited.
- A map at its size limit refused the changes of a failover as growth. They no longer count (`LargeMapTest`).

**Cost.** A planned failover asks the target's shards three more questions before it closes the bucket. While a home has lost extents, each proof scans its rows.
An object whose bytes both copies have lost blocks these steps until it is deleted, or the operator passes `--accept-data-loss`.

**Tests.** The last four of `StandbyRepairSimulationTest`, and `FailoverHistorySimulationTest.refusesAResyncWhileThePrimaryIsAway`.

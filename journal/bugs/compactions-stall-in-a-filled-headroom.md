# Compactions stalled in a home whose headroom a repair had filled

**Symptom.** Eight nodes, two of them lost, and repairs had filled the whole headroom, as release 0.2.0 let them. Deletes then freed nothing,
in 900 virtual seconds either. An unrelated change of the scrubber's timing exposed it. With several seeds, 6 of 20 stalled without that change.

**Cause.** A trace of the leases showed the same 18 extents every 2 s, and never one of the other 90. They were under-replicated, so they
had priority, and their sixth target held no replica and could never fit. Their other five replicas took the little space that
was left, until they were deleted 2 s later. So every node failed a write, and was excluded for the same 2 s. Even among compactions that
could fit, six at once divided space that sufficed for two.

**Fix.** `HeadroomWindow` limits how many of a shard's compactions on full disks run at once, like a congestion window, with a random pause
between shards. For 20 s after a failure, only compactions run that free space on each of their full targets.

**Tried.** A window that fell to one and paused at every failure never stalled, but needed over 90 s in 4 of 20 seeds. It now halves while there is
progress: 28 to 70 s after the deletes, of which 20 s are the grace period. A backoff per extent was rejected, since a real home has thousands of extents that cannot fit.

**Test.** `FullHomeRepairTest.compactsAfterRepairAtFeatureVersion2HasFilledTheHeadroom`. Without the fix, seeds 7, 8, 11 and 13 failed.

**Cost.** After a failure, an under-replicated extent may get a narrower code on its remaining nodes. Homes with free space are not affected.

# A removal ignored a home whose own removal had been interrupted

**Found by** an independent review by a model, from the code. A simulation test reproduced it.

**How it showed.** Two homes were cut off together. The operator began the removal of one, interrupted it, and removed the other. That one became `LOST`, while the first still renewed its lease.

**Cause.** A removal did not ask homes whose removal was pending, or two destroyed homes would have waited for each other. But a home that is cut off does not know of its mark. The last step also
did not notice that such a mark had been cleared since the inspection.

**Fix.** A removal that has outwaited all other regions sets `is_removal_ready`. The pending homes become `LOST` in one change of the map, once all have that flag. That change requires the regions and marks that were
inspected, and clearing a mark clears all flags. Removing the other pending home without its own command was rejected, since an operator may have interrupted it to keep that home.

**Cost.** A removal waits for an interrupted removal of another silent home, and names it. Two homes that are both removed [still renew each other's leases](../decisions/home-lease.md#why-two-removed-regions-cannot-be-stopped).

**Tests.** `HomeLeaseTest.waitsForAHomeWhoseRemovalWasInterrupted`, `finishesNoRemovalIfAnotherHasBeenCancelledMeanwhile` and `inspectsEveryHomeAgainAfterARemovalHasBeenCancelled`.
`removesTwoDestroyedHomes` had the very sequence of the bug, and now advances both removals, as the manual says.

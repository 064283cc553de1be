# An isolated first home removed a second home that was still in use

Found by an independent tester, a model that wrote none of the code, in the first version of
[another fix](destroyed-home-blocks-commands.md).

**Symptom.** The first home was cut off from all other regions. `region remove-lost` of a second home passed, and a nearby
region then acknowledged 10 writes that were lost.

**Cause.** The command took missing answers for proof that no node reached that home.

**Fix.** A nearby region that does not answer prevents the removal.

**Test.** `RegionOperationsTest.refusesWhileANearbyRegionDoesNotAnswer`.

**Cost.** A destroyed nearby region must be removed first.

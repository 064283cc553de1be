# Deletes did not free a full coded home with five nodes left

Found by an independent tester, a model that wrote none of the code, in an attempt to break
[the shares of the headroom](repair-takes-compaction-headroom.md).

**Symptom.** A full home of six storage nodes lost one, and `node remove-lost` removed it. Deleting 30% of
the objects then freed 2 of 535 MB. The drain stayed stopped, and deleted bytes outlived `erase_deadline`.

**Cause.** A code leaves two nodes unused, so five nodes allowed only three copies. Those were larger than
the coded extent that they would replace.

**Fix.** A compaction of a coded extent that has no room for three copies uses the narrowest code, 2+2,
also without spare nodes.

**Limit.** No code fits on three nodes. There a rewrite that would add bytes waits for more deletes or
another node.

**Test.** `FullHomeRepairTest.compactsCodedHomeThatRemovalHasLeftWithFiveNodes`. Without the fix, extents
keep their garbage.

**Cost.** None. The code survives two losses, as three copies do.

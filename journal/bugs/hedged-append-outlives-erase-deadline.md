# A hedged append outlived the erase deadline

Found by an independent tester, a model that wrote none of the code.

**Symptom.** An object was uploaded through a home gateway while one node was paused, and then deleted.
Three erase deadlines later, six replica files still held its bytes.

**Cause.** The append that lost the race was the last of its extent, so it lay past the sealed length.
Releases are clipped to that length, and the seal scheduled no rewrite. Nearby extents were not
affected, because the copy home rewrites them.

**Fix.** `ExtentSeal.discarded_tail_bytes` reports what the gateway allocated past the sealed length. At
home the shard counts it as garbage: it compacts the extent at once if a quarter is garbage, and
otherwise after half of `erase_deadline`. Failed and cancelled appends take the same path.

**Tests.** `DiscardedTailTest` and `SpaceManagementTest.erasesDiscardedTailOfHomeExtent`.

**Without the fix.** If the tail is neither reported nor erased, `DiscardedTailTest` reads a tail of 0, and
the other test finds 180,000 stored bytes instead of 60,000.

**Cost.** One more rewrite of each such extent, and a field that needs feature version 3.

## Tails from before feature version 3

Their rows do not record them, so they stayed. Rewriting every extent that was never rewritten would copy all that was
ever uploaded at home. But the inventory already compares each replica's length with its row. From feature version 4 it
reports a longer one, if the shard says that no rewrite is scheduled, and the shard counts the deadline from the seal.
`SpaceManagementTest.erasesDiscardedTailFromBeforeFeatureVersion3` failed before.

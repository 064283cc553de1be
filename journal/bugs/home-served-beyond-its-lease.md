# A home served for some seconds without a granted lease

**Found by** an independent review by a model, from the code. Simulation tests reproduced both cases.

## A node with an old disk

**How it showed.** In a removed home that was cut off, an index node started with a map from before feature version 5. It then held a lease, which its neighbours could take over, for about 7 s.

**Cause.** A node gave itself 8 s while its own map had leases disabled, to bridge the time until its first grant.

**Fix.** It gets those 8 s only from an answer of the map's leader in which leases are still disabled. The removal counts the enabling as a grant, so it covers that time.
Passing on only granted time would have left the node itself serving, and dropping the 8 s would stall requests at the upgrade.

**Cost.** Below feature version 5, each index node of a home that will need a lease reads the map every second. A new home serves from its first grant.

**Tests.** `HomeLeaseTest.aNodeWithAMapFromBeforeLeasesGivesItsRemovedHomeNoLease`; `aHomeServesThroughoutTheRiseToFeatureVersion5` guards the upgrade.

## A write that outlasts the lease

**How it showed.** A write arrived under the lease, committed after its end, and was acknowledged. The removal's margin is a tenth of the lease, which a short `membership.home_lease` or a pause can exceed.

**Cause.** `ShardReplica` checked the leases of the home and of the bucket only on arrival.

**Fix.** It checks them again after the commit, and withholds the result. The gateway repeats the write, and gets its logged result if the lease returns in time. A check before the proposal would not cover a slow commit.
A read needs no second check, since it began before the removal ended.

**Cost.** One more check for each write. A write that commits as a lease ends gets a 503.

**Test.** `LeaseExpiryTest`.

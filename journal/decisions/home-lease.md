# A lease for every home that can be removed by force

**Problem.** A home that was only cut off [kept serving after its removal](../bugs/removed-home-kept-serving.md). It cannot tell that from the loss of all other regions, so
it must stop after some time without contact, and the removal must wait for that time.

**Decision.** An index node gets a lease from most nodes of any one other region. The removal marks the home in the map, which ends the grants. It then asks all other regions,
needs a majority of each to have saved the mark, and waits until their last grants have expired. Only then does the home become `LOST`.

So `LOST` means "serves nothing", and revocations, failovers and the deletion of its buckets needed no change. The map's leader clears the mark if the home returns.

| Option | Why not |
|---|---|
| The standbys' lease of 30 s for all buckets | Every partition of half a minute would stop a home's own clients. |
| Grants by the map's leader or voters only | With two homes, the loss of the first would stop the second although its nearby regions run. The voters also move when a home dies, so the present ones do not know the last grant. |
| Mark the home `LOST` at once, and let later commands wait | Each command would need its own wait, and the home would acknowledge writes after `remove-lost` had succeeded. |
| Wait the whole duration from the mark | Simpler, but a home that has been dead for hours would cost ten minutes too. |
| A promise by the grantors, without a mark in the map | A grantor that is cut off before it learns the outcome must either grant again or refuse for good. |
| Keep the lease on disk, by the wall clock | It would keep a cut-off home serving across a power cut, for what is left of nine minutes. One clock that restarts at its last saved time would extend the lease past the removal. |

These were weighed by reasoning; only the chosen one was built.

**What may hide a grant** counts as one: a grantor's restart, the removal of another region, and the enabling of leases. A restarted node of the home gets the rest of its
neighbours' lease, so a rolling restart during a partition costs nothing.

**Cost.**

- A home stops after 9 minutes without any other region, and at once if all its index nodes restart meanwhile. A home with most of the map's voters is [mostly exempt](../bugs/home-with-most-voters-had-no-lease.md).
  With two regions in all, the loss of the first therefore stops the second, and `membership.requires_home_lease` exists for that case.
- A removal takes up to 10 minutes, and so does a forced failover between only two homes.
- Each index node calls every node once in 30 s. A request costs one comparison of references, and in a removable home one reading of the monotonic clock.

**What remains.** A removal below feature version 5 does not wait. And a home and another region that are both removed by force, both run and reach each other keep renewing its lease.
`HomeLeaseTest.stopsARemovedHomeThatStillReachesAnotherRemovedRegion` is the expected failure.

## Why two removed regions cannot be stopped

Split the regions into a side with most of the map's voters, and a side with a home and one more region. Each side gets the same messages whether the other is cut off or destroyed.
The second side must keep serving, since a home outlasts the first one. The first side must be able to remove two destroyed regions. In a partition both therefore happen.
No protocol has both properties and also stops the removed home, so only the operator can tell, by stopping its nodes.

Two variants were built to see what giving up the first property costs. In both, a node grants a lease only after the map's leader has answered it: always, or only while no region has over two voters.
The table counts the five index nodes of the home fra that serve after the removal, or 11 minutes after the fault, in virtual time. usw is a nearby region.

| Homes | Event | Expected | Present | Always | While spread |
|---|---|---|---|---|---|
| Two | fra and usw are cut off together, and removed | 0 | **5** | 0 | **5** |
| Two | They are cut off together, and not removed | 5 | 5 | **0** | 5 |
| Two | The first home is destroyed | 5 | 5 | **0** | 5 |
| Three | fra and usw are cut off together, and removed | 0 | **5** | 0 | 0 |
| Three | They are cut off together, and not removed | 5 | 5 | **0** | **0** |
| Three | The first home is destroyed | 5 | 5 | 5 | 5 |

Each case that a variant fixes turns into an outage for the same partition without any operator, such as a continent that loses its links for ten minutes. The bug needs an operator who removes two running regions,
against the first step of the manual. Both variants were dropped. Passing on granted time from region to region changes no row, since neither of the two regions has any.

# One cut pair of nodes stalled uploads in a region of three

Found by an independent tester, a model that wrote none of the code.

**How it showed.** Two nodes of a three-node region could not reach each other. Every upload at their
gateways hung for 50 s and failed, while `/ready/uploads` answered 200.

**Cause.** The third node, a health hub, heard both and reported them as alive. A gateway chose its region
from these reports alone, and no extent on three nodes avoided the peer that it could not reach.

**Fix.** A late or failed append makes a node a suspect. When fewer than three other storage nodes remain,
the gateway probes the suspects with a heartbeat call (`NodeReachability`). A node that answers no probe for
3 s counts as down for that gateway until it answers one, so chunks go to the next region.

Late appends alone do not decide: slow disks or overload would then move uploads onto the link.

**Cost.** Uploads that meet the start of such a fault wait about 4 s. Each event loop sends a suspect at most
one probe per second. The call exists in every release.

**Test.** `UnreachableNodeTest`.

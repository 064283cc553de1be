# Early errors had no CORS headers

Suspected by an independent tester, a model that wrote none of the code, and reproduced in a unit
test.

**Symptom.** A key or headers that are too long, a malformed URI and the connection limit were
answered without CORS headers, so a page on another origin could not read the error.

**Cause.** These refusals precede the parsing that finds the bucket.

**Fix.** `RequestDispatcher.refuseRequest` takes the bucket from the host or the first path segment,
and applies its rules. A head that is cut off before its `Origin`, or evicted while incomplete,
still gets none.

**Test.** `AuthorizationTest.appliesCorsRulesToPreflightsAndErrors`.

**Cost.** None.

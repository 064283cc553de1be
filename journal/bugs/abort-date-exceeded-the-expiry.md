# `x-amz-abort-date` announced day 31, and the parts went on day 7

Found by an independent test, by a model that wrote none of the code.

**Cause.** The header considered the rule, but not `index.multipart_expiry`.

**Fix.** It has the earlier of the two times.

**Tests.** `AbortDateTest`.

# A future If-Modified-Since gave 304

Found by an independent tester, a model that wrote none of the code.

**Symptom.** With tomorrow's date, GET and HEAD gave 304 and a copy gave 412. S3 ignores such a date, so a client whose clock is
fast kept a stale object only here.

**Fix.** `Conditions` ignores an `If-Modified-Since` that is after both the gateway's clock and the object's own date. Comparing
with the clock alone would deny 304 to a client that repeats the date which a faster leader gave.

**Test.** `DateConditionTest.ignoresFutureIfModifiedSince`, which gets 304 without the fix.

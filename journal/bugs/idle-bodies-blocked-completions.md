# Idle request bodies blocked completions, batch deletes and forms

Found by an independent tester, a model that wrote none of the code.

**Symptom.** 25 batch deletes that declared 4 MiB and sent a byte every 10 s made a gateway refuse
every other key's completions. So did 5,200 forms without credentials.

**Cause.** Declared sizes were reserved from one budget, for as long as the client liked, and new
requests were refused when it was full.

**Fix.** XML bodies and form fields have a budget of their own, and an XML body reserves only what
has arrived. Each access key has an account, and forms share one until they are admitted. An account
gets at most three quarters. Beyond that, or when the budget is full, the account that holds most
loses its oldest incomplete body, with `SlowDown`. Complete bodies and admitted forms are never
evicted.

A deadline for bodies was rejected: it fails slow phones, and a client can reconnect.

**Test.** `ClientMemoryTest.reservesNothingForDeclaredSize` and
`evictsIncompleteDocumentsOfTheKeyThatHoldsMost`;
`FormUploadTest.evictsIdleAnonymousFormsButNoAdmittedOne`.

**Without the fix.** If declared sizes are reserved and a full budget refuses the newest request, each of the
three tests gets `SlowDown`.

**Cost.** When memory is scarce, a slow body can be refused after it has started.

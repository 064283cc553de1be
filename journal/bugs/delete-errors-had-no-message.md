# The index's errors of a deletion had an empty message

Found by an independent tester, a model that wrote none of the code.

**Symptom.** DeleteObjects reported a key that the index had refused with an empty `Message`.

**Cause.** The index gives only a status for each key, and `DeleteService` added no text.

**Fix.** It describes each status.

**Test.** `DeleteErrorTest`, whose four cases find an empty message without the fix.

**Cost.** None.

# DeleteObjects with an empty ETag deleted unconditionally

Found by an independent tester, a model that wrote none of the code.

**Symptom.** `<ETag></ETag>` or `<ETag>,</ETag>` in a batch deleted the key's current version. DeleteObject with
the same `If-Match` got 400.

**Cause.** `DeleteOperations` did not distinguish an empty element from an absent one.

**Fix.** Both operations parse the condition with `Conditions.parseRequiredTags`. The key gets `InvalidArgument`.

**Test.** `BatchDeleteTest.refusesConditionWithoutEntityTag`. All three cases fail without the fix.

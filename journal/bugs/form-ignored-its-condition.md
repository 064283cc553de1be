# A form ignored its write condition

Found by an independent tester, a model that wrote none of the code.

**Symptom.** A form whose signed policy demanded `If-None-Match: *` overwrote an existing object,
and got 204.

**Cause.** `FormUpload` dropped the field before the check for unsupported headers.

**Fix.** `If-Match` and `If-None-Match` fields are evaluated with the commit, as in a put. Date
conditions get 501. So does a condition in the request's headers, which the first version of this fix
ignored, as another tester found.

**Test.** `FormUploadTest.appliesOrRefusesConditions` and `refusesConditionInHeader`.

**Cost.** None.

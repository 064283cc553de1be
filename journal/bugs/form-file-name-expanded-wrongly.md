# Forms stored another key or metadata than S3 does

Found by an independent tester, a model that wrote none of the code.

**Symptom.** `${filename}` stayed literal in every field but `key`. There it kept the client's path,
and ended at an escaped quotation mark, so `my "cat" 1.mp4` and `my "dog" 2.mp4` overwrote each
other.

**Cause.** `FormUpload` replaced the variable in one field, and `FormDecoder` knew no escapes.

**Fix.** `FormDecoder` unescapes `\"`, keeps the text after the last slash or backslash, and expands
the variable in every field before the signature and the policy are checked. The 20 KiB limit on
fields also applies to the expanded values.

**Test.** `FormUploadTest.expandsFileNameWithoutPathInEveryField` and `limitsSizeOfExpandedFields`.

**Without the fix.** With the former expansion, the first test finds keys such as `ana//sdcard/DCIM/a.mp4` and
`ana/my \`.

**Cost.** As in S3, a policy must allow the expanded value, so a field with the variable needs
`starts-with`.

# An error that named a key with U+FFFF was malformed XML

Found by an independent tester, a model that wrote none of the code.

**Symptom.** boto3 reported the code `403` instead of `AccessDenied`.

**Cause.** Messages lost only their ISO control characters, but XML 1.0 also forbids U+FFFE and U+FFFF.

**Fix.** Messages, also those of a batch delete, lose every character that `XmlWriter` knows as forbidden.

**Listings are unchanged.** Without `encoding-type=url`, a key with U+0001 is listed as `&#x1;`, which strict parsers refuse. Amazon's reference for that parameter says
that an XML 1.0 parser cannot parse such keys, and offers the parameter as the remedy. Replacing the character would name another key, and omitting the entry would hide an object.

**Test.** `SdkTest.errorThatNamesANoncharacterIsWellFormed`.

# A control character in a key broke multipart uploads

Found by an independent test by a model.

**Symptom.** boto3 could not parse the answer to CreateMultipartUpload for a key with U+0001, and reported a 500.

**Cause.** The response repeated the key, and XML 1.0 cannot hold that character, even as a reference.

**Fix.** The responses of multipart requests and forms omit such a key, which the client has just sent. A listing without `encoding-type=url`
keeps the character reference, because to omit or replace the key there would be a wrong answer that the client cannot notice.

**Cost.** None for other keys.

**Test.** `SdkTest.uploadsPartsUnderAKeyThatXmlCannotHold`.

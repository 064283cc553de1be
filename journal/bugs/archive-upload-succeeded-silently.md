# An upload of many objects in one archive stored only the archive

**Found by** an independent review by a model, as a contradiction in the manual: an unlisted request never succeeds silently, but this one did.

**How it showed.** minio-py's `upload_snowball_objects` returned success, and none of its objects existed.

**Cause.** The client asks for the extraction with user metadata, `x-amz-meta-snowball-auto-extract: true`, which the gateway stored like any other.

**Fix.** That value gets `501 NotImplemented`. Amazon stores it as metadata, so a program that sets it for its own purposes must rename it.

**Test.** A row of `UploadValidationTest`.

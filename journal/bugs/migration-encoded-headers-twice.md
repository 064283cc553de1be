# The migration encoded non-ASCII headers twice

Found by an independent tester, a model that wrote none of the code.

**Symptom.** `migrate.py sync` changed the `é` of a `Content-Disposition` into four bytes and exited with 0. Every `check` then failed.

**Cause.** boto3 decodes received headers as Latin-1, and encodes those that it sends as UTF-8.

**Fix.** The script decodes the received bytes as UTF-8. If they are not UTF-8, it reports the key as failed and does not copy it. A `check` and another `sync` repair earlier copies.

**Unicode spaces.** A second tester found that botocore's own signer collapses them, so a header with U+202F gets `SignatureDoesNotMatch` and `sync` exits with 1. The recipe first asked for `boto3[crt]`, whose signer keeps them, but the script still failed with plain boto3 and did not name the cause. It now registers a signer that collapses only spaces and tabs.

**Test.** `client-tests/run migration_recipe`.

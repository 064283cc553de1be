# The migration changed Expires, and its check passed

Found by an independent tester, a model that wrote none of the code.

**Symptom.** `migrate.py sync` dropped `Expires: never` and rewrote `0` as a date, and `check` exited with 0.
An object with user metadata that is not ASCII failed in every `sync`.

**Cause.** Both actions used the date that boto3 parses. boto3 refuses to send such metadata.

**Fix.** The script reads and sends both as raw headers.

**Test.** `check_raw_headers` in `client-tests/migration_recipe_check.py`. Without the fix, its `sync` exits with 1.

# The migration recipe skipped objects, and its check agreed

Found by an independent tester, a model that wrote none of the code.

**How it showed.** `rclone sync` and `rclone check --download` exited with 0 although three keys with
dot segments and one of two Unicode spellings were missing, and a changed content type was not
copied. A multipart object that was overwritten with the same size was never copied again.

**Cause.** rclone maps keys to paths, in the copy and in the check alike. `--checksum` compares only
sizes where an ETag is no MD5, and never metadata. No option covers dot segments.

**Fix.** `examples/migrate.py` joins the two raw listings. It skips an object only if the ETag, size,
date and metadata of both sides are as they were at its last copy. Its check uses none of that
record: it compares the key lists, the metadata and a hash of the bytes.

**Cost.** A repeated `sync` sends two HEAD requests per object.

**Test.** `client-tests/run migration_recipe` runs the page's own blocks.

**Without the fix.** The check fails on the omitted keys if `migrate.py` imitates any one fault of rclone:
skipping dot segments, skipping one Unicode spelling, or ignoring metadata and multipart ETags.

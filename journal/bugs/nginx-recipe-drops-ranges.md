# The nginx recipe dropped ranges and conditions, and cached presigned URLs

Found by an independent tester, a model that wrote none of the code.

**How it showed.** Through the documented block, `aws s3 cp` exited with 0 and wrote 36 MiB for an
object of 20 MiB. A signed range got 403, an outdated `If-Match` got 200, and so did an expired
presigned URL.

**Cause.** In a location with `proxy_cache`, nginx removes `Range` and the conditions even from a
request that bypasses the cache, and applies a range itself only to an answer that it caches. The
block looked for a signature only in `Authorization`.

**Fix.** A request with a signature, any query, `If-Match`, `If-Unmodified-Since` or a date in
`If-Range` goes to a location without a cache. `proxy_force_ranges` applies the remaining ranges to
uncacheable answers too.

Such a range still carried the whole object's checksum, so SDKs rejected correct bytes, as another tester
found. The cached location now removes `x-amz-checksum-mode` from the request.

**Cost.** A public URL with a query is not cached. A range of an uncacheable public object makes
nginx read the object from its start.

**Test.** `client-tests/run nginx_recipe` runs the page's own block in a real nginx.

**Without the fix.** With the block of release 0.2.0, the check fails at a signed GET, with
`SignatureDoesNotMatch`.

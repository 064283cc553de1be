# A 304 made a browser serve overwritten and deleted objects

Found by an independent test, by a model that wrote none of the code.

**How it showed.** A presigned URL replaced an object's `max-age` of a year by `no-cache`. After its first revalidation,
Chromium served the old bytes without asking again.

**Cause.** The 304 had the stored `Cache-Control`, without the URL's `response-cache-control`, and a cache takes a 304's headers.

**Fix.** A 304 applies the same overrides as the 200.

**Tests.** `ReadTest.notModifiedHasTheOverriddenCacheHeaders`.

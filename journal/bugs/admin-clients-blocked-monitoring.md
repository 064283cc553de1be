# Clients with valid keys blocked monitoring

Found by an independent tester, a model that wrote none of the code.

**Symptom.** While home was paused, 80 clients with an admin key made all 12 scrapes of `/metrics` on a nearby node
fail with 503. So did 80 clients that called `/api/status` with a monitoring key.

**Cause.** Each such request held one of the server's 64 permits while it waited seconds for home. The
[earlier limit](unknown-keys-blocked-admin-port.md) covered only unknown keys. Health checks need no permit.

**Fix.** If no shared permit is free, a request with a valid monitoring key takes one of 8 that are reserved for its
path. `/metrics` waits for no other node, so its permits stay available. All 12 scrapes now succeed in both cases.

**Test.** `AdminServerTest`. Without the fix, the scrape gets 503 in both `servesMetrics` cases.

**Cost.** Under overload, an event loop checks a request's secret. A scrape with an admin key has no reserve.

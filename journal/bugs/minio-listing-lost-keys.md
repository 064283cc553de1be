# minio-js lost keys of a listing, or never ended it

Found by an independent tester, a model that wrote none of the code.

**Symptom.** minio-js listed 1,000 of 1,200 keys under `My Videos/` without an error, and repeated
its first page under `josé/`.

**Cause.** ListObjects sent `NextMarker` without a delimiter, which S3 does not. With
`encoding-type=url` its value is encoded, and minio-js sends it back without decoding it.

**Fix.** `NextMarker` is sent only with a delimiter. Where a marker is needed, a client whose
`User-Agent` names minio-js gets an opaque one for any key that its handling would change
(`OpaqueMarkers`). The marker has only unreserved characters, so it would also survive decoding. All
other clients get the key, encoded like `Key`.

**Tried first.** Escaping only `%`, `+`, control characters and outer spaces, for all clients. With
minio-js 8.0.7 and 1,002 keys, a page that ended at `m%` or `m ` then lost a key, and one that ended at
`m+` or a no-break space repeated one. Every version listing failed after its first page, because
minio-js puts that marker into the query unescaped.

Omitting `NextMarker` in turn broke rclone with `list_url_encode`, as another tester found: without it,
rclone decodes a page's last key twice. So rclone gets it without a delimiter too, as in 0.2.0.

Opaque markers were first sent at any feature version. A reviewer, also a model, showed that a 0.2.0
gateway behind the same proxy takes one for a key: minio-js listed 1,000 of 1,200 keys. They are now
sent from feature version 3 on, and always decoded.

**Test.** `ListingDocumentTest`, and `client-tests/minio-check.js` with the real client.

**Without the fix.** With an unconditional, literal `NextMarker`, `omitsNextMarkerWithoutDelimiter` and
`resumesAtMarkerThatMinioReturnsUndecoded` fail on that marker. Without the gate in `Listing`,
`decodesButDoesNotSendOpaqueMarkersBeforeFeatureVersion3` gets an opaque marker, and without the one in
`Gateway`, `FeatureGateTest` fails at version 2.

**Cost.** A proxy must forward `User-Agent`. Until the upgrade is complete, markers are literal, as in
0.2.0.

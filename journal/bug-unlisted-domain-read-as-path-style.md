# A virtual-hosted request under an unlisted domain was read as path style

Found by an independent tester, a model that wrote none of the code.

**Symptom.** With a host name missing from `s3.domains`, a put of `videos/a.mp4` to the bucket
`clips` replaced `a.mp4` in the bucket `videos`, which the same access key could write. The setting
also accepted `["s3.localhost"]` as one domain, which matches no host.

**Cause.** A `Host` outside `s3.domains` meant path style. The request equals, byte for byte, a
path-style request to a gateway named `clips.upload.test`, so only configuration can tell them apart.

**Fix.** The setting refuses an entry that is no host name. `AmbiguousHosts` answers 400 when both
interpretations are possible: the host starts with the name of a bucket in which the caller has a
grant, or which publishes the path, and neither `s3.domains` nor the server certificate lists the
host literally. The message names the entry to add for each style.

Refusing all unlisted hosts would stop existing path-style deployments. Refusing every host whose
first label is a bucket would let a new bucket `media` stop all clients of `media.example.com`; the
certificate and the caller's grants exclude that in the documented set-up.

The check reads the gateway's copy of the map, so that it adds no round trip. It therefore misses a
bucket that this copy lacks, for about 3 s after its creation through another gateway. A certificate
that lists `<bucket>.<domain>` literally also turns the check off for that host.

**Test.** `DomainSettingTest`, and `TlsTest.acceptsPathStyleOnHostThatCertificateListsLiterally`.

**Cost.** A node whose `s3.domains` has a malformed entry no longer starts. A path-style endpoint whose
name starts with a bucket's name needs an entry in `s3.domains`, unless its gateways terminate TLS with
a certificate for exactly that name.

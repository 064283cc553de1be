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

A certificate that lists `<bucket>.<domain>` literally turns the check off for that host.

**New buckets.** The check reads the gateway's copy of the map, so at first it missed a bucket for about
3 s after its creation through another gateway. From feature version 3 on, CreateBucket raises the
minimum map version of all shards before it answers. A request with an unlisted host names no principal,
so its shard refuses any older map. The gateway then refreshes the map and repeats the check. It also
repeats it after any other refresh, which covers requests that reach no shard.

A linearizable read of the map for each such request was rejected on paper. It would add a round trip to
every upload at an unlisted path-style endpoint, and make other homes' buckets depend on the first home.

**Left open in 0.3.0.** If a shard does not answer for 8 s, the creation succeeds without it, and the map's leader
informs it on its return. Until then it serves gateways that also lack the bucket, as in a second home that
is cut off. That side cannot learn of the bucket. Only refusing its unlisted hosts, or every creation while
a home is unreachable or destroyed, would close the gap. A 503 after the creation would not, since the
client's retry learns that the bucket exists.

**Test.** `DomainSettingTest`, `TlsTest.acceptsPathStyleOnHostThatCertificateListsLiterally`,
`OutdatedMapSimulationTest` and `RevocationTest`, whose `fencesMapsWithoutNewBucketInUnreachableShard` is
the expected failure.

**Without the fix.** Without the repeated check, `refusesHostOfBucketThatAnotherGatewayHasJustCreated` gets
200, 204 or 404 instead of 400; `OutdatedMapSimulationTest` fails if the creation raises no minimum version,
or the request names its principal.

**Cost.** A node whose `s3.domains` has a malformed entry no longer starts. A path-style endpoint whose
name starts with a bucket's name needs an entry in `s3.domains`, unless its gateways terminate TLS with
a certificate for exactly that name. CreateBucket takes three more round trips, and at least 8 s while any
shard is unreachable. A request with an unlisted host takes two more if its gateway has just missed a
withdrawal or a bucket change.

## The check that asks no map

The check above left four ways to write to the bucket that the path names: the host's bucket is new and its gateway cut
off, it is misspelled, it is deleted, or the caller has no grant in it. S3 answers the last three with an error.

| Option | Result |
|---|---|
| Accept an unlisted host only under a lease on the map, which CreateBucket waits out | Closes the first way only. Not built. |
| Refuse every unlisted host that starts with a valid bucket name | Closes all four, and needs no state. Chosen. |

The node's own `host` counts as listed. So does a literal name of the certificate, because the documented deployment sets
no `s3.domains`, unless the certificate has the parent domain too. A certificate for only `<bucket>.<domain>` thus still
declares a path-style endpoint.

The repeated check is gone, and from feature version 4 CreateBucket no longer waits for the shards.

**Test.** Without the fix, 7 cases of `DomainSettingTest` and one of `TlsTest` fail.

**Cost.** A path-style deployment under a DNS name, with plain HTTP or behind a proxy that terminates TLS, must add that name
to `s3.domains` before the upgrade. Otherwise every request gets 400, with the entry to add.

## A certificate for one bucket

With a certificate for only `<bucket>.<domain>`, a virtual-hosted request still reached the bucket that its path named. The certificate now excuses
no host that starts with an existing bucket in which the caller has a grant, or which has a policy if the caller is anonymous.
Ignoring the certificate altogether would have stopped every documented deployment at the upgrade.

**Test.** The last case of `TlsTest.acceptsPathStyleOnHostThatCertificateListsLiterally`.

**Cost.** A path-style endpoint `media.example.com` needs an entry in `s3.domains` for the users of a bucket `media`.

**What remains.** A certificate for only a bucket that does not exist, or in which the caller has no grant. No request tells that from a path-style endpoint.

# A virtual-hosted request under an unlisted domain is read as path style

Found by an independent tester, a model that wrote none of the code.

**Symptom.** With a host name missing from `s3.domains`, a put of `videos/a.mp4` to the bucket
`clips` replaced `a.mp4` in the bucket `videos`, which the same access key could write. The setting
also accepted `["s3.localhost"]` as one domain, which matches no host.

**Cause.** A `Host` outside `s3.domains` means path style.

**Fix.** The setting now refuses an entry that is no host name. The rest is open. The request
equals, byte for byte, a path-style request to a gateway named `clips.upload.test`. Refusing a host
whose first label is a bucket was considered and rejected: creating the bucket `media` would stop
every client of the endpoint `media.example.com`. Refusing all unlisted hosts would stop existing
path-style deployments.

**Test.** `DomainSettingTest`; its second test is an expected failure.

**Cost.** A node whose `s3.domains` has a malformed entry no longer starts.

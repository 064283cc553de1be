# Temporary credentials

**Problem.** Phones need credentials for their own prefix, 40 million a day. A key in the cluster map costs a commit, and the map holds
about 4 MiB.

**Decision.** The token is the session's claims: its id, parent key, name, expiry and policy. The session's secret is an HMAC of the
token under the parent's signing key. A request is authorized as the parent, and then narrowed, so the shards' check of revocations
needs no change.

| Option | Verdict |
|---|---|
| A cluster-wide key that encrypts tokens | Rejected: a new secret to distribute and rotate, and revocation would need the parent anyway. |
| A separate MAC in the token | Unnecessary: a changed token yields another secret, so no signature matches. The policy is parsed only after that check. |
| Translate the policy to a key's grants | Rejected: `s3:AbortMultipartUpload` would become `write`, and `s3:GetObject` would read deleted versions. `PolicyActions` selects the IAM action from the request instead. An operation that it does not list needs `s3:*`. |
| A cache of parsed sessions | Not built: most sessions make a few requests. |

The holder of the parent key can compute tokens without the call, with any expiry. They give it nothing that it lacks.

STS clients send no hash of the body, so that body is read before the authentication, within the memory of anonymous forms.

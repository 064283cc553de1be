# Versions in the S3 API, and undelete

## Version ids

An id is the shard's version number XOR the bucket's id and a [fingerprint of the key](../bugs/version-id-selected-another-key.md),
in hexadecimal after a `v`. The bare number
would let an id from a deleted bucket delete another version in its successor, since shards count from 1.
A random id would need a second index.

The first plan converted ids in the S3 layer. But a request that meets a closed bucket is repeated in the
bucket's successor, so the S3 layer may hold the wrong bucket id. The gateway converts them in each
attempt instead. A standby that keeps its source's ids must therefore keep the source's bucket id too.

## Rights

- `versionId=null` is harmless in a bucket that was never versioned, where cleanup tools send it, and
  permanent in any other. The gateway's map may be outdated, so the delete carries a flag and the shard decides.
- `manage` under a prefix was documented to have no effect, so it does not imply `delete-version`.
- A policy can only grant `s3:GetObject`, which in S3 does not include versions. Otherwise a delete would
  not end a clip's exposure: `versionId=null` needs no guessing. That id still works while it is current.

## Dates

Deleting the newest version brings back an older `Last-Modified`. A cache that revalidates by date would
get a 304 and keep the deleted clip. Marking the version as ambiguous would fail every
`If-Unmodified-Since`, even with its own date. The row records when it became current again, and only the
dates between its own and that time count as modified.

## undelete

| Question | Choice | Rejected |
|---|---|---|
| Where it runs | In the command, over S3 | An admin method: a copy can outlast an admin request, and index nodes need not be gateways |
| A deleted key | Remove its markers by id. That moves no bytes, and cannot hide a newer write | Copying, which would double the space of a mass delete |
| An overwritten key | Copy, on condition that the listed version or marker is still the newest | `If-Match`, which misses a write of the same bytes, and `If-None-Match`, which misses a put and a delete |
| A write between the start and the key's listing | Skipped by its date, against the cluster's clock in milliseconds | Whole seconds, with which the last deletes of a script look concurrent |
| The progress bar's total | A first scan that only counts | Holding the plan in memory |
| Multipart objects | Copied in their own parts, so the ETag stays and a second run finds them unchanged | One copy, which ends at 5 GiB |

The first version read a multipart object's headers and sent them with the new upload. A trial with
`filename="é€.mp4"` restored `?????.mp4` and reported success: Java's HTTP client replaces header bytes
outside ASCII. The gateway now takes the metadata from the version itself.

Two runs on the local cluster, on a busy machine: 5,000 deleted and 1,003
overwritten keys of about 3.5 KB were restored in 4.6 and 6.6 s, and the dry run took 2.9 and 3.1 s, all with the JVM's start.

## The history checker

The search for a legal order stays a register per key. A model with a stack of versions would multiply its
states, so the rules for versions are checked directly against each request's interval. The workload
deletes the newest version only on keys with one writer, where the next value is known, and the register
takes that as a write. Concurrent deletions of a key's newest version are therefore not checked there,
and neither are suspended buckets.

## ceph/s3-tests

At 5b3987116e, 304 tests pass: the 274 of 0.3.0, and 30 more. These still fail and use versions, apart
from those of lifecycle rules, object lock, encryption, logging and restores:

| Tests | Cause |
|---|---|
| `test_versioning_concurrent_multi_object_delete`, `test_bucket_list_return_data_versioning` | They create their bucket twice, which gets 409 here, as in most regions of S3. |
| `test_versioned_object_acl`, `…_no_version_specified` | They expect an owner per user, and go on to set ACLs. |
| `test_delete_marker_nonversioned` | It expects `x-amz-delete-marker: false` on a 404. The header is sent only when it is true. |
| `test_put_current_object_if_match`, `…_if_none_match`, their two `test_multipart_` forms, `test_put_object_current_if_match` | `If-None-Match` with an ETag on a write, which is refused by name. S3 accepts only `*`. |
| `test_delete_object_current_if_match`, `test_delete_object_version_if_match`, `test_delete_objects_current_if_match` | They expect a success or a 412 from `If-Match` on an absent key or version. It gets 404, as on any other write. |
| Eight tests `test_delete_object[s]_{current,version}_if_match_{size,last_modified_time}` | Conditions that S3 has only for directory buckets. They are refused by name. |

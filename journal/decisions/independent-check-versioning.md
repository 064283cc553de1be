# An independent check of versioning

A model that wrote none of the code read the code behind each promise of `docs/versioning.md`, and aimed
cases at it with boto3. The local cluster had five nodes each in `sin` and `usw`, a grace period of 3 s and
an erase deadline of 60 s.

## Finds

All three came from reading the code, and are fixed.

- [A version id selected a version of another key](../bugs/version-id-selected-another-key.md)
- [undelete restored the predecessor of a destroyed version](../bugs/undelete-restored-a-predecessor.md)
- [An empty versionId selected the current object](../bugs/empty-version-id-selected-the-current-object.md)

## What held

| Case | Result |
|---|---|
| 3,544 random steps against a model, in six buckets, through six gateways: puts, completions, copies of versions, conditional puts, deletes with and without an id, enabling and suspending | Every answer matched |
| Listings of versions in those buckets, with prefixes, delimiters and pages of 1 to 1,000 | No entry was skipped, repeated or out of order |
| The 625 versions that remained, read in both regions, and again after a SIGKILL of every node and after 52 relocations within the home | All bytes were right |
| Ten writers on four keys, during a SIGKILL of two index nodes and then of all nodes | All 2,150 acknowledged versions and markers remained, no upload was stored twice, and `fsck --verify` was clean |
| 5,066 puts, and deletes of `versionId=null` without `delete-version`, that raced with 12 enablings | Once the put or a get of the setting had shown `Enabled`, every put had an id and every such delete got 403 |
| Deletes by id with the default actions, singly and in batches, and outside a key's prefix | 403 |
| An old version through a public policy (get, part, attributes, ACL, tags, copy), or by extending a presigned URL of SigV2 or SigV4 | Refused, or the current version |
| undelete of 96 keys: names with `..`, `//`, `?`, control characters and 1,024 bytes; null versions; multipart objects with five checksum algorithms, gaps in part numbers and empty parts; 150 markers; 1,100 overwrites | Bytes, ETags, checksums and metadata were as before, and a second run changed nothing |
| The usage of one of the six buckets, whose rows were written before the command existed | Objects, versions, markers and bytes equalled the model's |

## Seen and left

- With `LC_ALL=C` the JVM cannot decode a `--prefix` outside ASCII. undelete then fails because no key matches.
- boto3 cannot parse the answer to CreateMultipartUpload for a key with U+0001, which XML 1.0 cannot hold,
  and reports it as a 500. That cause is inferred.

## Not tried

Forced resumes of a shard or the map, skewed clocks, a full index, and an upgrade from 0.3.0.

# An independent check of encryption, erasure and tokens

The tester is a model that wrote none of this code. It read the code behind each promise of [security](../../docs/security.md) and
[access](../../docs/access.md), and aimed cases at it with boto3, on local clusters of 10 to 16 processes. The machine's load average was 100 to 300, so
only CPU times are measurements. Each case ran once. The tester fixed its finds, and another model read the fixes.

## Finds

| Find | Evidence | Outcome |
|---|---|---|
| [An open snapshot kept a deleted row through its erasure](../bugs/open-snapshot-kept-erased-rows.md) | By reading, then on RocksDB | Fixed |
| [A node's log kept erased names](../bugs/node-log-kept-erased-names.md) | By reading, then on a cluster | Fixed |
| [`erase` omitted a lost home's storage nodes](../bugs/erase-omitted-a-lost-homes-storage-nodes.md) | By reading, then on a cluster | Fixed |
| A gateway that lacked only a later part's master key answered 200, and cut the body off | An upload that spanned a rotation without its first step | It answers 503 (`EncryptionIT`), unless that part lies beyond the first 8,192 fragments of the read. No wrong byte was sent. |
| The receipt names a blocking notification target by its id | Seen | Left |
| The stored result of a completion keeps the object's size and digests until its request slot is reused, also after an erasure | By reading | Left. It has no name, user metadata or secret. |

## What held

The search of the disks found its samples before the first erasures of each cluster.

| Area | Case | Result |
|---|---|---|
| Keystreams | 594 puts and 213 copied parts, each of one repeated byte, with replaced parts, SSE-C and a master key, under three pauses, a kill, a failover and a failback | Every copy read back right. Of 141,433 distinct windows in 3.4 GB of replicas, journals and caches, none belonged to two plaintexts. The search finds a planted reuse. |
| Tokens | 20 operations under 9 policies, inside and outside their prefix; another key's upload and version ids; a swapped and an edited token; a second `AssumeRole`; the admin API | Exactly what policy and parent both allow |
| | Headers, and URLs and forms of both signature versions, after a revocation, in both regions; after a rotation's grace period | Refused |
| SSE-C | Sizes 0 to 3 MiB: reads, heads, attributes and copies without the key or with another; an upload id without its key's check | Refused; right bytes with the key |
| Master keys | A file with a byte-order mark, CRLF and upper case; parts under two keys | Right bytes |
| Logs | 47 secrets, tokens, signatures and keys, searched in 2,284 access lines and all nodes' logs | None found |
| After an upgrade | `erase --wait` of objects that 0.3.0 had stored, cached and deleted | No name, metadata or plaintext remained |
| Versions, events, standby | A prefix with versions, markers, tags, copies and an upload, erased under five readers, with pushes to a cache over 10 Mbps; again after a failover; again, without readers, after a move | Nothing remained but the log line above. 2,710 reads were right, the others got `NoSuchVersion`, and `fsck --verify` was clean. |
| | A webhook that fails; a standby that is frozen after a forced failover | Exit 1, naming it. Complete once it answers, or after a `resync`, and no secret remained. |
| Unfinished plaintext | A disconnected put, a failed condition, replaced and unused parts, and a deleted bucket's upload | Nothing remained |
| Removed nodes | A lost index node, and a decommissioned storage node | Both were named, and the first no longer after its `confirm-wiped`, which refuses a running or merely dead node. Only the lost node still had samples. The last, complete receipt was not awaited here; `NodeOperationsIT` has it. |

`CipherBenchmark` took 0.18 to 0.21 s per GB, 0.20 to 0.25 with a master key, and 5 to 8 µs per 20 KB. That confirms [the earlier figures](encryption-and-erasure.md).
Over HTTPS, 413 of the 886 tests of ceph/s3-tests passed on 30aa04f9, among them 273 of the 274 that 0.3.0 passes over HTTP. The other sends an empty
`Content-Length`, but over HTTPS boto3 replaces that header by a chunked body, as a capture of its request showed. `ConnectionTest` now sends it, and gets the expected 400.
The suite was not run over HTTP. The nodes logged four errors during the run, which were deleted unread; no test reported an `InternalError`.

## Not tried

A push that arrives over 30 s after its cache was cleared; a real expiry of a token; a full disk under the access log; Kafka during an erasure. The cost on
whole requests was not measured again. With an access log, a gateway does not shed requests before their signature check, and that cost is unmeasured.

## Changed tests

| Change | Verdict |
|---|---|
| `StorageFaultIT` waits up to 45 s for the home's overhead | Looser only in time, which the reuse of files needs. The bounds are unchanged, and finished replicas must meet the upper one at once. Pooled files are not counted, as before. |
| The recorder omits a completion's `NoSuchUpload` | As strict: only if two real answers of GetBucketLocation differ. A failover and failback between them would be a false alarm. |
| The simulation's fixtures gained a paced transport and payloads of zeros | As strict: both are off by default, and the order of random draws is unchanged. |
| The console's checks run on several pages, and the wait for a copy's progress starts before the upload | As strict |
| That check repeats at 4 Mbps if the copy ended unseen | Weaker by that second attempt, but a console that never shows progress still fails. The tester proposed to allow it only while little was pending. The author traced a correct copy that this would fail. |
| `WriteBacklogTest` expects 8,192 writes in the first round, not 32,768 | It follows the leader's new limit, by equality. All 36,000 must still commit. |
| Three `@KnownBug` annotations were removed | Their tests are unchanged. |

The tester read every other change of an existing test from b5cb36d5 to a5567d3e that removed a line, and none became weaker. It also read the servers' changes, the
fix of [the forced failover's lease](../bugs/forced-failover-stale-lease.md) among them, and found no lost data or wrong answer. It aimed no case at those, and skipped
most of the link pacer and the election's scheduling.

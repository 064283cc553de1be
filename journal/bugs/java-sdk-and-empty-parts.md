# The Java SDK's multipart client failed on empty parts

Found by an independent tester, a model that wrote none of the code, with SDK 2.59.7 and `multipartEnabled(true)`:
`downloadFile` of parts [5 MiB, 0] was cancelled, and `getObject` with `toBytes()` of parts [0] never returned.
The two have different causes. What Amazon S3 answers for an empty last part is unverified.

## Fixed: the cancelled download

**Cause.** The client requests each `partNumber`, and `FileAsyncResponseTransformerPublisher` takes the file offset
from `x-amz-content-range`, or else from `Content-Range`. Only the first part may have neither. Homeward sent
neither for an empty part, because a valid `Content-Range` cannot describe zero bytes.

**Fix.** An empty part after the first has `x-amz-content-range: bytes N-(N-1)/N`, where N is the object's size.
The status stays 200 without `Content-Range`, so the response is still valid HTTP. The cost is that header.

On a local cluster, `downloadFile` of [5 MiB, 0] and [9 MiB, 5 MiB, 0], with and without CRC32, was cancelled 12 of
12 times before, and correct 12 of 12 times after. The SDK's plain and CRT clients, boto3 and the AWS CLI (also with
CRT) still download such objects.

**Test.** `SdkTest.reportsOffsetOfEmptyLastPart`. Without the fix:
`could not find the following map entries: ["x-amz-content-range"="bytes 3-2/3"]`.

## Open: the download that never returns

**Cause.** A race in the SDK, which needs no multipart object. `ByteArraySplittingTransformer` sets `onStreamCalled`
after it subscribes to the body. A body with `Content-Length: 0` ends during that subscription. If the thread that
completes the request reads the flag first, the result is never completed.

With a timeout of 1 s, 22 of 1,200 downloads of an empty single-part object timed out, and 3 of 1,200 of parts [0].
The plain and the CRT client passed 2,400 of 2,400 each. A direct `FUTURE_COMPLETION_EXECUTOR` forces the race.

**Attempt.** A mock server gave these responses for an empty object to a client with that executor:

| Response | `toBytes()` | `downloadFile` |
|---|---|---|
| 200 with `Content-Length: 0`, as now, with or without a parts count | hangs | passes |
| 200 or 206 with `Content-Length: 0` and `Content-Range: bytes 0--1/0` | hangs | passes |
| 200, chunked | `contentLength()` is null | "Content length header is missing" |
| Chunked, with `Content-Range: bytes 0--1/0` (206) or `bytes 0-0/0` (200 or 206) | `contentLength()` is null | passes |

Only a response without `Content-Length` avoids the hang, and it needs an invalid `Content-Range` too. It was
rejected: every client would get it for `partNumber=1` of every empty object, and a Java program that reads
`contentLength()` would then fail always instead of rarely. It was not tried with boto3 or the AWS CLI.

**Test.** `SdkMultipartClientTest.downloadsEmptyObject` is a `@KnownBug`. Its control, an object of one byte, passes.

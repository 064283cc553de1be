# The upload id carries the checksum algorithm

## Problem

A multipart upload that declared a checksum algorithm accepted parts with another one or with none.
The completion then dropped the checksum, or rejected the client's correct one. The algorithm is in
the upload's row in the home region, and a part is received in any region without reading that row.

Separately, an upload id was 16 hexadecimal digits. minio-js reads one without letters as a number,
and sends it back without its leading zeros.

## Options

None was timed; the costs are counted in requests to the home region.

| Option | Cost | Why not |
|---|---|---|
| The index refuses the part at its commit | none | The refusal comes after the whole body. A phone with a plain presigned URL could never upload. |
| The gateway reads the row before each part | one round trip before the first byte | A cache would hide it only for later parts on the same event loop. |
| The gateway computes all five checksums | no request, but SHA-1 and SHA-256 of every byte | CPU. |
| The gateway adds the algorithm to the ids that it shows | none | A listing would show an older upload under a new id, and a clean-up job would abort it as unknown. |
| **The index stores an id that ends with the algorithm** | none | Chosen. It also ends the numeric ids. |

The new id needs feature version 2. For an id without the suffix the gateway reads the row. From
version 2 on, a completion also refuses a part that a 0.1.0 gateway stored without the checksum.

A part with no checksum gets the declared one computed. A part with another algorithm is refused, as
in S3: its client would name that checksum in the completion.

## Siblings

The list of ignored headers came from botocore's model of each supported operation, and from HTTP's
conditional and range headers. Refusing every unknown `x-amz-` header was rejected: proxies and SDKs
add their own, and S3 ignores them.

# Design review before 0.1.0

A model that wrote none of the code reviewed the tree's structure, the request path and the
documentation. It ran no cluster.

## Structure

The module dependencies point one way, no Java file exceeds about 400 lines, and no production code
uses a `testing` package. A search for repeated blocks found mostly declarations of options and
messages.

| Finding | Change |
|---|---|
| `consensus`, `storage` and `server` each synced directories with their own code | `common.DurableFiles` |
| Four copies of the check that a node is down | `ClusterHealth.isDown` |
| Two unrelated classes named `StatusCollector` | One is `ReplicationStatusCollector` |
| `register` and `describe` without a noun | `registerRoutes`, `describeTask`, `describeFailure` |
| Five methods without a caller | Removed |

Left as it is:

- `gateway` and `index.client` each have a `HedgeBudget` around the same credit counter, which
  belongs in `common`.
- `operations` depends on `s3` for `ReloadingTlsContext`, `Presigner`, `UploadActivities` and
  `S3Exception`. The TLS context is not specific to S3.
- `FileMapStore` and `PrivateFiles` both replace a private file atomically. Only the second syncs the
  directory, so a power loss can leave a node with its previous map until it fetches the current one.
- `BufferBudget`, `Topology` and `NodeCommands` each name two different classes.
- `bench` has its own S3 client and signer, which keeps the checker independent of the server's code.

## The request path

Read: signatures and authorization, body decoding and checksums, and HTTP in `s3`; uploads, copies and
reads in `gateway`; framing and TLS in `rpc`; the journal, replica files and start-up recovery in
`storage`. Not read: the pacer, the regional cache, degraded reads and erasure coding. The review
found no wrong result, lost data or leaked secret.

These assumptions were checked by running Netty 4.2.21 and JDK 25:

| Assumption | Relied on by | Result |
|---|---|---|
| A request that is cut off yields no `LastHttpContent` | `Exchange` | Holds, with a length and with chunks |
| Two different lengths, or a length with chunks, are refused | `HttpConnection` | Holds |
| A header value has one character per byte | `SignatureV4`, metadata | Holds |
| `ByteBufUtil.indexOf` finds the first delimiter, even a periodic one | `FormDecoder` | Equal to `String.indexOf` on a million random cases |
| A slice has no room to which the TLS handler could append | `FrameWriter` | Holds |
| The XML reader reports CDATA as characters | `XmlElement` | Holds |

Limits that remain, and that the documentation states:

- A removed node's certificate is valid until it expires, and every node holds the cluster map with
  all secret keys.
- A node that has missed a revocation still answers bucket probes and admin queries for that key.
- A SigV2 URL has no limit on its lifetime, and does not sign a listing's prefix.

## Documentation

A script checked the links, options, paths and class names of every page against the tree. Defaults
and limits were compared by reading. One setting was wrong: `gateway.nearby_coding` is on by default,
and needs eight nodes.

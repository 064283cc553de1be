# Chunked bodies on the admin port exhausted the direct memory

Found by an independent tester, a model that wrote none of the code.

**Symptom.** About 100 connections without credentials, each with 1,020 one-byte chunks with long extensions, used 512 MiB of direct memory. The node exited at its next uploads.

**Cause.** The aggregator counted only the content, but each chunk was a slice that retained its whole read buffer.

**Fix.** `SingleRequestAggregator` copies each chunk. The S3 port aggregates no slices: a connection queues at most two reads.

**Test.** `SingleRequestAggregatorTest.retainsNoReadBufferOfAnIncompleteBody`.

# One connection to the admin port filled the heap

Found by an independent tester, a model that wrote none of the code.

**Symptom.** A client without credentials pipelined requests with an unsupported `Expect` header,
and read nothing. The node stopped answering, or ran out of memory.

**Cause.** The port answers one request per connection, but Netty's aggregator wrote its own 417,
413 and 100 for all later ones too. The codec also kept an entry for every unanswered request.

**Fix.** `SingleRequestAggregator` discards all input after the first request, before it is decoded,
and closes the connection after a 417 or 413. A request may have 100 headers.

**Test.** `SingleRequestAggregatorTest`.

**Without the fix.** With Netty's plain aggregator, `refusesOnceAndCloses` counts 100 answers instead of 1.

**Cost.** None.

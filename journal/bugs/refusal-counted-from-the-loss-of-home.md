# Under backpressure, a refusal counts from the loss of home (narrowed)

Found by a model that compared the documents' promises.

**Symptom.** An upload's last byte has arrived, and it waits for nearby disks or for a repair. Home is lost during that wait. The 503 came up to 4.7 s after the loss, but P3 promises 5 s from the last byte. No such upload is acknowledged.

**Cause.** `ChunkWriter` failed a waiting upload only once its shard had been silent for 4.2 s. An idle shard is asked every 2 s, and an election takes seconds too, so a shorter silence meant nothing.

**Fix.** While a client has waited a second for its chunks, the gateway polls all shards of that home every 500 ms. A chunk that is 4.2 s old fails once the whole home has been silent for 2 s.
So the promise holds if home is lost within about 2 s of the last byte, and otherwise the 503 follows the loss within 2.5 s.

**Cost.** Up to two polls per second, leader and event loop, only while a chunk is late. If every shard of a home is without a leader for 2 s, uploads that have already waited 4.2 s fail, where they had another 2.2 s.

**What remains, and why.** An upload that waits for 40 s cannot be refused at 5 s because of a loss at 39 s. To keep the promise, the gateway would have to refuse every upload that is unanswered after 5 s.
That would fail uploads with a healthy home whenever disks are slow, or a [holder has died](long-put-failed-with-one-holder.md).

**Tests.** `RefusalDeadlineTest.refusesWithinFiveSecondsOfTheLastByteIfHomeIsLostUnderBackpressure`, which was an expected failure, and `refusesOverdueUploadSoonAfterHomeIsLost`.
`refusesWithinFiveSecondsOfTheLastByteIfHomeIsLostJustBefore` is the expected failure for the rest. The fix was not timed on real nodes.

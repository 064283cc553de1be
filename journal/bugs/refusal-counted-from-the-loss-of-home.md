# Under backpressure, a refusal counts from the loss of home

Open. Found by a model that compared the documents' promises.

**Symptom.** An upload's last byte has arrived, and it waits for nearby disks or for a repair. Home is lost during that wait. The 503 comes within 5 s of the loss, but P3 promises 5 s from the last byte. No such upload is acknowledged.

**Cause.** `ChunkWriter` fails a waiting upload once home has been silent for 4.2 s. `RequestDeadline` starts again after backpressure or a running repair, during which home answered.

**Why no safe fix exists.** A gateway asks each shard every 2 s, and an election takes seconds too. At 5 s after the last byte it therefore cannot know whether home was lost a moment ago. To keep the promise, it would have to refuse every upload that is unanswered by then. That would fail uploads with a healthy home whenever disks are slow, or a [holder has died](long-put-failed-with-one-holder.md). A shorter silence limit would only narrow the gap, and fail uploads during elections.

**Test.** `RefusalDeadlineTest.refusesWithinFiveSecondsOfTheLastByteIfHomeIsLostUnderBackpressure` is expected to fail.

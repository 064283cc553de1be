# A bulk download used up its retries while the link gained speed

Found by an independent tester, a model that wrote none of the code, after the [first fix](bulk-download-refused.md).

**Symptom.** 1,000 connections fetched 2,000 objects of 500 KB over a 300 Mbps link, with six attempts each. In three runs, 35, 159 and 182 failed.

**Cause.** A download is refused if its predicted wait exceeds 30 s, and the prediction uses the rate so far. In the first 6 s only 45 downloads completed, and then 65 to 70 per second.
So a queue of 13 s seemed far longer, for just the time that six attempts take: 1,267 of 1,568 refusals fell into those seconds.

**Fix.** A download that may wait repeats the check every second, and is refused only after ten. A flow that counts as overloaded is still refused at once.

**Cost.** The part of a burst that would really wait too long gets its `SlowDown` 10 s later. Two runs then had no failure and took 47 and 30 s, against 32 and 38 with failures, on a busy machine.
A client that opens its connections over more than 5 s still needs a retry.

**Test.** `DownloadOverloadTest.refusesNothingOfABurstOnALinkThatStartsSlowly`.

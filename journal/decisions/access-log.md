# The access log

**Problem.** Nothing said which key had deleted an object. A log must not slow a request, whatever its disk does.

**Decision.** A request adds a record to a queue that is bounded in bytes. One thread formats and writes it every 200 ms, so no request
wakes a thread.

| Option | Verdict |
|---|---|
| Logback's `AsyncAppender` and `RollingFileAppender` | Rejected by reading: they do not count what they drop, and wake the writer for each event. Their queue is bounded in events, although one batch delete can name 1 MB of keys. |
| Write the line with the response's headers | Rejected: a download that is cut off would show its full size. The line waits until the reader is closed. |
| Log the claimed key id of a failed signature | Rejected: a user who swaps id and secret would put the secret into the log. |

**Cost.** `SETTING=s3.access_log=FILE encryption-cost.sh "20KB 300"`, on four cores of a loaded machine, in three rounds of 20 s: the logging gateway took 720, 623 and 548 µs
of CPU per upload, and the other 663, 600 and 555. All nodes together took 3,968, 3,357 and 3,070, so the log added 1.4%, 0.7% and nothing. The JVMs were still warming up.

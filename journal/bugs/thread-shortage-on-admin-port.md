# A thread shortage disabled the admin API for good

Found by an independent tester, a model that wrote none of the code, in an attempt to break
[the halt on exhausted memory](error-ended-periodic-task.md).

**Symptom.** After 8 s in which it could not start a thread, an idle node answered no admin request.
It did not exit, and its readiness check passed.

**Cause.** The start of a request's virtual thread threw `OutOfMemoryError`. The admin port's exception
handler logged only the name of the class, so nothing inspected the error.

**Fix.** That handler passes the error to `MemoryExhaustion`, which halts the node. `FileSystemDisk` does
the same for a thread that does not start and for an operation's error, which its callers could discard.

**Test.** `AdminServerTest`. Without the fix, the error is never reported. The change to `FileSystemDisk`
has no test of its own.

**Cost.** None.

# Defects of background tasks were invisible

Found by an independent review by a model, from the code.

**Symptom.** A `NullPointerException` in expiry, repair, a purge or a standby's copy was logged at DEBUG or not at all, and retried for ever.
A shortage of direct memory or threads inside a callback that discards its failure left the node running in an unknown state.

**Cause.** Such tasks expect failures from every fault, and did not tell them from defects. A future captures errors too, and
`ExitOnOutOfMemoryError` covers only the heap.

**Fix.** The tasks pass their failures to `UnexpectedFailures`, which warns of errors and of runtime exceptions that are not Homeward's own.
Four conditions that were illegal states, but no defects, have their own exception.

About a hundred files have a callback that discards a failure, so checking each for a lack of memory would not last. With `AbortVMOnException`
the JVM stops where the error is thrown, in any library too.

**Cost.** Such a stop writes the JVM's crash report, with the stack, instead of a log entry. No crash writes a core.

**Tests.** `BackgroundFailureLogTest` and `JvmOptionsTest`.

# An error ended a periodic task for good

Found by an independent tester, a model that wrote none of the code.

## Symptom

After 8 s in which it could not start a thread, a node stayed broken, ran on and looked healthy.
Exhausted direct memory did not end a node either.

## Cause

`EventLoopScheduler` caught no `Error` but `AssertionError`, and Netty cancels a periodic task that
throws. `-XX:+ExitOnOutOfMemoryError` ignores threads and direct memory; futures and Netty caught
those errors, which left in-flight flags set.

## Fix

A periodic task survives any error. Any `OutOfMemoryError` that reaches a logger, `Futures.unwrap`
or a connection's exception handler halts the node, since the state of the interrupted code is
unknown. The JVM [now stops](background-failures-were-invisible.md) before a callback can discard one.

## Test

`ErrorHandlingTest`, `MemoryExhaustionFilterTest`.

## Without the fix

With the former `catch` and no inspection of failures, the periodic task is not repeated, and neither test
sees its `OutOfMemoryError` reported.

## Cost

A node exits on a shortage that might have passed, and systemd starts it again.

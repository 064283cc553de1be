# A node's log kept the names of erased objects

Found by an independent tester, a model that wrote none of the code.

**Symptom.** After a complete `erase --wait`, a gateway's log still named each deleted key for which it had once answered a 5xx. The access log
is off by default because it holds key names, but this log is always on.

**Cause.** The warning had the request's path. No test of erasure had a failed request.

**Fix.** The warning has the operation, the bucket and the request id, which finds the key in the access log. Only the level `debug` adds the path.

**Test.** `EncryptionIT.rotatesTheMasterKey`. Its first assertion passed without the fix, because the log escapes slashes. The corrected
pattern matches the log of that run. On a cluster, the name was in that log and in no other file.

**Remainder.** The fix's reader found that the admin port logs each change's parameters, which for `standby recover` and the console's demo named
objects. They no longer do (`LoggedParametersTest`, which was not run without the fix).

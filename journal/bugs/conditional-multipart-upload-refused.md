# Conditional multipart uploads of two clients were refused

Found by an independent tester, a model that wrote none of the code.

**Symptom.** `mc put --if-not-exists` of 32 MiB got 501, and so did the Java CRT client's put with
`If-Match`.

**Cause.** Both send the condition with CreateMultipartUpload, and only the completion accepted one.

**Fix.** The upload id carries the creation's condition, and the completion evaluates it whether or
not the client repeats it. Parts may repeat it. Ignoring the header was rejected, because a client
that does not repeat it would overwrite the object.

**Test.** `ConditionalMultipartTest`.

**Cost.** Longer upload ids for such uploads. Below feature version 3 the answer stays 501, since a
gateway of 0.2.0 would ignore the condition.

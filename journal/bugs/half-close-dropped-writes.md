# A half-close drops a complete write (open)

Suspected in a review of the fix for writes after a disconnect, and then measured.

**Symptom.** A client sends a whole PUT, shuts down its output and waits. Of 40 such puts of up to
3 MB, release 0.2.0 stored all and answered none. With that fix, none is stored or answered.

**Cause.** A close and a half-close both arrive as a FIN, which counts as a disconnect.

**Tried, and undone.** Commit ad95471 took a FIN for a half-close if it arrived within 250 ms of the
request's last byte, and verified that with a `100 Continue`, which a closed socket answers with a
reset. All 40 puts got 200.

An independent tester, a model that wrote none of the code, then lost acknowledged writes behind
HAProxy in TCP mode, in 3 of 3 runs. A client timed out during a gateway's pause. The rest of its
body and its FIN arrived together afterwards, and the proxy acknowledged the probe, so the old put
replaced a newer one. That is worse than a request that gets no answer and has no effect.

**Test.** `HalfCloseTest.answersPutThatIsSlowerThanTheHalfClose`, an expected failure.

# A half-close dropped a complete write

Suspected in a review of the fix for writes after a disconnect, and then measured.

**Symptom.** A client sent a whole PUT, shut down its output and waited. Of 40 such puts of up to
3 MB, release 0.2.0 stored all and answered none. With that fix, none was stored.

**Cause.** A close and a half-close both arrive as a FIN, which counted as a disconnect.

**Fix.** `ClientPresence` takes a FIN for a half-close if it arrives within 250 ms of the request's last
byte, and verifies that with a `100 Continue`: a closed socket answers with a reset. The connection stays
open for the answer. All 40 puts are now stored and get 200.

The probe alone was rejected, because a TCP proxy acknowledges it for a client that has timed out. The
time alone would accept a request that its client cancelled at once, even after a pause of the gateway.

**Limits.** A later half-close, or one with a TLS `close_notify`, counts as a disconnect. HTTP/1.0 has no
interim response, so its write must start to commit within 250 ms of the FIN, or it gets
`RequestTimeout`. A client that closes within 250 ms of its request counts as connected until its reset
arrives, or behind a TCP proxy for as long as that keeps the connection.

**Test.** `HalfCloseTest`.

**Cost.** Nothing for other clients. A half-closing client must accept an interim response, as HTTP/1.1
requires.

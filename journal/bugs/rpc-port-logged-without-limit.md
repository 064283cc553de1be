# Invalid connections to the RPC port filled the log

Found in a review of the code by a model that wrote none of it, and reproduced on a local cluster.

**Symptom.** 200 connections that sent no TLS record caused 200 warnings. No certificate is needed.

**Cause.** `InboundConnection` logged every failed handshake.

**Fix.** A node logs one such warning per second, and the others at level `debug`.

**Test.** `NodeAuthorizationIT.limitsWarningsAboutInvalidHandshakes`.

**Cost.** During a flood, the warning about a real peer's connection may appear only at level `debug`.

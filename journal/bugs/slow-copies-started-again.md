# On a very slow link, copies home started again from zero

**Found by** an independent test by a model, with a home of ten nodes behind 3 Mbps.

**Cause.** A storage node seals a replica that gets no append for a minute. A copy appends whole stripes, here of 3 MiB, and ten workers shared the link.
When a stripe took longer, its append got `APPEND_STATUS_CLOSED`, and the copy discarded its progress.

**Fix.** A running transfer sends each target an empty append every 20 s, which restarts that minute. This also covers a transfer that waits behind repairs.
A target of release 0.4.0 takes it for a repetition and ignores it. A longer timeout would only have moved the critical rate.

**Cost.** One small call per target and 20 s, for transfers that last so long.

**Test.** `SlowLinkCopyTest` failed before.

package io.homeward.rpc.quic;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;

/** The counters of all QUIC sessions of a node. */
record QuicMetrics(Counter sentMessages, Counter sentDatagrams, Counter divertedMessages) {
  static QuicMetrics register(MeterRegistry meters) {
    return new QuicMetrics(
        Counter.builder("homeward.quic.sent.messages")
            .description("Requests and responses sent in QUIC datagrams, not counting their copies")
            .register(meters),
        Counter.builder("homeward.quic.sent.datagrams")
            .description("QUIC datagrams sent, with copies, acknowledgements and heartbeats")
            .register(meters),
        Counter.builder("homeward.quic.diverted.messages")
            .description("Messages handed to TCP because QUIC did not confirm them or was full")
            .register(meters));
  }
}

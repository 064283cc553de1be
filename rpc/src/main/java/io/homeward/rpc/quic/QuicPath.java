package io.homeward.rpc.quic;

import io.homeward.rpc.Peer;
import java.net.InetSocketAddress;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The session that this node keeps open to one other node, for as long as a TCP connection to that
 * node renews the path.
 */
final class QuicPath {
  private static final long LEASE_NANOS = Duration.ofSeconds(3).toNanos();

  /** Longer than a handshake on a loaded machine, and than TCP needs to notice a dead node. */
  private static final long FALLBACK_REPORT_DELAY_NANOS = Duration.ofSeconds(10).toNanos();

  /** What a TCP connection last reported. */
  record Lease(Peer peer, InetSocketAddress address, long tcpReadNanos, long renewedNanos) {}

  private volatile Lease lease;
  private volatile @Nullable QuicSession session;
  private volatile boolean isTcpOnly;
  private long lastUsableNanos;

  QuicPath(Lease lease) {
    this.lease = lease;
    lastUsableNanos = lease.renewedNanos();
  }

  Lease getLease() {
    return lease;
  }

  void renew(Lease newLease) {
    lease = newLease;
  }

  boolean isExpired(long nowNanos) {
    return nowNanos - lease.renewedNanos() > LEASE_NANOS;
  }

  @Nullable QuicSession findUsableSession() {
    QuicSession current = session;
    return current != null && current.isUsable() ? current : null;
  }

  /** Returns whether the node has answered over TCP long after it last did over QUIC. */
  boolean isTcpOnly() {
    return isTcpOnly && findUsableSession() == null;
  }

  /** Called once a second on the transport's event loop. */
  void updateState(long nowNanos) {
    if (findUsableSession() != null) {
      lastUsableNanos = nowNanos;
      isTcpOnly = false;
    } else if (lease.tcpReadNanos() - lastUsableNanos > FALLBACK_REPORT_DELAY_NANOS) {
      isTcpOnly = true;
    }
  }

  boolean hasOpenSession() {
    QuicSession current = session;
    return current != null && current.isOpen();
  }

  void replaceSession(@Nullable QuicSession newSession) {
    QuicSession previous = session;
    session = newSession;
    if (previous != null) {
      previous.close();
    }
  }
}

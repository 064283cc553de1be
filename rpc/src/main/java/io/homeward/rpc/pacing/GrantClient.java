package io.homeward.rpc.pacing;

import io.homeward.protocol.rpc.GrantRequest;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.TrafficClass;
import java.time.Duration;

/** Sends reads, or copies, on the grants of a coordinator of release 0.1.0, which has no rates. */
final class GrantClient {
  private static final double GRANT_SECONDS = 0.0015;
  private static final int MIN_GRANT_BYTES = 8 << 10;
  private static final int MAX_PENDING_GRANTS = 8;
  private static final CallOptions GRANT_CALL =
      new CallOptions(TrafficClass.CONTROL, Duration.ofMinutes(1));

  private final int coordinatorId;
  private final RpcClient client;
  private final CoordinatorSelector selector;
  private final PacedTraffic traffic;
  private final GrantRequest.Builder request;
  private long pendingBytes;

  /** {@code template} lacks only the size and the receiver. */
  GrantClient(
      GrantRequest template, PacedTraffic traffic, CoordinatorSelector selector, RpcClient client) {
    this.request = template.toBuilder();
    this.traffic = traffic;
    this.selector = selector;
    this.client = client;
    coordinatorId = selector.selectCoordinator();
    traffic.grant(0, client.getScheduler().getNanoTime());
  }

  long getLinkBytesPerSecond() {
    return request.getKnownBytesPerSecond();
  }

  void requestGrants(int receiverNodeId) {
    request.setTargetNodeId(receiverNodeId);
    long grantBytes = Math.max(MIN_GRANT_BYTES, (long) (getLinkBytesPerSecond() * GRANT_SECONDS));
    long waitingBytes = traffic.getWaitingBytes(client.getScheduler().getNanoTime());
    while (pendingBytes < Math.min(waitingBytes, MAX_PENDING_GRANTS * grantBytes)
        && selector.selectCoordinator() == coordinatorId) {
      requestGrant((int) Math.min(grantBytes, waitingBytes - pendingBytes));
    }
  }

  private void requestGrant(int sizeBytes) {
    pendingBytes += sizeBytes;
    client
        .call(coordinatorId, LinkPacer.GRANT, request.setSizeBytes(sizeBytes).build(), GRANT_CALL)
        .whenComplete(
            (response, failure) -> {
              pendingBytes -= sizeBytes;
              if (failure != null) {
                selector.markFailed(coordinatorId);
              } else if (selector.selectCoordinator() == coordinatorId) {
                request.setKnownBytesPerSecond(response.getBytesPerSecond());
                traffic.grant(sizeBytes, client.getScheduler().getNanoTime());
                requestGrants(request.getTargetNodeId());
              }
            });
  }
}

package io.homeward.rpc.pacing;

import io.homeward.common.Scheduler;
import io.homeward.protocol.rpc.GrantRequest;
import io.homeward.protocol.rpc.ProbeRequest;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.Peer;
import io.homeward.rpc.PeerDirectory;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.TrafficClass;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Obtains one node's grants for one link. Every node of a region ranks the candidates for
 * coordinator alike and uses the first that answers. Two coordinators at once cost only precision.
 */
final class LinkSender {
  private static final double GRANT_SECONDS = 0.0015;
  private static final double OVERDRAFT_SECONDS = 0.004;
  private static final int MIN_GRANT_BYTES = 8 << 10;
  private static final int MAX_GRANT_BYTES = 2 << 20;

  /** Frames up to this size, such as requests for bytes, are not worth pacing. */
  private static final int MAX_UNPACED_BYTES = 2 << 10;

  private static final Duration CHECK_PERIOD = Duration.ofMillis(200);
  private static final CallOptions CHECK_CALL =
      new CallOptions(TrafficClass.CONTROL, Duration.ofMillis(800));
  private static final CallOptions GRANT_CALL =
      new CallOptions(TrafficClass.CONTROL, Duration.ofMinutes(1));

  private static final class Waiter {
    final GrantRequest request;
    final Runnable onGranted;

    Waiter(GrantRequest request, Runnable onGranted) {
      this.request = request;
      this.onGranted = onGranted;
    }
  }

  private final int nodeId;
  private final String region;
  private final String targetRegion;
  private final PeerDirectory peers;
  private final RpcClient client;
  private final Scheduler scheduler;
  private final Set<Waiter> waiters = new LinkedHashSet<>();
  private final Set<Integer> failedNodeIds = new HashSet<>();

  /** Bytes of reads that were sent ahead of their grant. */
  private final AtomicLong overdraftBytes = new AtomicLong();

  private volatile long bytesPerSecond = RateController.INITIAL_BYTES_PER_SECOND;
  private int coordinatorId;
  private boolean isCheckScheduled;

  LinkSender(
      int nodeId, String region, String targetRegion, PeerDirectory peers, RpcClient client) {
    this.nodeId = nodeId;
    this.region = region;
    this.targetRegion = targetRegion;
    this.peers = peers;
    this.client = client;
    this.scheduler = client.getScheduler();
  }

  SendBudget createBudget(int targetNodeId, boolean isRead) {
    return new SendBudget() {
      @Override
      public boolean trySendNow(int sizeBytes) {
        if (sizeBytes <= MAX_UNPACED_BYTES) {
          return true;
        }
        if (!isRead || overdraftBytes.get() + sizeBytes > getOverdraftLimit()) {
          return false;
        }
        overdraftBytes.addAndGet(sizeBytes);
        requestGrant(sizeBytes, () -> overdraftBytes.addAndGet(-sizeBytes));
        return true;
      }

      @Override
      public int getGrantSize() {
        return Math.clamp(
            (long) (bytesPerSecond * GRANT_SECONDS), MIN_GRANT_BYTES, MAX_GRANT_BYTES);
      }

      @Override
      public void requestGrant(int sizeBytes, Runnable onGranted) {
        GrantRequest request =
            GrantRequest.newBuilder()
                .setTargetRegion(targetRegion)
                .setTargetNodeId(targetNodeId)
                .setSizeBytes(sizeBytes)
                .setIsRead(isRead)
                .setKnownBytesPerSecond(bytesPerSecond)
                .build();
        scheduler.dispatch(() -> addWaiter(new Waiter(request, onGranted)));
      }
    };
  }

  private long getOverdraftLimit() {
    return Math.clamp((long) (bytesPerSecond * OVERDRAFT_SECONDS), 32 << 10, MAX_GRANT_BYTES);
  }

  private void addWaiter(Waiter waiter) {
    if (!isCheckScheduled) {
      selectCoordinator();
      scheduleCheck();
    }
    waiters.add(waiter);
    sendRequest(waiter);
  }

  private void sendRequest(Waiter waiter) {
    int askedNodeId = coordinatorId;
    client
        .call(askedNodeId, LinkPacer.GRANT, waiter.request, GRANT_CALL)
        .whenComplete(
            (response, failure) -> {
              if (failure != null && askedNodeId != nodeId) {
                markFailed(askedNodeId);
              } else if (waiters.remove(waiter)) {
                if (failure == null) {
                  bytesPerSecond = response.getBytesPerSecond();
                }
                waiter.onGranted.run();
              }
            });
  }

  private void markFailed(int failedNodeId) {
    failedNodeIds.add(failedNodeId);
    if (failedNodeId == coordinatorId) {
      selectCoordinator();
    }
  }

  private void selectCoordinator() {
    int previousId = coordinatorId;
    // The rank depends on the target, which spreads a region's links over its nodes.
    coordinatorId =
        peers.listPeers(region).stream()
            .map(Peer::nodeId)
            .filter(id -> !failedNodeIds.contains(id))
            .min(Comparator.comparingInt(id -> (id ^ targetRegion.hashCode()) * 0x9E3779B9))
            .orElse(nodeId);
    if (coordinatorId != previousId) {
      List.copyOf(waiters).forEach(this::sendRequest);
    }
  }

  private void scheduleCheck() {
    isCheckScheduled = true;
    scheduler.schedule(CHECK_PERIOD, this::checkCoordinators);
  }

  /** A grant may rightly take long, so a separate call tells a slow link from a dead node. */
  private void checkCoordinators() {
    isCheckScheduled = false;
    failedNodeIds.removeIf(id -> peers.findPeer(id).isEmpty());
    List.copyOf(failedNodeIds).forEach(this::checkNode);
    if (!waiters.isEmpty()) {
      selectCoordinator();
      checkNode(coordinatorId);
      scheduleCheck();
    }
  }

  private void checkNode(int checkedNodeId) {
    if (checkedNodeId == nodeId) {
      return;
    }
    client
        .call(checkedNodeId, LinkPacer.PROBE, ProbeRequest.getDefaultInstance(), CHECK_CALL)
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                failedNodeIds.remove(checkedNodeId);
              } else {
                markFailed(checkedNodeId);
              }
            });
  }
}

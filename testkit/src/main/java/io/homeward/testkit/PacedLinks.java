package io.homeward.testkit;

import io.homeward.common.Scheduler;
import io.homeward.rpc.Peer;
import io.homeward.rpc.PeerDirectory;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.pacing.LinkPacer;
import io.homeward.rpc.pacing.PacedStream;
import io.homeward.rpc.pacing.SendBudget;
import io.homeward.rpc.transport.RpcNodeOptions;
import io.homeward.testkit.SimulatedNetwork.Message;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;

/**
 * Limits the bandwidth between the regions of a {@link SimulatedNetwork}, and sends the paced
 * traffic classes under the production pacer. Each direction of a link is one queue, which drops
 * nothing. It counts messages and payloads, but no packet headers.
 */
public final class PacedLinks implements SimulatedNetwork.Transport, PeerDirectory {
  /** One direction between two regions. */
  public final class Link {
    private long busyUntilNanos = timeline.getNanoTime();
    private long sentBytes;

    public long getSentBytes() {
      return sentBytes;
    }

    /** Returns how long a byte that is sent now waits. */
    public Duration getQueueDelay() {
      return Duration.ofNanos(Math.max(0, busyUntilNanos - timeline.getNanoTime()));
    }

    private void addBytes(long byteCount) {
      sentBytes += byteCount;
      busyUntilNanos =
          Math.max(busyUntilNanos, timeline.getNanoTime())
              + byteCount * 8_000_000_000L / bitsPerSecond;
    }
  }

  private record Direction(String sourceRegion, String targetRegion) {}

  private record ConnectionKey(int targetNodeId, TrafficClass trafficClass) {}

  private record Sender(
      LinkPacer pacer, Scheduler scheduler, Map<ConnectionKey, Connection> connections) {}

  private record WaitingMessage(long endOffset, Runnable onSent) {}

  private final Scheduler timeline;
  private final Map<Integer, String> regionsByNodeId;
  private final long bitsPerSecond;
  private final Map<Direction, Link> links = new HashMap<>();
  private final Map<Integer, Sender> sendersByNodeId = new HashMap<>();

  /** {@code timeline} must not be a scheduler that is stopped or paused. */
  public PacedLinks(Scheduler timeline, Map<Integer, String> regionsByNodeId, long bitsPerSecond) {
    this.timeline = timeline;
    this.regionsByNodeId = new TreeMap<>(regionsByNodeId);
    this.bitsPerSecond = bitsPerSecond;
  }

  public Link getLink(String sourceRegion, String targetRegion) {
    return links.computeIfAbsent(new Direction(sourceRegion, targetRegion), _ -> new Link());
  }

  /** Starts the pacer of a process, in place of that of the node's earlier one. */
  public void startPacer(int nodeId, SimulatedNetwork.Endpoint endpoint) {
    @SuppressWarnings("NullAway") // The pacer reads neither the address nor the certificates.
    var options = new RpcNodeOptions(nodeId, getRegion(nodeId), null, Optional.empty(), null);
    var pacer = new LinkPacer(options, this, endpoint, endpoint, new CompositeMeterRegistry());
    sendersByNodeId.put(nodeId, new Sender(pacer, endpoint.getScheduler(), new HashMap<>()));
  }

  @Override
  public void send(Message message, TrafficClass trafficClass, int payloadBytes, Runnable onSent) {
    String sourceRegion = getRegion(message.sourceNodeId());
    String targetRegion = getRegion(message.targetNodeId());
    if (sourceRegion.equals(targetRegion)) {
      onSent.run();
      return;
    }
    Link link = getLink(sourceRegion, targetRegion);
    int sizeBytes = 1 + message.body().getSerializedSize() + payloadBytes;
    Sender sender = sendersByNodeId.get(message.sourceNodeId());
    if (sender == null || !trafficClass.isPaced()) {
      link.addBytes(sizeBytes);
      timeline.schedule(link.getQueueDelay(), onSent);
      return;
    }
    sender
        .connections()
        .computeIfAbsent(
            new ConnectionKey(message.targetNodeId(), trafficClass),
            key ->
                new Connection(
                    link,
                    sender
                        .pacer()
                        .createBudget(
                            targetRegion,
                            key.targetNodeId(),
                            trafficClass == TrafficClass.READ,
                            sender.scheduler())))
        .addMessage(sizeBytes, onSent);
  }

  @Override
  public Optional<Peer> findPeer(int nodeId) {
    return Optional.of(new Peer(nodeId, getRegion(nodeId), "simulated", 0));
  }

  @Override
  public List<Peer> listPeers(String region) {
    return regionsByNodeId.keySet().stream()
        .filter(nodeId -> getRegion(nodeId).equals(region))
        .flatMap(nodeId -> findPeer(nodeId).stream())
        .toList();
  }

  private String getRegion(int nodeId) {
    return Objects.requireNonNull(regionsByNodeId.get(nodeId));
  }

  private final class Connection implements PacedStream {
    private final Link link;
    private final SendBudget budget;
    private final Queue<WaitingMessage> messages = new ArrayDeque<>();
    private long addedBytes;
    private long sentBytes;

    Connection(Link link, SendBudget budget) {
      this.link = link;
      this.budget = budget;
    }

    void addMessage(int sizeBytes, Runnable onSent) {
      addedBytes += sizeBytes;
      messages.add(new WaitingMessage(addedBytes, onSent));
      if (messages.size() == 1 && budget.trySendNow(sizeBytes)) {
        send(sizeBytes);
      } else {
        budget.offer(this);
      }
    }

    @Override
    public long getSendableBytes() {
      return addedBytes - sentBytes;
    }

    @Override
    public void send(int sizeBytes) {
      link.addBytes(sizeBytes);
      sentBytes += sizeBytes;
      while (!messages.isEmpty() && messages.element().endOffset() <= sentBytes) {
        timeline.schedule(link.getQueueDelay(), messages.remove().onSent());
      }
    }
  }
}

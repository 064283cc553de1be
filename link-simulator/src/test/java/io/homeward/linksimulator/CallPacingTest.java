package io.homeward.linksimulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.rpc.ProbeRequest;
import io.homeward.rpc.Peer;
import io.homeward.rpc.PeerDirectory;
import io.homeward.rpc.pacing.LinkPacer;
import io.homeward.rpc.pacing.PacedStream;
import io.homeward.rpc.pacing.SendBudget;
import io.homeward.rpc.transport.RpcNodeOptions;
import io.homeward.testkit.SimulatedNetwork;
import io.homeward.testkit.SimulatedScheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The pacing of urgent frames from node 1 to node 2, in virtual time. */
class CallPacingTest {
  private static final long LINK_BYTES_PER_SECOND = 1_000_000;

  /** Records the frames that begin, and those that end. */
  private final class Connection implements PacedStream {
    private final SendBudget budget;
    private final int frameBytes;
    private final Deque<Long> queuedNanos = new ArrayDeque<>();
    private long sentBytes;

    Connection(SendBudget budget, int frameBytes) {
      this.budget = budget;
      this.frameBytes = frameBytes;
    }

    void addFrames(int count) {
      for (int index = 0; index < count; index++) {
        queuedNanos.add(scheduler.getNanoTime());
      }
      budget.offer(this);
    }

    @Override
    public long getSendableBytes() {
      return (long) queuedNanos.size() * frameBytes - sentBytes % frameBytes;
    }

    @Override
    public long getNextFrameBytes() {
      return Math.min(getSendableBytes(), frameBytes - sentBytes % frameBytes);
    }

    @Override
    public long getUrgentWaitNanos(long nowNanos) {
      return budget.isForCalls() && !queuedNanos.isEmpty()
          ? Math.max(1, nowNanos - queuedNanos.element())
          : 0;
    }

    @Override
    public void send(int sizeBytes) {
      for (int count = 0; count < sizeBytes; count++) {
        if (sentBytes % frameBytes == 0) {
          begunFrames.add(queuedNanos.element());
        }
        if (++sentBytes % frameBytes == 0) {
          queuedNanos.remove();
        }
      }
    }
  }

  private final SimulatedScheduler scheduler = new SimulatedScheduler();
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler, new Random(1));

  /** When each frame that has begun was queued. */
  private final List<Long> begunFrames = new ArrayList<>();

  @Test
  void givesCallsThreeQuartersOfAContendedLink() {
    LinkPacer pacer = startPacer(1, OptionalLong.of(8 * LINK_BYTES_PER_SECOND));
    var calls = new Connection(pacer.createCallBudget("sin", 2, scheduler, () -> true), 10_000);
    var reads = new Connection(pacer.createBudget("sin", 2, /* isRead= */ true, scheduler), 10_000);

    calls.addFrames(10_000);
    reads.addFrames(10_000);
    scheduler.runFor(Duration.ofSeconds(10));

    assertThat(calls.sentBytes / 10.0 / LINK_BYTES_PER_SECOND).isBetween(0.7, 0.8);
    assertThat(reads.sentBytes / 10.0 / LINK_BYTES_PER_SECOND).isBetween(0.2, 0.3);
  }

  @Test
  void delaysNoCallBesideABacklogOfReads() {
    LinkPacer pacer = startPacer(1, OptionalLong.of(8 * LINK_BYTES_PER_SECOND));
    SendBudget calls = pacer.createCallBudget("sin", 2, scheduler, () -> true);
    new Connection(pacer.createBudget("sin", 2, /* isRead= */ true, scheduler), 10_000)
        .addFrames(10_000);

    for (int count = 0; count < 500; count++) {
      scheduler.runFor(Duration.ofMillis(20));
      assertThat(calls.trySendNow(10_000)).isTrue();
    }
  }

  /** A frame that has begun cannot be dropped. */
  @Test
  void beginsWaitingFramesOnlyInTheirOrder() {
    LinkPacer pacer = startPacer(1, OptionalLong.of(8 * LINK_BYTES_PER_SECOND));
    var first = new Connection(pacer.createCallBudget("sin", 2, scheduler, () -> true), 1_000_003);
    var second = new Connection(pacer.createCallBudget("sin", 2, scheduler, () -> true), 1_000_003);

    for (Connection connection : List.of(first, second, first, second)) {
      connection.addFrames(1);
      scheduler.runFor(Duration.ofMillis(250));
    }
    scheduler.runFor(Duration.ofSeconds(10));

    assertThat(begunFrames).hasSize(4).isSorted();
  }

  @Test
  void probesAnIdleLinkThatCallsMayFill() {
    var probeTimes = new ArrayList<Long>();
    network.setExtraDelay(
        message -> {
          if (message.body() instanceof ProbeRequest) {
            probeTimes.add(scheduler.getNanoTime());
          }
          return Duration.ZERO;
        });
    startPacer(2, OptionalLong.empty());

    var _ = startPacer(1, OptionalLong.empty()).createCallBudget("sin", 2, scheduler, () -> true);
    scheduler.runFor(Duration.ofMinutes(5));

    assertThat(probeTimes).hasSizeBetween(290, 300);
  }

  private LinkPacer startPacer(int nodeId, OptionalLong fixedBitsPerSecond) {
    PeerDirectory peers = id -> Optional.of(new Peer(id, id == 1 ? "usw" : "sin", "simulated", 0));
    SimulatedNetwork.Endpoint endpoint = network.addNode(nodeId, scheduler);
    String region = peers.findPeer(nodeId).orElseThrow().region();
    var options =
        new RpcNodeOptions(nodeId, region, null, Optional.empty(), null, fixedBitsPerSecond);
    return new LinkPacer(options, peers, endpoint, endpoint, new SimpleMeterRegistry());
  }
}

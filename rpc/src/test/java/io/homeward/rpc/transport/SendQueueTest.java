package io.homeward.rpc.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.pacing.PacedStream;
import io.homeward.rpc.pacing.SendBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Drives a {@link FrameWriter} whose frames must wait. */
class SendQueueTest {
  private static final int BUDGET_BYTES = 4 << 20;
  private static final int LARGE_BYTES = 100_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(4);

  /** Lets only small frames pass, and leaves the turns to the test. */
  private static final class ManualPacer implements SendBudget {
    @Override
    public boolean trySendNow(int sizeBytes) {
      return sizeBytes <= SendQueue.MAX_SMALL_FRAME_BYTES;
    }

    @Override
    public void offer(PacedStream stream) {}

    @Override
    public void recordRetransmission(long sizeBytes) {}
  }

  private final class Connection {
    final EmbeddedChannel channel = new EmbeddedChannel();
    final List<Long> refusedCallIds = new ArrayList<>();
    final List<Long> expiredCallIds = new ArrayList<>();
    final FrameWriter writer;

    Connection(String region, TrafficClass trafficClass) {
      channel.freezeTime();
      writer =
          new FrameWriter(
              channel,
              trafficClass.isPaced() ? new ManualPacer() : null,
              budget.getAccount(region, 0, trafficClass),
              () -> new TcpMonitor.State(0, /* isStalled= */ false),
              () -> nowNanos);
      writer.setDropListener(
          (_, callId, hasTimedOut) -> (hasTimedOut ? expiredCallIds : refusedCallIds).add(callId));
      connections.add(this);
    }

    void writeFrame(long callId, int payloadBytes, Duration timeout) {
      ByteBuf payload = Unpooled.buffer(payloadBytes).writeZero(payloadBytes);
      payloads.add(payload);
      writer.write(
          Frame.Type.RESPONSE,
          0,
          callId,
          new Envelope<>(Empty.getDefaultInstance(), payload),
          nowNanos + timeout.toNanos());
    }

    /** Gives the channel unsent bytes of another frame, or takes them away. */
    void setSocketFull(boolean isFull) {
      if (isFull) {
        writeFrame(0, 2 << 20, TIMEOUT);
      } else {
        channel.flush();
        writer.requestTurns();
      }
    }

    List<Long> readSentCallIds() {
      channel.runPendingTasks();
      ByteBuf bytes = Unpooled.buffer();
      for (ByteBuf sent = channel.readOutbound(); sent != null; sent = channel.readOutbound()) {
        bytes.writeBytes(sent);
        sent.release();
      }
      List<Long> callIds = new ArrayList<>();
      while (bytes.isReadable()) {
        callIds.add(Frame.read(bytes).callId());
      }
      return callIds;
    }
  }

  private final SendQueueBudget budget = new SendQueueBudget(BUDGET_BYTES);
  private final List<Connection> connections = new ArrayList<>();
  private final List<ByteBuf> payloads = new ArrayList<>();
  private long nowNanos;

  @AfterEach
  void checkThatAllBytesAreReleased() {
    connections.forEach(connection -> connection.channel.finishAndReleaseAll());
    assertThat(budget.getFreeBytes()).isEqualTo(BUDGET_BYTES);
    assertThat(payloads).allMatch(payload -> payload.refCnt() == 0);
  }

  @Test
  void dropsPacedFramesAfterHalfOfTheirTimeoutUnlessTheyHaveBegun() {
    var connection = new Connection("usw", TrafficClass.READ);
    connection.writeFrame(1, LARGE_BYTES, TIMEOUT);
    connection.writeFrame(2, LARGE_BYTES, TIMEOUT);
    connection.writeFrame(3, LARGE_BYTES, Duration.ofMinutes(1));
    connection.writer.send(10);

    advanceTime(Duration.ofMillis(1900));
    assertThat(connection.refusedCallIds).isEmpty();
    advanceTime(Duration.ofMillis(200));
    assertThat(connection.refusedCallIds).containsExactly(2L);

    connection.writer.send((int) connection.writer.getSendableBytes());
    assertThat(connection.readSentCallIds()).containsExactly(1L, 3L);
  }

  @Test
  void dropsExpiredFramesBehindAFullSocketAndKeepsTheOrderOfTheOthers() {
    var connection = new Connection("usw", TrafficClass.CONTROL);
    connection.setSocketFull(true);
    connection.writeFrame(1, LARGE_BYTES, Duration.ofMinutes(1));
    connection.writeFrame(2, LARGE_BYTES, TIMEOUT);
    connection.writeFrame(3, 10, Duration.ofMinutes(1));

    nowNanos += TIMEOUT.toNanos();
    connection.setSocketFull(false);

    assertThat(connection.readSentCallIds()).containsExactly(0L, 1L, 3L);
    assertThat(connection.expiredCallIds).containsExactly(2L);
  }

  @Test
  void sendsSmallPacedFramesAheadOfLargeOnesThatHaveNotBegun() {
    var connection = new Connection("usw", TrafficClass.READ);
    connection.writeFrame(1, LARGE_BYTES, TIMEOUT);
    connection.writeFrame(2, LARGE_BYTES, TIMEOUT);
    connection.writeFrame(3, 10, TIMEOUT);
    connection.writer.send(10);
    connection.writeFrame(4, 10, TIMEOUT);

    connection.writer.send((int) connection.writer.getSendableBytes());

    assertThat(connection.readSentCallIds()).containsExactly(3L, 1L, 4L, 2L);
  }

  @Test
  void limitsAllConnectionsTogetherAndLeavesRoomForAnotherRegion() {
    for (int index = 0; index < 20; index++) {
      var connection = new Connection("usw", TrafficClass.READ);
      for (int callId = 1; callId <= 10; callId++) {
        connection.writeFrame(callId, LARGE_BYTES, TIMEOUT);
      }
    }
    var other = new Connection("fra", TrafficClass.READ);
    other.writeFrame(1, LARGE_BYTES, TIMEOUT);
    advanceTime(Duration.ofMillis(100));

    long heldBytes = connections.stream().mapToLong(each -> each.writer.getHeldBytes()).sum();
    assertThat(heldBytes).isBetween(BUDGET_BYTES / 2L, (long) BUDGET_BYTES);
    assertThat(connections.get(19).refusedCallIds).hasSize(10);
    assertThat(other.refusedCallIds).isEmpty();
  }

  @Test
  void closesAPacedConnectionWhoseSocketTakesNothing() {
    var connection = new Connection("usw", TrafficClass.BULK);
    connection.writeFrame(1, LARGE_BYTES, Duration.ofHours(1));

    advanceTime(Duration.ofMinutes(1));
    assertThat(connection.channel.isOpen()).isTrue();
    connection.channel.unsafe().outboundBuffer().setUserDefinedWritability(1, false);
    advanceTime(Duration.ofMinutes(1));

    assertThat(connection.channel.isOpen()).isFalse();
  }

  private void advanceTime(Duration duration) {
    for (long millis = 0; millis < duration.toMillis(); millis += 100) {
      nowNanos += 100_000_000;
      for (Connection connection : connections) {
        connection.channel.advanceTimeBy(100, TimeUnit.MILLISECONDS);
        connection.channel.runPendingTasks();
        connection.channel.runPendingTasks();
      }
    }
  }
}

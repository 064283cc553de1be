package io.homeward.linksimulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.linksimulator.LinkTable.Direction;
import io.homeward.testkit.SimulatedScheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinkQueueTest {
  private static final long MILLISECOND = 1_000_000;
  private static final int BYTES_PER_MILLISECOND = 1000;
  private static final Direction LINK =
      new Direction(
          "usw", "sin", 50 * MILLISECOND, BYTES_PER_MILLISECOND * 8000, false, false, null);

  private record Delivery(int sequence, long delayMillis) {}

  private final SimulatedScheduler scheduler = new SimulatedScheduler();
  private final LinkQueue queue = new LinkQueue(scheduler, new SplittableRandom(1), LINK);
  private final List<Delivery> deliveries = new ArrayList<>();

  @Test
  void queuesDatagramsBehindTcp() {
    Flow.start(
        scheduler,
        new EmbeddedChannel(),
        new EmbeddedChannel(),
        queue,
        queue,
        1,
        createBytes(30_000));
    sendDatagrams(1);

    assertThat(deliveries).containsExactly(new Delivery(0, 80));
  }

  @ParameterizedTest
  @CsvSource({"0,1.0,1.2", "20,15,27"})
  void losesTheSetFraction(long burstMillis, double minRunLength, double maxRunLength) {
    configure(new LinkConditions(0.05, burstMillis * MILLISECOND, false, false));
    sendDatagrams(200_000);

    int lostCount = 200_000 - deliveries.size();
    long runCount =
        IntStream.range(1, deliveries.size())
            .filter(i -> deliveries.get(i).sequence() > deliveries.get(i - 1).sequence() + 1)
            .count();
    assertThat(lostCount).isBetween(8500, 11_500);
    assertThat((double) lostCount / runCount).isBetween(minRunLength, maxRunLength);
  }

  @Test
  void stallsAConnectionForALostPacketAndKeepsItsOrder() {
    configure(new LinkConditions(0.01, 0, false, false));
    var source = new EmbeddedChannel();
    var target = new EmbeddedChannel();
    Flow.start(scheduler, source, target, queue, queue, 1, Unpooled.EMPTY_BUFFER);
    for (int millis = 0; millis < 3000; millis++) {
      if (millis < 2000) {
        source.writeInbound(Unpooled.copyInt(millis));
      }
      scheduler.runFor(Duration.ofMillis(1));
      while (target.readOutbound() instanceof ByteBuf bytes) {
        int sequence = bytes.readInt();
        deliveries.add(new Delivery(sequence, millis - sequence));
      }
    }

    assertThat(deliveries).hasSize(2000).map(Delivery::sequence).isSorted();
    assertThat(deliveries).map(Delivery::delayMillis).contains(50L, 150L);
  }

  @Test
  void dropsDatagramsThatAreBlockedOrMeetAPartition() {
    configure(new LinkConditions(0, 0, false, true));
    sendDatagrams(10);
    queue.configure(LINK);
    sendDatagram(1, 0);
    queue.configure(LINK.withPartitioned(true));
    sendDatagrams(10);
    queue.configure(LINK);
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(deliveries).isEmpty();
  }

  @Test
  void givesEachBusyMachineItsOwnQueueAndAFairShare() {
    configure(new LinkConditions(0, 0, true, false));
    for (int millis = 0; millis < 2000; millis++) {
      queue.sendDatagram(
          1, createBytes(BYTES_PER_MILLISECOND * 9 / 10), scheduler, ByteBuf::release);
      queue.sendDatagram(
          2, createBytes(BYTES_PER_MILLISECOND * 2 / 10), scheduler, ByteBuf::release);
      scheduler.runFor(Duration.ofMillis(1));
    }
    sendDatagram(2, 2);
    scheduler.runFor(Duration.ofMillis(1));
    sendDatagram(1, 1);
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(deliveries).map(Delivery::sequence).containsExactly(2, 1);
    assertThat(deliveries.getFirst().delayMillis()).isEqualTo(50);
    assertThat(deliveries.getLast().delayMillis()).isBetween(145L, 152L);
  }

  private void configure(LinkConditions conditions) {
    queue.configure(LINK.withConditions(conditions));
  }

  private void sendDatagrams(int count) {
    for (int sequence = 0; sequence < count; sequence++) {
      sendDatagram(2, sequence);
      scheduler.runFor(Duration.ofMillis(1));
    }
    scheduler.runFor(Duration.ofSeconds(1));
  }

  private void sendDatagram(int machineId, int sequence) {
    long sentNanos = scheduler.getNanoTime();
    queue.sendDatagram(
        machineId,
        createBytes(10),
        scheduler,
        _ ->
            deliveries.add(
                new Delivery(sequence, (scheduler.getNanoTime() - sentNanos) / MILLISECOND)));
  }

  private static ByteBuf createBytes(int sizeBytes) {
    return Unpooled.wrappedBuffer(new byte[sizeBytes]);
  }
}

package io.homeward.rpc.quic;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two ends and a link with a round trip of 180 ms, in virtual time with steps of 1 ms. */
class BatchExchangeTest {
  private static final long NANOS_PER_MILLI = 1_000_000;
  private static final int DELAY_MILLIS = 90;
  private static final int FRAME_SIZE = 300;

  private final End sender = new End();
  private final End receiver = new End();
  private final List<Long> sentMillis = new ArrayList<>();
  private final List<Long> divertedIds = new ArrayList<>();
  private long nowMillis;

  @ParameterizedTest
  @ValueSource(doubles = {0.02, 0.3, 1.5, 6})
  void independentLossDelaysAlmostNoMessageByMoreThanTheCopyDelay(double messagesPerMilli) {
    var random = new Random(1);
    sender.isLost = () -> random.nextDouble() < 0.01;
    receiver.isLost = sender.isLost;

    while (sentMillis.size() < 50_000) {
      sendMessages((int) (messagesPerMilli + random.nextDouble()));
      advance(1);
    }
    advance(1000);

    assertThat(countDeliveredWithin(DELAY_MILLIS)).isLessThan(49_800);
    assertThat(countDeliveredWithin(DELAY_MILLIS + 8)).isGreaterThan(49_975);
    assertEachMessageArrivedOrWasDiverted();
    assertThat(receiver.duplicateCount).isZero();
    assertThat(divertedIds).hasSizeLessThan(500);
    assertThat(sender.hasBroken).isFalse();
  }

  @Test
  void burstShorterThanTheCopyDelayLosesNoMessage() {
    sender.isLost = () -> nowMillis % 100 < 4;

    for (int step = 0; step < 5000; step++) {
      sendMessages(1);
      advance(1);
    }
    advance(1000);

    assertThat(countDeliveredWithin(DELAY_MILLIS + 8)).isEqualTo(5000);
    assertThat(divertedIds).isEmpty();
    assertThat(sender.datagramCount).as("copies share datagrams").isLessThan(5010);
  }

  @Test
  void copiesShareDatagramsOnALossFreeLinkAndAreSentSoonerAfterALoss() {
    sender.exchange.observePacketCounts(BatchExchange.LOSS_FREE_PACKET_COUNT, 0);
    sender.isLost = () -> nowMillis == 1000 || nowMillis == 3000;
    for (int step = 0; step < 100; step++) {
      sendMessages(1);
      advance(20);
    }
    advance(1000);
    assertThat(sender.datagramCount).isEqualTo(101);
    assertThat(countDeliveredWithin(DELAY_MILLIS + 8)).isEqualTo(99);
    assertThat(countDeliveredWithin(DELAY_MILLIS + 25)).isEqualTo(100);

    sender.exchange.observePacketCounts(2L * BatchExchange.LOSS_FREE_PACKET_COUNT, 1);
    sendMessages(1);
    advance(1000);
    assertThat(countDeliveredWithin(DELAY_MILLIS + 8)).isEqualTo(100);
    assertThat(divertedIds).isEmpty();
  }

  @Test
  void sendsEachMessageTwiceAndThenDivertsItOnceWhenTheLinkDropsEverything() {
    sender.isLost = () -> true;

    sendMessages(3);
    advance(200);
    assertThat(divertedIds).isEmpty();
    advance(100);
    assertThat(divertedIds).containsExactly(0L, 1L, 2L);
    assertThat(sender.hasBroken).isFalse();
    advance(1000);

    assertThat(sender.hasBroken).isTrue();
    sender.exchange.abandonAllBatches();
    assertThat(divertedIds).containsExactly(0L, 1L, 2L);
    assertThat(sender.byteCount).isBetween(6 * FRAME_SIZE, 8 * FRAME_SIZE);
  }

  @Test
  void divertsNothingToAReceiverWithAGrowingQueue() {
    for (int step = 0; step < 1000; step++) {
      sender.queueMillis = step / 4;
      sendMessages(1);
      advance(1);
    }
    advance(1000);

    assertThat(receiver.arrivalMillisById).hasSize(1000);
    assertThat(divertedIds).isEmpty();
  }

  @Test
  void oneLostAcknowledgementDoesNotBreakAnIdleExchange() {
    receiver.isLost = () -> nowMillis < 200;

    sendMessages(1);
    advance(5000);

    assertThat(sender.hasBroken).isFalse();
    assertThat(sender.exchange.isConfirmed()).isTrue();
    assertThat(sender.exchange.getFlushDelayNanos(getNanos())).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void divertsMessagesBeyondTheLimitOfBytesInFlight() {
    sendMessages(10_000);
    advance(1000);

    assertThat(sender.byteCount).isLessThan(BatchExchange.MAX_UNACKNOWLEDGED_BYTES * 21 / 10);
    assertThat(receiver.arrivalMillisById.size() + divertedIds.size()).isEqualTo(10_000);
    assertEachMessageArrivedOrWasDiverted();

    int divertedCount = divertedIds.size();
    sendMessages(3000);
    advance(1000);
    assertThat(divertedIds).hasSize(divertedCount);
  }

  @Test
  void divertsAMessageForAnUnknownConnection() {
    receiver.isConnectionKnown = false;

    sendMessages(1);
    advance(5000);

    assertThat(divertedIds).containsExactly(0L);
    assertThat(sender.hasBroken).isFalse();
  }

  private void sendMessages(int count) {
    for (int index = 0; index < count; index++) {
      long id = sentMillis.size();
      sentMillis.add(nowMillis);
      sender.exchange.addMessage(
          new Message(id, new byte[FRAME_SIZE], () -> divertedIds.add(id)), getNanos());
    }
    if (count > 0) {
      sender.exchange.flush(getNanos());
    }
  }

  private void advance(int millis) {
    for (int step = 0; step < millis; step++) {
      sender.flushIfDue();
      receiver.flushIfDue();
      nowMillis++;
      sender.deliverTo(receiver);
      receiver.deliverTo(sender);
    }
  }

  private long countDeliveredWithin(int millis) {
    return receiver.arrivalMillisById.entrySet().stream()
        .filter(entry -> entry.getValue() - sentMillis.get(entry.getKey().intValue()) <= millis)
        .count();
  }

  private void assertEachMessageArrivedOrWasDiverted() {
    Map<Long, Long> accounted = new HashMap<>(receiver.arrivalMillisById);
    divertedIds.forEach(id -> accounted.put(id, 0L));
    assertThat(accounted.size()).isEqualTo(sentMillis.size());
    assertThat(divertedIds).doesNotHaveDuplicates();
  }

  private long getNanos() {
    return nowMillis * NANOS_PER_MILLI;
  }

  private record Datagram(long arrivalMillis, ByteBuf content) {}

  private final class End implements BatchExchange.Endpoint {
    final BatchExchange exchange =
        new BatchExchange(
            this,
            UnpooledByteBufAllocator.DEFAULT,
            QuicMetrics.register(new SimpleMeterRegistry()));
    final ArrayDeque<Datagram> inFlight = new ArrayDeque<>();
    final Map<Long, Long> arrivalMillisById = new HashMap<>();
    BooleanSupplier isLost = () -> false;
    boolean isConnectionKnown = true;
    boolean hasBroken;
    int queueMillis;
    int duplicateCount;
    int datagramCount;
    int byteCount;

    End() {
      exchange.setRoundTripNanos(2 * DELAY_MILLIS * NANOS_PER_MILLI);
    }

    void flushIfDue() {
      hasBroken |= exchange.isBroken(getNanos());
      if (exchange.getFlushDelayNanos(getNanos()) <= 0) {
        exchange.flush(getNanos());
      }
    }

    void deliverTo(End other) {
      while (!inFlight.isEmpty() && inFlight.element().arrivalMillis() <= nowMillis) {
        other.exchange.receiveDatagram(inFlight.remove().content(), getNanos());
      }
    }

    @Override
    public void sendDatagram(ByteBuf datagram) {
      assertThat(datagram.readableBytes()).isLessThanOrEqualTo(BatchExchange.MAX_DATAGRAM_SIZE);
      datagramCount++;
      byteCount += datagram.readableBytes();
      if (!isLost.getAsBoolean()) {
        ByteBuf copy = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(datagram));
        inFlight.add(new Datagram(nowMillis + DELAY_MILLIS + queueMillis, copy));
      }
      datagram.release();
    }

    @Override
    public boolean deliverFrame(long connectionId, ByteBuf frame) {
      assertThat(frame.readableBytes()).isEqualTo(FRAME_SIZE);
      if (isConnectionKnown && arrivalMillisById.putIfAbsent(connectionId, nowMillis) != null) {
        duplicateCount++;
      }
      return isConnectionKnown;
    }
  }
}

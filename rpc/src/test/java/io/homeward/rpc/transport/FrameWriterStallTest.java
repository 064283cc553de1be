package io.homeward.rpc.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.pacing.PacedStream;
import io.homeward.rpc.pacing.SendBudget;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FrameWriterStallTest {
  private static final class CountingBudget implements SendBudget {
    int offerCount;
    long resentBytes;

    @Override
    public boolean trySendNow(int sizeBytes) {
      return false;
    }

    @Override
    public void offer(PacedStream stream) {
      offerCount++;
    }

    @Override
    public void recordRetransmission(long sizeBytes) {
      resentBytes += sizeBytes;
    }
  }

  private TcpMonitor.State tcpState = new TcpMonitor.State(700, /* isStalled= */ true);

  @Test
  void takesNoTurnsUntilTheCongestionWindowReopens() {
    var channel = new EmbeddedChannel();
    channel.freezeTime();
    var budget = new CountingBudget();
    var writer =
        new FrameWriter(
            channel,
            budget,
            new SendQueueBudget().getAccount("sin", 0, TrafficClass.READ),
            () -> tcpState,
            System::nanoTime);
    writer.write(
        Frame.Type.RESPONSE,
        1,
        1,
        new Envelope<>(Empty.getDefaultInstance(), Unpooled.wrappedBuffer(new byte[100_000])));

    writer.send(10_000);
    assertThat(writer.getSendableBytes()).isZero();
    assertThat(budget.resentBytes).isEqualTo(700);

    tcpState = new TcpMonitor.State(0, /* isStalled= */ false);
    channel.advanceTimeBy(1, TimeUnit.SECONDS);
    channel.runScheduledPendingTasks();
    assertThat(writer.getSendableBytes()).isGreaterThan(90_000);
    assertThat(budget.offerCount).isEqualTo(2);
    channel.finishAndReleaseAll();
  }
}

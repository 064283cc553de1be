package io.homeward.rpc.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** It is in this module because the scheduler's module depends on that of the pacer. */
class PacedTrafficTest {
  private static final int BYTES_PER_SECOND = 1_000_000;

  private final class QueuedFrame implements PacedStream {
    final long queuedNanos = timeline.getNanoTime();
    final boolean isUrgent;
    long remainingBytes = BYTES_PER_SECOND;
    boolean isSocketFull;

    QueuedFrame(boolean isUrgent) {
      this.isUrgent = isUrgent;
    }

    @Override
    public long getSendableBytes() {
      return isSocketFull ? 0 : remainingBytes;
    }

    @Override
    public long getUrgentWaitNanos(long nowNanos) {
      return isUrgent ? Math.max(1, nowNanos - queuedNanos) : 0;
    }

    @Override
    public void send(int sizeBytes) {
      remainingBytes -= sizeBytes;
    }
  }

  private final SimulatedScheduler timeline = new SimulatedScheduler();
  private final List<SimulatedScheduler> threads =
      List.of(timeline.createProcess(Duration.ZERO), timeline.createProcess(Duration.ZERO));
  private final PacedTraffic traffic = new PacedTraffic(timeline.getNanoTime(), () -> {});
  private final List<QueuedFrame> frames = new ArrayList<>();

  @Test
  void finishesUrgentFramesOfAllThreadsInTurn() {
    addUrgentFrames(20);

    timeline.runFor(Duration.ofMillis(4500));

    assertThat(frames.subList(0, 4)).allMatch(frame -> frame.remainingBytes == 0);
  }

  @Test
  void passesOverAnUrgentFrameWhoseSocketOrThreadHasStalled() {
    addUrgentFrames(4);
    timeline.runFor(Duration.ofMillis(400));

    threads.getFirst().pause(Duration.ofMinutes(1));
    frames.get(1).isSocketFull = true;
    timeline.runFor(Duration.ofMillis(1200));

    assertThat(frames.get(3).remainingBytes).isZero();
  }

  @Test
  void keepsTheTurnsOfOtherFrames() {
    addUrgentFrames(20);
    var download = new QueuedFrame(/* isUrgent= */ false);
    traffic.offer(download, threads.getFirst());

    timeline.runFor(Duration.ofSeconds(3));

    assertThat(download.remainingBytes).isZero();
  }

  private void addUrgentFrames(int frameCount) {
    traffic.setRate(BYTES_PER_SECOND, timeline.getNanoTime());
    for (int index = 0; index < frameCount; index++) {
      frames.add(new QueuedFrame(/* isUrgent= */ true));
      traffic.offer(frames.getLast(), threads.get(index % threads.size()));
      timeline.runFor(Duration.ofMillis(1));
    }
  }
}

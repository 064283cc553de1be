package io.homeward.gateway.admission;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The small uploads of all event loops of one gateway node. They gather on few loops, but reads on
 * the others compete with them for cores and for the index. Any thread may call it.
 */
public final class SharedWriteLoad {
  private static final long MAX_REPORT_AGE_NANOS = Duration.ofSeconds(5).toNanos();

  /** The mean delay of fewer uploads is mostly chance. */
  private static final int MIN_POLLED_UPLOAD_COUNT = 10;

  private final List<Member> members = new CopyOnWriteArrayList<>();
  private double uploadCount;
  private double totalDelaySeconds;

  /**
   * Returns the mean wait for admission and nearby nodes since the last call, given enough uploads.
   */
  public synchronized OptionalLong pollNearbyDelayNanos() {
    OptionalLong meanNanos =
        uploadCount < MIN_POLLED_UPLOAD_COUNT
            ? OptionalLong.empty()
            : OptionalLong.of((long) (1e9 * totalDelaySeconds / uploadCount));
    uploadCount = 0;
    totalDelaySeconds = 0;
    return meanNanos;
  }

  synchronized void recordNearbyDelay(double count, double delaySeconds) {
    uploadCount += count;
    totalDelaySeconds += count * delaySeconds;
  }

  Member addMember() {
    var member = new Member();
    members.add(member);
    return member;
  }

  /** One event loop. */
  final class Member {
    private volatile WriteLoad load = WriteLoad.NONE;
    private volatile long reportedNanos;

    /** Publishes this loop's load, and returns that of all loops. */
    WriteLoad exchangeLoad(WriteLoad loopLoad, long nowNanos) {
      load = loopLoad;
      reportedNanos = nowNanos;
      return members.stream()
          .filter(member -> nowNanos - member.reportedNanos < MAX_REPORT_AGE_NANOS)
          .map(member -> member.load)
          .reduce(WriteLoad.NONE, WriteLoad::add);
    }
  }
}

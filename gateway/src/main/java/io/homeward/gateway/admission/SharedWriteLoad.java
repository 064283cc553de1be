package io.homeward.gateway.admission;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The small uploads of all event loops of one gateway node. They gather on few loops, but reads on
 * the others compete with them for cores and for the index. Any thread may call it.
 */
public final class SharedWriteLoad {
  private static final long MAX_REPORT_AGE_NANOS = Duration.ofSeconds(5).toNanos();

  private final List<Member> members = new CopyOnWriteArrayList<>();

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

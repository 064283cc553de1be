package io.homeward.consensus;

import io.homeward.protocol.consensus.LogPosition;
import java.util.Comparator;

/** Compares the positions of log entries. */
public final class LogPositions {
  /** A log holds a committed entry if its last position is not before that entry's. */
  public static final Comparator<LogPosition> ORDER =
      Comparator.comparingLong(LogPosition::getTerm).thenComparingLong(LogPosition::getIndex);

  private LogPositions() {}

  public static LogPosition getLater(LogPosition first, LogPosition second) {
    return ORDER.compare(first, second) >= 0 ? first : second;
  }

  public static LogPosition create(long term, long index) {
    return LogPosition.newBuilder().setTerm(term).setIndex(index).build();
  }
}

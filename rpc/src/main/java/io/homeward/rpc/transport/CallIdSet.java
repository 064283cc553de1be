package io.homeward.rpc.transport;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.netty.handler.codec.CorruptedFrameException;

/**
 * The calls that one connection has received, by either transport. Their ids are consecutive, so
 * only requests in flight leave gaps. Any thread may call.
 */
final class CallIdSet {
  private static final int MAX_RANGE_COUNT = 1 << 18;

  private final RangeSet<Long> ranges = TreeRangeSet.create();

  /** Returns false if {@code callId} was added before. */
  synchronized boolean add(long callId) {
    if (ranges.contains(callId)) {
      return false;
    }
    if (ranges.asRanges().size() >= MAX_RANGE_COUNT) {
      throw new CorruptedFrameException("The call ids have over " + MAX_RANGE_COUNT + " gaps");
    }
    ranges.add(Range.closedOpen(callId, callId + 1));
    return true;
  }
}

package io.homeward.consensus.jraft;

import com.alipay.sofa.jraft.entity.LogId;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The term of every entry of one log, in memory. Any thread may call it. */
final class EntryTerms {
  private final NavigableMap<Long, Long> termsByFirstIndex = new TreeMap<>();

  /** Replaces the entries from {@code id} on. Later ones have its term until the next call. */
  synchronized void recordEntry(LogId id) {
    termsByFirstIndex.tailMap(id.getIndex()).clear();
    if (getTerm(id.getIndex()) != id.getTerm()) {
      termsByFirstIndex.put(id.getIndex(), id.getTerm());
    }
  }

  /** Returns zero for an index before the first entry. */
  synchronized long getTerm(long index) {
    Map.Entry<Long, Long> start = termsByFirstIndex.floorEntry(index);
    return start == null ? 0 : start.getValue();
  }

  synchronized void truncatePrefix(long firstIndexKept) {
    Long startIndex = termsByFirstIndex.floorKey(firstIndexKept);
    if (startIndex != null) {
      termsByFirstIndex.headMap(startIndex).clear();
    }
  }
}

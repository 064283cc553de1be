package io.homeward.rpc;

import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Keeps the histories of a cluster apart. Each founding starts a history, whose index issues the
 * same ids as that of any other. So a call is served only if both nodes have the same history,
 * unless its method is one with which a node finds its history. Any thread may call.
 *
 * @param historyId supplies this node's history, which changes only once, from {@link #NO_HISTORY}
 * @param openMethodIds the methods that are served whatever the caller's history
 */
public record HistoryGuard(LongSupplier historyId, Set<Integer> openMethodIds) {
  /** The history of a node that has been empty since its data directory was created. */
  public static final long NO_HISTORY = -1;

  /** The history of a cluster that release 0.1.0 founded, whose nodes send no history id. */
  public static final long LEGACY_HISTORY = 0;

  public static final HistoryGuard LEGACY = new HistoryGuard(() -> LEGACY_HISTORY, Set.of());

  public static String formatHistory(long historyId) {
    return historyId == NO_HISTORY ? "none" : Long.toHexString(historyId);
  }

  public long getHistoryId() {
    return historyId.getAsLong();
  }

  public boolean isForeign(long callerHistoryId) {
    long ownHistoryId = getHistoryId();
    return callerHistoryId != ownHistoryId
        && callerHistoryId != NO_HISTORY
        && ownHistoryId != NO_HISTORY;
  }

  public boolean isServed(long callerHistoryId, int methodId) {
    return (callerHistoryId == getHistoryId() && callerHistoryId != NO_HISTORY)
        || openMethodIds.contains(methodId);
  }

  public String describeMismatch(long callerHistoryId) {
    return "the caller has history=%s, and the receiver has history=%s"
        .formatted(formatHistory(callerHistoryId), formatHistory(getHistoryId()));
  }
}

package io.homeward.cluster.map;

import io.homeward.cluster.ClusterException;
import io.homeward.cluster.ClusterException.Reason;
import java.util.List;
import java.util.function.Predicate;

/** Lookups and argument checks for functions that change the map. */
public final class MapEntries {
  private MapEntries() {}

  /** Returns the index of the first match, or refuses the change with {@code NOT_FOUND}. */
  public static <T> int getIndex(List<T> entries, Predicate<T> isMatch, String description) {
    for (int index = 0; index < entries.size(); index++) {
      if (isMatch.test(entries.get(index))) {
        return index;
      }
    }
    throw new ClusterException(Reason.NOT_FOUND, description + " does not exist");
  }

  /** Refuses the change with {@code reason} unless {@code condition} holds. */
  public static void require(boolean condition, Reason reason, String message) {
    if (!condition) {
      throw new ClusterException(reason, message);
    }
  }
}

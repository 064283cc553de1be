package io.homeward.shard.state;

import io.homeward.protocol.index.ObjectRow;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The versions of a key that one change involves, before or after that change. Either may be a
 * delete marker. The key's other versions stay as they are.
 *
 * @param newest null if the key has no version
 * @param noncurrent the one older version that the change adds, alters, promotes or destroys
 */
record KeyState(@Nullable ObjectRow newest, @Nullable ObjectRow noncurrent) {
  static final KeyState EMPTY = new KeyState(null, null);

  boolean containsVersion(long version) {
    return (newest != null && newest.getInfo().getVersion() == version)
        || (noncurrent != null && noncurrent.getInfo().getVersion() == version);
  }

  /** Returns the rows that are present, oldest first. */
  List<ObjectRow> listRows() {
    return Stream.of(noncurrent, newest).filter(Objects::nonNull).toList();
  }

  /** Returns the row that belongs in the object table. */
  @Nullable ObjectRow findCurrent() {
    return newest == null || newest.getInfo().getIsDeleteMarker() ? null : newest;
  }

  @Nullable ObjectRow findNewestMarker() {
    return newest != null && newest.getInfo().getIsDeleteMarker() ? newest : null;
  }
}

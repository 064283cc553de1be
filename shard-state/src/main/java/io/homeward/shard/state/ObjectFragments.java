package io.homeward.shard.state;

import com.google.protobuf.ByteString;
import io.homeward.consensus.store.KeyValueReader;
import java.util.ArrayList;
import java.util.List;

/**
 * A page of a scan over all versions of a shard, with their fragments.
 *
 * @param nextCursor empty at the end
 */
public record ObjectFragments(List<StoredVersion> versions, ByteString nextCursor) {
  /** A version weighs its number of fragments, and at least 1. */
  private static final int MAX_PAGE_WEIGHT = 2000;

  /** Reads the versions from {@code startCursor} on, which is empty at the start. */
  public static ObjectFragments readPage(KeyValueReader store, ByteString startCursor) {
    List<StoredVersion> versions = new ArrayList<>();
    ByteString nextCursor =
        StoredVersion.scanPage(
            store,
            startCursor,
            MAX_PAGE_WEIGHT,
            version -> {
              versions.add(version);
              return Math.max(1, version.fragments().size());
            });
    return new ObjectFragments(versions, nextCursor);
  }
}

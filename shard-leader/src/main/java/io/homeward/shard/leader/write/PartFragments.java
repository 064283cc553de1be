package io.homeward.shard.leader.write;

import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.storage.Fragment;
import io.homeward.shard.api.ExtentTails;
import io.homeward.shard.state.UploadTable;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/** The bytes of some parts of one multipart upload. */
public record PartFragments(NavigableMap<Integer, List<Fragment>> fragmentsByPartNumber) {
  public static PartFragments read(
      KeyValueReader store, String uploadId, List<Integer> partNumbers) {
    return new PartFragments(UploadTable.readPartFragments(store, uploadId, partNumbers));
  }

  public List<Fragment> listFragments() {
    return fragmentsByPartNumber.values().stream().flatMap(List::stream).toList();
  }

  /** Returns the ascending numbers of the parts that have bytes in {@code tails}. */
  public List<Integer> listPartNumbersIn(ExtentTails tails) {
    return fragmentsByPartNumber.entrySet().stream()
        .filter(part -> part.getValue().stream().anyMatch(tails::overlaps))
        .map(Map.Entry::getKey)
        .toList();
  }
}

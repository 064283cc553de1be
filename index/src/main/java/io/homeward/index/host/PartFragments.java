package io.homeward.index.host;

import io.homeward.consensus.store.KeyValueReader;
import io.homeward.extents.ExtentTails;
import io.homeward.index.shard.UploadTable;
import io.homeward.protocol.storage.Fragment;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/** The bytes of some parts of one multipart upload. */
record PartFragments(NavigableMap<Integer, List<Fragment>> fragmentsByPartNumber) {
  static PartFragments read(KeyValueReader store, String uploadId, List<Integer> partNumbers) {
    return new PartFragments(UploadTable.readPartFragments(store, uploadId, partNumbers));
  }

  List<Fragment> listFragments() {
    return fragmentsByPartNumber.values().stream().flatMap(List::stream).toList();
  }

  /** Returns the ascending numbers of the parts that have bytes in {@code tails}. */
  List<Integer> listPartNumbersIn(ExtentTails tails) {
    return fragmentsByPartNumber.entrySet().stream()
        .filter(part -> part.getValue().stream().anyMatch(tails::overlaps))
        .map(Map.Entry::getKey)
        .toList();
  }
}

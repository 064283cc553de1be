package io.homeward.index.host;

import io.homeward.consensus.store.KeyValueReader;
import io.homeward.index.shard.UploadTable;
import io.homeward.protocol.storage.Fragment;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;

/** The bytes of some parts of one multipart upload. */
record PartFragments(NavigableMap<Integer, List<Fragment>> fragmentsByPartNumber) {
  static PartFragments read(KeyValueReader store, String uploadId, List<Integer> partNumbers) {
    return new PartFragments(UploadTable.readPartFragments(store, uploadId, partNumbers));
  }

  List<Fragment> listFragments() {
    return fragmentsByPartNumber.values().stream().flatMap(List::stream).toList();
  }

  /** Returns the ascending numbers of the parts that have bytes in any of {@code extentIds}. */
  List<Integer> listPartNumbersIn(Set<Long> extentIds) {
    return fragmentsByPartNumber.entrySet().stream()
        .filter(
            part ->
                part.getValue().stream().map(Fragment::getExtentId).anyMatch(extentIds::contains))
        .map(Map.Entry::getKey)
        .toList();
  }
}

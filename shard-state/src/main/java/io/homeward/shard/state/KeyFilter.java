package io.homeward.shard.state;

import io.homeward.protocol.encryption.MasterKeyIds;
import io.homeward.protocol.index.FindKeysRequest;
import io.homeward.protocol.storage.Fragment;
import io.homeward.shard.api.ExtentTails;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Decides which versions and parts a {@link FindKeysRequest} finds. */
record KeyFilter(ExtentTails tails, Optional<MasterKeyIds> loadedMasterKeys) {
  static KeyFilter create(FindKeysRequest request) {
    Map<Long, Long> offsets = new HashMap<>();
    request
        .getExtentIdsList()
        .forEach(id -> offsets.put(id, request.getStartOffsetsOrDefault(id, 0)));
    return new KeyFilter(
        new ExtentTails(offsets),
        request.hasLoadedMasterKeys()
            ? Optional.of(request.getLoadedMasterKeys())
            : Optional.empty());
  }

  /** {@code masterKeyId} is 0 for bytes that need no master key. */
  static boolean isMasterKeyMissing(long masterKeyId, MasterKeyIds loaded) {
    return masterKeyId != 0 && !loaded.getIdsList().contains(masterKeyId);
  }

  boolean matches(List<Fragment> fragments, Set<Long> masterKeyIds) {
    return fragments.stream().anyMatch(tails::overlaps)
        || loadedMasterKeys
            .filter(loaded -> masterKeyIds.stream().anyMatch(id -> isMasterKeyMissing(id, loaded)))
            .isPresent();
  }
}

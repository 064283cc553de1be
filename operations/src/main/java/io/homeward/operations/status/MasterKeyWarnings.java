package io.homeward.operations.status;

import io.homeward.protocol.operations.MasterKeyState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Says in sentences which gateways lack a master key, or would after a restart. */
final class MasterKeyWarnings {
  private MasterKeyWarnings() {}

  static List<String> listWarnings(NodeReports reports) {
    Map<String, MasterKeyState> statesByName = reports.collectMasterKeys();
    List<String> warnings = new ArrayList<>();
    Set<String> keyIds = new TreeSet<>();
    statesByName.forEach(
        (name, state) -> {
          keyIds.addAll(state.getLoadedIdsList());
          keyIds.addAll(state.getMissingIdsList());
          if (!state.getFileFault().isEmpty()) {
            warnings.add(
                "Restore the encryption.master_key_file of %s before it restarts: %s."
                    .formatted(name, state.getFileFault()));
          }
        });
    for (String keyId : keyIds) {
      List<String> names =
          statesByName.entrySet().stream()
              .filter(entry -> !entry.getValue().getLoadedIdsList().contains(keyId))
              .map(Map.Entry::getKey)
              .toList();
      if (!names.isEmpty()) {
        warnings.add(
            "The master key with id=%s is missing on %s, which cannot read its objects. Add it to their encryption.master_key_file, and restart them."
                .formatted(keyId, String.join(", ", names)));
      }
    }
    return warnings;
  }
}

package io.homeward.operations.status;

import io.homeward.protocol.operations.GroupState;
import java.util.ArrayList;
import java.util.List;

/** Says in sentences what the nodes report about their disks. */
final class DiskWarnings {
  private DiskWarnings() {}

  static List<String> listWarnings(NodeSurvey survey) {
    List<String> warnings = new ArrayList<>();
    survey
        .states()
        .forEach(
            (nodeId, state) -> {
              String name = survey.snapshot().getNode(nodeId).getName();
              for (GroupState group : state.getGroupsList()) {
                if (!group.getDiskFault().isEmpty()) {
                  warnings.add(
                      "The replica of group %d on %s has a disk fault and is recovering: %s"
                          .formatted(group.getGroupId(), name, group.getDiskFault()));
                }
              }
            });
    return warnings;
  }
}

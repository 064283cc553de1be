package io.homeward.operations.status;

import java.util.ArrayList;
import java.util.List;

/** Says in sentences what the nodes report about their machines and operating systems. */
final class HostWarnings {
  private HostWarnings() {}

  static List<String> listWarnings(NodeReports reports) {
    List<String> warnings = new ArrayList<>(listBbrWarnings(reports));
    reports
        .states()
        .forEach(
            (nodeId, state) -> {
              String name = reports.snapshot().getNode(nodeId).getName();
              for (String description : state.getSlowResourcesList()) {
                warnings.add("%s is slow: %s.".formatted(name, description));
              }
            });
    return warnings;
  }

  private static List<String> listBbrWarnings(NodeReports reports) {
    List<String> names =
        reports.states().entrySet().stream()
            .filter(state -> state.getValue().getIsBbrRefused())
            .map(state -> reports.snapshot().getNode(state.getKey()).getName())
            .toList();
    return names.isEmpty()
        ? List.of()
        : List.of(
            "The kernel refuses BBR on %s, so packet loss slows transfers between regions. Run `modprobe tcp_bbr` there, and restart the nodes."
                .formatted(String.join(", ", names)));
  }
}

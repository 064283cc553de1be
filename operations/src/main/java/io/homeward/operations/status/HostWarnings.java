package io.homeward.operations.status;

import io.homeward.protocol.operations.NodeStateResponse;
import java.util.ArrayList;
import java.util.List;

/** Says in sentences what the nodes report about their machines and operating systems. */
final class HostWarnings {
  private HostWarnings() {}

  static List<String> listWarnings(NodeReports reports) {
    List<String> warnings = new ArrayList<>(listBbrWarnings(reports));
    reports.states().values().stream()
        .map(NodeStateResponse::getClockFault)
        .filter(fault -> !fault.isEmpty())
        .findFirst()
        .map(
            "Lifecycle rules and the expiry of uploads and events wait, because %s. Check the time service."
                ::formatted)
        .ifPresent(warnings::add);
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

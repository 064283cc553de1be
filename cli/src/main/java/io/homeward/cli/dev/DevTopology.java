package io.homeward.cli.dev;

import io.homeward.cli.topology.Topology;
import io.homeward.server.config.Section;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Describes a local cluster to the generator of real clusters. */
final class DevTopology {
  /** The scope of a setting for all nodes outside the home region. */
  static final String NEARBY_SCOPE = "nearby";

  private DevTopology() {}

  static Topology create(DevState state) {
    var ports = new PortLayout(state.parameters().basePort());
    int coresPerNode = Runtime.getRuntime().availableProcessors() / state.nodes().size();
    Section shared =
        Section.EMPTY
            .with("log.format", "text")
            .with("network.event_loop_count", String.valueOf(Math.max(1, coresPerNode / 2)))
            .with("simulation.link_simulator_port", String.valueOf(ports.getLinkSimulatorPort()));
    List<Topology.Node> nodes = new ArrayList<>();
    for (DevState.Node node : state.nodes()) {
      int index = nodes.size();
      Section own =
          Section.EMPTY
              .with("data_directory", "../../data/" + node.name())
              .with("network.s3_port", String.valueOf(ports.getS3Port(index)))
              .with("network.admin_port", String.valueOf(ports.getAdminPort(index)))
              .with("network.rpc_port", String.valueOf(ports.getRpcPort(index)));
      nodes.add(
          new Topology.Node(
              node.name(),
              node.region(),
              PortLayout.HOST,
              Optional.of(node.roles()),
              Optional.empty(),
              own.merge(selectOverrides(state, node))));
    }
    return new Topology(
        DevState.HOME_REGION,
        Optional.empty(),
        Optional.of(state.parameters().shardCount()),
        /* expectedLoad= */ Optional.empty(),
        state.parameters().https() ? Optional.of(List.of("localhost")) : Optional.empty(),
        // Loopback needs no encryption, and a browser would warn about the console's certificate.
        /* adminHttps= */ Optional.of(false),
        /* smallRegions= */ Optional.of(
            nodes.stream().map(Topology.Node::region).distinct().toList()),
        shared,
        nodes);
  }

  /** Returns the settings whose scope includes {@code node}. A later one wins. */
  private static Section selectOverrides(DevState state, DevState.Node node) {
    Section overrides = Section.EMPTY;
    for (var setting : state.settings().entrySet()) {
      int separator = setting.getKey().indexOf(':');
      if (separator < 0 || isInScope(state, node, setting.getKey().substring(0, separator))) {
        overrides = overrides.with(setting.getKey().substring(separator + 1), setting.getValue());
      }
    }
    return overrides;
  }

  private static boolean isInScope(DevState state, DevState.Node node, String scope) {
    return scope.equals(NEARBY_SCOPE)
        ? !node.region().equals(DevState.HOME_REGION)
        : state.selectNodes(List.of(scope)).contains(node.name());
  }
}

package io.homeward.cli.dev;

import static com.google.common.base.Preconditions.checkArgument;

import io.homeward.cli.JsonFiles;
import io.homeward.server.config.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What the commands of a local cluster share, stored as {@code dev.json}.
 *
 * @param nodes in the order of their ports
 * @param settings values by {@code [NODE_OR_REGION:]PATH}
 */
record DevState(
    int formatVersion, Parameters parameters, List<Node> nodes, Map<String, String> settings) {
  static final int FORMAT_VERSION = 1;
  static final String HOME_REGION = "sin";
  private static final String FILE_NAME = "dev.json";

  /** The options of the latest start. */
  record Parameters(
      int basePort, int shardCount, boolean https, long nodeMemoryBytes, long linkBitsPerSecond) {}

  record Node(String name, String region, List<NodeRole> roles) {}

  DevState {
    checkArgument(
        formatVersion == FORMAT_VERSION,
        "%s has format_version=%s, but this release reads %s",
        FILE_NAME,
        formatVersion,
        FORMAT_VERSION);
  }

  static Optional<DevState> find(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    return Files.exists(file)
        ? Optional.of(JsonFiles.read(file, DevState.class))
        : Optional.empty();
  }

  static DevState read(Path directory) throws IOException {
    return find(directory)
        .orElseThrow(
            () ->
                new IOException(
                    "%s holds no local cluster; run `homeward dev`, or name its directory with --dir"
                        .formatted(directory)));
  }

  void write(Path directory) throws IOException {
    JsonFiles.write(directory.resolve(FILE_NAME), this);
  }

  List<String> listRegions() {
    return nodes.stream().map(Node::region).distinct().toList();
  }

  int countNodes(String region) {
    return (int) nodes.stream().filter(node -> node.region.equals(region)).count();
  }

  /** Returns the names of the nodes that {@code targets} name, themselves or by their region. */
  List<String> selectNodes(List<String> targets) {
    List<String> names = nodes.stream().map(Node::name).toList();
    for (String target : targets) {
      checkArgument(
          names.contains(target) || listRegions().contains(target),
          "'%s' is neither a node nor a region; the nodes are %s",
          target,
          names);
    }
    return nodes.stream()
        .filter(node -> targets.contains(node.name) || targets.contains(node.region))
        .map(Node::name)
        .toList();
  }

  void checkLink(String first, String second) {
    for (String region : List.of(first, second)) {
      checkArgument(
          listRegions().contains(region),
          "'%s' is not a region; the regions are %s",
          region,
          listRegions());
    }
    checkArgument(!first.equals(second), "a link needs two regions, but both are '%s'", first);
  }

  /** Returns a state with one more node, named after its region. */
  DevState withNewNode(String region, List<NodeRole> roles) {
    List<Node> newNodes = new ArrayList<>(nodes);
    newNodes.add(new Node(region + "-" + (countNodes(region) + 1), region, roles));
    return new DevState(formatVersion, parameters, newNodes, settings);
  }

  DevState withSettings(Map<String, String> overrides) {
    var newSettings = new LinkedHashMap<>(settings);
    overrides.keySet().forEach(newSettings::remove);
    newSettings.putAll(overrides);
    return new DevState(formatVersion, parameters, nodes, newSettings);
  }
}

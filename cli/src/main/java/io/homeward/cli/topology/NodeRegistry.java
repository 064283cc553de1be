package io.homeward.cli.topology;

import static com.google.common.base.Preconditions.checkArgument;

import io.homeward.cli.JsonFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Every node that a cluster ever had. Entries are never removed, so no id is reused. */
record NodeRegistry(int formatVersion, List<Entry> nodes) {
  static final String FILE_NAME = "node-ids.json";
  private static final int FORMAT_VERSION = 1;
  static final NodeRegistry EMPTY = new NodeRegistry(FORMAT_VERSION, List.of());

  record Entry(int id, String name, String region) {}

  static NodeRegistry read(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    NodeRegistry registry = JsonFiles.read(file, NodeRegistry.class);
    checkArgument(
        registry.formatVersion == FORMAT_VERSION,
        "%s has format_version=%s, but this release reads %s",
        file,
        registry.formatVersion,
        FORMAT_VERSION);
    return registry;
  }

  void write(Path directory) throws IOException {
    JsonFiles.write(directory.resolve(FILE_NAME), this);
  }

  /** Returns a registry that also has the new nodes of {@code topology}. */
  NodeRegistry register(Topology topology) {
    List<Entry> entries = new ArrayList<>(nodes);
    for (Topology.Node node : topology.nodes()) {
      if (nodes.stream().noneMatch(entry -> entry.name.equals(node.name()))) {
        entries.add(new Entry(entries.size() + 1, node.name(), node.region()));
      }
    }
    return new NodeRegistry(FORMAT_VERSION, entries);
  }

  int getId(Topology.Node node) {
    Entry entry = nodes.stream().filter(e -> e.name.equals(node.name())).findAny().orElseThrow();
    checkArgument(
        entry.region.equals(node.region()),
        "node %s cannot move from region=%s to region=%s; give it a new name",
        node.name(),
        entry.region,
        node.region());
    return entry.id;
  }
}

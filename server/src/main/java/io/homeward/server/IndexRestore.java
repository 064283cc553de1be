package io.homeward.server;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Streams;
import io.homeward.consensus.disk.CopyDetector;
import io.homeward.consensus.disk.MixedDirectories;
import io.homeward.server.config.NodeConfig;
import io.homeward.server.config.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Reveals a restore in which the index's files have kept their inodes. */
public final class IndexRestore {
  private IndexRestore() {}

  /**
   * Returns a file in each directory that may be on another device than the index: those of the
   * storage role, and systemd's cache directory. Its name is hidden, so that a bare mount point
   * with it still counts as empty.
   */
  static List<Path> listGenerationFiles(
      NodeConfig config, String clusterId, Map<String, String> environment) {
    return Streams.concat(
            config.storage().directories().stream(),
            config.storage().journalDirectory().stream(),
            Stream.ofNullable(environment.get("CACHE_DIRECTORY")).map(Path::of))
        .map(StorageDirectories::normalize)
        .distinct()
        .map(
            directory ->
                directory.resolve(
                    ".index-generation-%s-%d".formatted(clusterId, config.node().id())))
        .toList();
  }

  /** Makes the replicas of a stopped node count as possibly old. */
  public static void markRestored(NodeConfig config) throws IOException {
    checkArgument(
        config.hasRole(NodeRole.INDEX), "node=%s lacks the index role", config.node().name());
    Path consensusDirectory = config.dataDirectory().resolve(DataDirectory.CONSENSUS_NAME);
    checkArgument(
        Files.isDirectory(consensusDirectory),
        "directory=%s is missing. Mount the restored disk first; an empty disk needs no mark",
        consensusDirectory);
    FileCreationMask.restrictToOwner();
    String clusterId = config.cluster().readInitialMap().getClusterId();
    try (var _ = DataDirectory.open(config.dataDirectory(), clusterId, config.node().id())) {
      MixedDirectories.requireSingleGeneration(consensusDirectory);
      CopyDetector.markRestored(consensusDirectory);
    }
  }
}

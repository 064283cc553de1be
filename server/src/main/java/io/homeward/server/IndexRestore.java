package io.homeward.server;

import static com.google.common.base.Preconditions.checkArgument;

import io.homeward.consensus.disk.CopyDetector;
import io.homeward.consensus.disk.MixedDirectories;
import io.homeward.server.config.NodeConfig;
import io.homeward.server.config.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Records a restore that a node cannot detect, because its files have kept their inodes. */
public final class IndexRestore {
  private IndexRestore() {}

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

package io.homeward.server;

import static com.google.common.base.Preconditions.checkArgument;

import io.homeward.cluster.map.FileMapStore;
import io.homeward.consensus.disk.ReplicaImporter;
import io.homeward.rpc.HistoryGuard;
import io.homeward.server.config.NodeConfig;
import io.homeward.server.config.NodeRole;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Imports index replicas from copies of other nodes' data directories into a stopped node. */
public final class IndexImport {
  private IndexImport() {}

  public static ReplicaImporter.Result importReplicas(NodeConfig config, List<Path> sources)
      throws IOException {
    checkArgument(
        config.hasRole(NodeRole.INDEX), "node=%s lacks the index role", config.node().name());
    FileCreationMask.restrictToOwner();
    String clusterId = config.cluster().readInitialMap().getClusterId();
    try (var directory =
        DataDirectory.open(config.dataDirectory(), clusterId, config.node().id())) {
      Set<Long> historyIds = new HashSet<>(Set.of(readHistoryId(config.dataDirectory())));
      int formatVersion = 0;
      for (Path source : sources) {
        DataDirectory.Identity identity = DataDirectory.readIdentity(source);
        checkArgument(
            identity.clusterId().equals(clusterId),
            "directory=%s belongs to cluster_id=%s, but this node to cluster_id=%s",
            source,
            identity.clusterId(),
            clusterId);
        historyIds.add(readHistoryId(source));
        historyIds.remove(HistoryGuard.NO_HISTORY);
        checkArgument(
            historyIds.size() <= 1,
            "directory=%s belongs to another founding of the cluster",
            source);
        formatVersion = Math.max(formatVersion, identity.formatVersion());
      }
      directory.raiseFormatVersion(formatVersion);
      return ReplicaImporter.importReplicas(
          directory.createSubdirectory(DataDirectory.CONSENSUS_NAME),
          config.consensus(),
          sources.stream().map(source -> source.resolve(DataDirectory.CONSENSUS_NAME)).toList());
    }
  }

  private static long readHistoryId(Path dataDirectory) {
    return new FileMapStore(dataDirectory.resolve(FileMapStore.FILE_NAME)).loadHistoryId();
  }
}

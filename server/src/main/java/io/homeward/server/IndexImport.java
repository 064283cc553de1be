package io.homeward.server;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Ints;
import io.homeward.cluster.map.FileMapStore;
import io.homeward.common.PrivateFiles;
import io.homeward.consensus.disk.ReplicaImporter;
import io.homeward.rpc.HistoryGuard;
import io.homeward.server.config.NodeConfig;
import io.homeward.server.config.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Imports index replicas from copies of other nodes' data directories into a stopped node. */
public final class IndexImport {
  /** Has an empty file for each source, whose name is its node id. */
  private static final String RECORDS_NAME = "imported-nodes";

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
      List<Integer> sourceNodeIds = new ArrayList<>();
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
        sourceNodeIds.add(identity.nodeId());
      }
      directory.raiseFormatVersion(formatVersion);
      ReplicaImporter.Result result =
          ReplicaImporter.importReplicas(
              directory.createSubdirectory(DataDirectory.CONSENSUS_NAME),
              config.consensus(),
              sources.stream()
                  .map(source -> source.resolve(DataDirectory.CONSENSUS_NAME))
                  .toList());
      if (result.omissions().isEmpty()) {
        Path records = directory.createSubdirectory(RECORDS_NAME);
        for (int nodeId : sourceNodeIds) {
          PrivateFiles.write(records.resolve(String.valueOf(nodeId)), "");
        }
      }
      return result;
    }
  }

  /** Returns the source nodes of all complete imports, even of those that found nothing later. */
  static List<Integer> readImportedNodeIds(Path dataDirectory) throws IOException {
    Path records = dataDirectory.resolve(RECORDS_NAME);
    return Files.isDirectory(records)
        ? MoreFiles.listFiles(records).stream()
            .map(file -> Ints.tryParse(String.valueOf(file.getFileName())))
            .filter(Objects::nonNull)
            .toList()
        : List.of();
  }

  private static long readHistoryId(Path dataDirectory) {
    return new FileMapStore(dataDirectory.resolve(FileMapStore.FILE_NAME)).loadHistoryId();
  }
}

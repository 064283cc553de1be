package io.homeward.consensus.disk;

import com.alipay.sofa.jraft.entity.LogId;
import io.homeward.common.DurableFiles;
import io.homeward.consensus.ConsensusSettings;
import io.homeward.consensus.jraft.Members;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Copies replicas from other nodes' consensus directories into that of a stopped node. A removed
 * node may not call the cluster, so nothing else can return its replicas to their groups.
 */
public final class ReplicaImporter {
  static final String STAGING_NAME = "importing";
  private static final String INTERRUPTION_CAUSE = "The import of the replica was interrupted";

  static {
    // JRaft's log entries were generated before protobuf 22, and no JraftRuntime exists here.
    System.setProperty("com.google.protobuf.use_unsafe_pre22_gencode", "true");
  }

  /**
   * The outcome of an import.
   *
   * @param sourcesByGroupId the source of each imported replica
   * @param omissions describes each replica that may have later commits, but was not imported
   */
  public record Result(SortedMap<Integer, Path> sourcesByGroupId, List<String> omissions) {}

  private final NodeDisk target;
  private final List<String> omissions = new ArrayList<>();
  private final SortedMap<Integer, LogId> lastIdsByGroupId = new TreeMap<>();
  private final SortedMap<Integer, Path> sourcesByGroupId = new TreeMap<>();

  private ReplicaImporter(NodeDisk target) {
    this.target = target;
  }

  /**
   * Imports the best intact replica in {@code sources} of each group of which {@code directory} has
   * no history, or a shorter one from a backup. It only reads {@code sources}, and may be repeated
   * after a failure.
   */
  public static Result importReplicas(
      Path directory, ConsensusSettings settings, List<Path> sources) throws IOException {
    for (Path source : sources) {
      Path logDirectory = source.resolve(Quarantine.CURRENT_LOG_NAME);
      if (!Files.isDirectory(logDirectory)) {
        throw new IOException(
            "directory=%s is missing. If the node had consensus.log_directory, copy its log there"
                .formatted(logDirectory));
      }
    }
    MixedDirectories.requireSingleGeneration(directory);
    Path staging = directory.resolve(STAGING_NAME);
    try (var target = new NodeDisk(directory, settings)) {
      var importer = new ReplicaImporter(target);
      for (Path source : sources) {
        stageHistories(source, staging);
        try (var staged = new NodeDisk(staging, ConsensusSettings.DEFAULTS)) {
          for (int groupId : staged.listGroupIds()) {
            importer.importIfBetter(source, staged, groupId);
          }
        }
      }
      if (!importer.sourcesByGroupId.isEmpty()) {
        CopyDetector.markRestored(directory);
      }
      // Until all sources are compared, a repeated import must replace these replicas.
      for (int groupId : importer.sourcesByGroupId.keySet()) {
        new Quarantine(target.getGroupDirectory(groupId)).deleteMarker();
      }
      return new Result(importer.sourcesByGroupId, importer.omissions);
    } finally {
      Directories.deleteIfExists(staging);
    }
  }

  /** Opening a directory changes it. The rows are omitted, because a replica rebuilds them. */
  private static void stageHistories(Path source, Path staging) throws IOException {
    Directories.deleteIfExists(staging);
    try (Stream<Path> paths = Files.walk(source, FileVisitOption.FOLLOW_LINKS)) {
      for (Path path : paths.toList()) {
        Path name = source.relativize(path);
        if (name.toString().matches("log(/.*)?|group-[0-9]+(\\.damaged|/snapshots(/.*)?)?")) {
          copyDurably(path, staging.resolve(name));
        }
      }
    }
  }

  private static void copyDurably(Path path, Path copy) throws IOException {
    if (Files.isDirectory(path)) {
      DurableFiles.createDirectories(copy);
      return;
    }
    DurableFiles.createDirectories(Directories.getParent(copy));
    // A stream does not pass on the permissions of a read-only backup.
    try (var input = Files.newInputStream(path)) {
      Files.copy(input, copy);
    }
    DurableFiles.syncPath(copy);
    Directories.syncParent(copy);
  }

  private void importIfBetter(Path source, NodeDisk staged, int groupId) throws IOException {
    GroupDisk candidate = staged.openGroup(groupId, _ -> {});
    candidate.diagnoseFailure();
    if (candidate.isDamaged()) {
      addOmission(source, groupId, "it is damaged: " + candidate.findUnrepairedDamage().orElse(""));
      return;
    }
    GroupDisk own = target.openGroup(groupId, _ -> {});
    LogSummary history = own.readSummary();
    LogId lastId = candidate.readSummary().lastId();
    if (lastId.compareTo(lastIdsByGroupId.getOrDefault(groupId, history.lastId())) <= 0) {
      return;
    }
    if (!own.findUnrepairedDamage().map(INTERRUPTION_CAUSE::equals).orElse(true)) {
      addOmission(source, groupId, "this node's replica is damaged; import into another node");
      return;
    }
    // Every commit is on three disks, so two restored voters can both lack one.
    if (history.lastId().getIndex() > 0
        && !target
            .getCopyDetector()
            .isPossiblyOld(groupId, Members.fromPeerIds(history.voters()))) {
      addOmission(
          source,
          groupId,
          "this node's replica is older, but no copy. If it was restored, run `shard mark-restored`");
      return;
    }
    Path groupDirectory = target.getGroupDirectory(groupId);
    own.erase();
    new Quarantine(groupDirectory).writeMarker(INTERRUPTION_CAUSE, Optional.empty());
    Files.move(staged.getGroupDirectory(groupId), groupDirectory);
    Directories.syncParent(groupDirectory);
    staged
        .getLogOpener()
        .copyEntries(Quarantine.CURRENT_LOG_NAME, groupId, target.getLogOpener().openLog());
    lastIdsByGroupId.put(groupId, lastId);
    sourcesByGroupId.put(groupId, source);
  }

  private void addOmission(Path source, int groupId, String reason) {
    omissions.add("Shard %d of %s was not imported, because %s".formatted(groupId, source, reason));
  }
}

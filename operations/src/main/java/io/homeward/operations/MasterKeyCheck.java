package io.homeward.operations;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.Standbys;
import io.homeward.operations.status.NodeReports;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.encryption.MasterKeyIds;
import io.homeward.protocol.index.FindKeysRequest;
import io.homeward.protocol.operations.MasterKeyState;
import io.homeward.relocation.FsckReport;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Finds the rows whose master key is missing, for {@code fsck} and failovers. Its calls block. */
record MasterKeyCheck(OperationsContext context) {
  /**
   * Returns the keys of all gateways that answer. It is empty if none does, or before version 5.
   */
  Optional<MasterKeyIds> findLoadedKeys() {
    return findKeys(states -> states.stream().flatMap(state -> state.getLoadedIdsList().stream()));
  }

  /** Returns the keys that every gateway has, and would load again at a restart. */
  static Stream<String> streamRetainedIds(List<MasterKeyState> states) {
    return states.getFirst().getLoadedIdsList().stream()
        .filter(
            id ->
                states.stream()
                    .allMatch(
                        state ->
                            state.getLoadedIdsList().contains(id)
                                && !state.getLostIdsList().contains(id)));
  }

  private Optional<MasterKeyIds> findKeys(
      Function<List<MasterKeyState>, Stream<String>> selectIds) {
    if (context.getSnapshot().featureVersion() < FeatureVersion.V5) {
      return Optional.empty();
    }
    List<MasterKeyState> states =
        List.copyOf(NodeReports.collect(context).collectMasterKeys().values());
    return states.isEmpty()
        ? Optional.empty()
        : Optional.of(
            MasterKeyIds.newBuilder()
                .addAllIds(
                    selectIds.apply(states).distinct().map(HexFormat::fromHexDigitsToLong).toList())
                .build());
  }

  /**
   * Refuses a planned failover to a standby that an earlier release has made depend on a lost key.
   */
  void checkStandby(Bucket primary) {
    if (!primary.getSettings().getStandby().getSharesMasterKeys()) {
      findLoadedKeys()
          .ifPresent(
              keys ->
                  context
                      .startCall(
                          () -> new MasterKeyScan(context.router()).checkStandby(primary, keys))
                      .join());
    }
  }

  /** Scans the versions and parts of all buckets and standbys. */
  FsckReport addFindings(FsckReport report) {
    Optional<MasterKeyIds> retainedKeys = findKeys(MasterKeyCheck::streamRetainedIds);
    if (retainedKeys.isEmpty()) {
      return report;
    }
    Multiset<Long> bucketIds = HashMultiset.create();
    Map<String, CompletableFuture<Void>> scansByName = new TreeMap<>();
    for (Shard shard : context.getSnapshot().getShards()) {
      String name = "shard " + shard.getId();
      var request = FindKeysRequest.newBuilder().setLoadedMasterKeys(retainedKeys.get());
      if (!report.unreachable().contains(name)) {
        scansByName.put(
            name,
            context.startCall(
                () -> new MasterKeyScan(context.router()).scanShard(shard, request, bucketIds)));
      }
    }
    List<String> unchecked =
        List.copyOf(
            Maps.filterValues(
                    scansByName, scan -> scan.handle((_, failure) -> failure != null).join())
                .keySet());
    List<Bucket> copies =
        Standbys.streamAllCopies(context.getSnapshot())
            .filter(copy -> bucketIds.contains(copy.getId()))
            .toList();
    return report.withUnreadableObjects(
        copies.stream().mapToLong(copy -> bucketIds.count(copy.getId())).sum(),
        unchecked,
        copies.stream().map(copy -> describeCopy(copy, bucketIds.count(copy.getId()))).toList());
  }

  private static String describeCopy(Bucket copy, int count) {
    return copy.getSettings().getIsStandby()
        ? "unreadable: %d versions in the standby of %s need a master key that a gateway or its key file lacks; restore the key, or remove the standby and add it again"
            .formatted(count, copy.getName())
        : "unreadable: %d versions or uploads of %s need a master key that a gateway or its key file lacks; restore the key. If no gateway has it, `homeward lost-keys` lists them"
            .formatted(count, copy.getName());
  }
}

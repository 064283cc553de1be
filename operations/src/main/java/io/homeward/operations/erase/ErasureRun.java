package io.homeward.operations.erase;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.StandbyState;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.operations.api.Erasure;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.index.StandbyRow;
import io.homeward.protocol.index.StandbyShardState;
import io.homeward.rpc.RpcClient;
import io.homeward.shard.client.routing.IndexRouter;
import io.homeward.shard.client.standby.StandbyInspector;
import io.homeward.shard.client.standby.StandbyReport;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Erases what was deleted before its start, in all homes. Each step ends everywhere before the next
 * begins, since a change that one shard delivers is a delete in a standby's shard.
 */
public final class ErasureRun {
  private static final Logger LOG = LoggerFactory.getLogger(ErasureRun.class);

  private final IndexRouter router;
  private final Scheduler scheduler;
  private final String id;
  private final Instant startTime;
  private final ClusterSnapshot snapshot;
  private final StepRunner steps;
  private final List<ShardErasure> shards;
  private final List<NodeErasure> nodes;
  private final Map<Integer, Long> logIndexes = new HashMap<>();
  private volatile Erasure progress;

  /** {@code rpc} and {@code router} belong to one scheduler. */
  public ErasureRun(RpcClient rpc, IndexRouter router, String id) {
    this.router = router;
    this.id = id;
    scheduler = rpc.getScheduler();
    startTime = getTime();
    snapshot = router.getClusterView().getSnapshot();
    steps = new StepRunner(scheduler);
    shards =
        snapshot.getShards().stream()
            .map(shard -> new ShardErasure(router, snapshot, shard))
            .toList();
    nodes = snapshot.getNodes().stream().map(node -> new NodeErasure(rpc, node)).toList();
    progress = createProgress("Starting");
  }

  Erasure getProgress() {
    return progress;
  }

  boolean isRunning() {
    return !progress.step().isEmpty();
  }

  /** Returns the receipt, and never fails. Any thread may call it, once. */
  public CompletableFuture<Erasure> eraseAll() {
    return Futures.startOn(scheduler, this::eraseIndex)
        .thenComposeAsync(
            _ -> mayHaveHadPlaintext() ? erasePlaintext() : CompletableFuture.completedFuture(null),
            scheduler)
        .thenCompose(
            _ -> runOnNodes("Clearing the caches in memory", NodeErasure::clearMemoryCaches))
        .handleAsync(
            (_, failure) -> {
              if (failure != null) {
                LOG.error("The erasure with id={} failed", id, failure);
                steps.addUnreached("the coordinator", "it failed: " + Futures.unwrap(failure));
              }
              addRemovedNodes();
              progress = createProgress("");
              LOG.info("The erasure has finished: {}", progress);
              return progress;
            },
            scheduler);
  }

  /** The shards of a lost home cannot report it, so they count as having had plaintext. */
  private boolean mayHaveHadPlaintext() {
    return !snapshot.getLostShards().isEmpty()
        || shards.stream().anyMatch(shard -> shard.getBacklog().getHasHadPlaintext());
  }

  /** No call reaches a removed node, and one that was lost keeps its rows for a restore. */
  private void addRemovedNodes() {
    for (Node node : snapshot.getMap().getNodesList()) {
      boolean mayHaveRows =
          node.getRolesList().contains(Role.ROLE_INDEX) && !node.getHasDeletedIndex();
      boolean mayHavePlaintext =
          node.getRolesList().contains(Role.ROLE_STORAGE) && mayHaveHadPlaintext();
      if (node.getState() == NodeState.NODE_STATE_REMOVED
          && !node.getIsWiped()
          && (mayHaveRows || mayHavePlaintext)) {
        steps.addUnreached(
            node.getName(),
            "it is removed, and may keep %s; once its disks are wiped or destroyed, run `homeward node confirm-wiped %s`"
                .formatted(mayHaveRows ? "names and secrets" : "plaintext", node.getName()));
      }
    }
  }

  private CompletableFuture<Void> eraseIndex() {
    return runOnShards("Waiting for queued changes", ShardErasure::pollChanges)
        .thenCompose(_ -> awaitStandbys())
        .thenCompose(
            _ ->
                runOnShards(
                    "Removing the records of multipart uploads", ShardErasure::expireUploads))
        .thenCompose(
            _ -> runOnNodes("Erasing the index's files", node -> node.eraseIndexFiles(Map.of())))
        .thenCompose(_ -> eraseIndexFiles());
  }

  private CompletableFuture<Void> eraseIndexFiles() {
    for (NodeErasure node : nodes) {
      node.getIndexFiles()
          .getReplicasMap()
          .forEach(
              (shardId, replica) ->
                  logIndexes.merge(shardId, Math.max(1, replica.getAppliedIndex()), Math::max));
    }
    return steps
        .runStep(
            createProbes(node -> node.eraseIndexFiles(logIndexes)), /* repeatsDoneProbes= */ true)
        .thenRun(
            () -> {
              for (NodeErasure node : nodes) {
                for (String path : node.getIndexFiles().getCopyPathsList()) {
                  steps.addUnreached(node.getName() + ":" + path, "it is a copy of the index");
                }
              }
            });
  }

  /** A standby that has missed changes keeps deleted versions until its next seeding has ended. */
  private CompletableFuture<Void> awaitStandbys() {
    progress = createProgress("Waiting for standbys");
    Map<String, Probe> probes = new LinkedHashMap<>();
    for (Bucket bucket : snapshot.getBuckets()) {
      if (bucket.getSettings().hasStandby()) {
        probes.put(
            "the standby of " + bucket.getName(),
            () ->
                new StandbyInspector(router)
                    .inspectStandby(bucket)
                    .thenApply(ErasureRun::describeStandby));
      }
    }
    return steps.runStep(probes);
  }

  private static Probe.State describeStandby(StandbyReport report) {
    List<StandbyRow> rows = report.standbyShards().stream().map(StandbyShardState::getRow).toList();
    StandbyState state = report.getState();
    if (state == StandbyState.FOLLOWING && rows.stream().noneMatch(StandbyRow::getNeedsSweep)) {
      return Probe.State.DONE;
    }
    boolean isCatchingUp = state == StandbyState.SEEDING || state == StandbyState.FOLLOWING;
    return Probe.State.createWaiting(
        "it is %s, and may have missed deletes".formatted(state),
        isCatchingUp
            ? rows.stream().map(row -> row.toBuilder().clearCheckpoint().build()).toList()
            : state);
  }

  /**
   * Only its seal tells the shard which of an extent's bytes belong to hedged, repeated or
   * abandoned appends. A gateway's preallocated extents have no replicas yet, and may stay open
   * forever.
   */
  private CompletableFuture<Void> awaitSeals() {
    String step = "Waiting for open plaintext extents";
    Set<Long> writtenIds = new HashSet<>();
    return runOnShards(step, shard -> shard.pollSeals(Set.of()))
        .thenApply(_ -> shards.stream().flatMap(shard -> shard.getOpenExtents().stream()).toList())
        .thenCompose(
            extents -> runOnNodes(step, node -> node.findWrittenExtents(extents, writtenIds)))
        .thenCompose(_ -> runOnShards(step, shard -> shard.pollSeals(writtenIds)));
  }

  private CompletableFuture<Void> erasePlaintext() {
    return awaitSeals()
        .thenCompose(_ -> runOnShards("Waiting for queued releases", ShardErasure::pollReleases))
        .thenCompose(_ -> runOnShards("Finding plaintext extents", ShardErasure::scheduleRewrites))
        .thenCompose(_ -> runOnShards("Rewriting plaintext extents", ShardErasure::pollRewrites))
        .thenApply(_ -> scheduler.getNanoTime())
        .thenCompose(
            nanos ->
                runOnNodes("Deleting the replaced replicas", node -> node.deleteReplicas(nanos)))
        .thenApply(_ -> scheduler.getNanoTime())
        .thenCompose(
            nanos ->
                runOnNodes(
                    "Erasing caches, journals and reused files", node -> node.eraseCopies(nanos)))
        .thenRun(
            () -> {
              for (NodeErasure node : nodes) {
                node.getStorageFaults().forEach(fault -> steps.addUnreached(node.getName(), fault));
              }
            });
  }

  private CompletableFuture<Void> runOnNodes(
      String step, Function<NodeErasure, CompletableFuture<Probe.State>> poll) {
    progress = createProgress(step);
    return steps.runStep(createProbes(poll));
  }

  private CompletableFuture<Void> runOnShards(
      String step, Function<ShardErasure, CompletableFuture<Probe.State>> poll) {
    progress = createProgress(step);
    Map<String, Probe> probes = new LinkedHashMap<>();
    for (ShardErasure shard : shards) {
      shard.startStep();
      probes.put(shard.getName(), () -> poll.apply(shard));
    }
    return steps.runStep(probes);
  }

  private Map<String, Probe> createProbes(
      Function<NodeErasure, CompletableFuture<Probe.State>> poll) {
    Map<String, Probe> probes = new LinkedHashMap<>();
    nodes.forEach(node -> probes.put(node.getName(), () -> poll.apply(node)));
    return probes;
  }

  private Erasure createProgress(String step) {
    List<Erasure.Unreached> unreached = steps.listUnreached();
    List<String> unreachedNames = unreached.stream().map(Erasure.Unreached::name).toList();
    boolean isFinished = step.isEmpty();
    return new Erasure(
        id,
        step,
        startTime.toString(),
        isFinished ? getTime().toString() : "",
        isFinished && unreached.isEmpty(),
        shards.size(),
        nodes.stream()
            .flatMap(node -> node.getIndexFiles().getReplicasMap().entrySet().stream())
            .filter(
                each ->
                    each.getValue().getErasedIndex()
                        >= logIndexes.getOrDefault(each.getKey(), Long.MAX_VALUE))
            .count(),
        shards.stream().mapToLong(ShardErasure::getRewrittenExtentCount).sum(),
        nodes.stream()
            .map(NodeErasure::getName)
            .filter(name -> isFinished && !unreachedNames.contains(name))
            .toList(),
        unreached);
  }

  private Instant getTime() {
    return Instant.ofEpochMilli(scheduler.getEpochMillis());
  }
}

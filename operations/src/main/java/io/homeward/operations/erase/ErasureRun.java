package io.homeward.operations.erase;

import com.google.common.util.concurrent.Uninterruptibles;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.StandbyState;
import io.homeward.operations.OperationsContext;
import io.homeward.operations.api.Erasure;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.index.StandbyRow;
import io.homeward.protocol.index.StandbyShardState;
import io.homeward.shard.client.standby.StandbyInspector;
import io.homeward.shard.client.standby.StandbyReport;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Erases what was deleted before its start, in all homes. Each step ends everywhere before the next
 * begins, since a change that one shard delivers is a delete in a standby's shard.
 */
final class ErasureRun {
  private static final Logger LOG = LoggerFactory.getLogger(ErasureRun.class);

  /** How long the bytes of a deleted replica can remain in a journal or a reused file. */
  private static final Duration REUSED_FILE_DELAY = Duration.ofMinutes(2);

  private final OperationsContext context;
  private final String id;
  private final Instant startTime;
  private final ClusterSnapshot snapshot;
  private final StepRunner steps;
  private final List<ShardErasure> shards;
  private final List<NodeErasure> nodes;
  private final Map<Integer, Long> logIndexes = new HashMap<>();
  private volatile Erasure progress;

  ErasureRun(OperationsContext context, String id) {
    this.context = context;
    this.id = id;
    startTime = getTime(context);
    snapshot = context.getSnapshot();
    steps = new StepRunner(context);
    shards =
        snapshot.getShards().stream()
            .map(shard -> new ShardErasure(context.router(), snapshot, shard))
            .toList();
    nodes =
        snapshot.getMap().getNodesList().stream()
            .filter(node -> node.getState() != NodeState.NODE_STATE_REMOVED)
            .map(node -> new NodeErasure(context.rpc(), node))
            .toList();
    progress = createProgress("Starting");
  }

  Erasure getProgress() {
    return progress;
  }

  boolean isRunning() {
    return !progress.step().isEmpty();
  }

  /** Blocks. */
  void eraseAll() {
    try {
      eraseIndex();
      if (shards.stream().anyMatch(shard -> shard.getBacklog().getHasHadPlaintext())) {
        erasePlaintext();
      }
    } catch (RuntimeException e) {
      LOG.error("The erasure with id={} failed", id, e);
      steps.addUnreached(context.getNodeName(context.cluster().getNodeId()), "it failed: " + e);
    }
    progress = createProgress("");
    LOG.info("The erasure has finished: {}", progress);
  }

  private void eraseIndex() {
    runOnShards("Waiting for queued changes", ShardErasure::pollChanges);
    awaitStandbys();
    runOnShards("Removing the records of multipart uploads", ShardErasure::expireUploads);
    progress = createProgress("Erasing the index's files");
    steps.runStep(createProbes(node -> node.eraseIndexFiles(Map.of())));
    for (NodeErasure node : nodes) {
      node.getIndexFiles()
          .getReplicasMap()
          .forEach(
              (shardId, replica) ->
                  logIndexes.merge(shardId, Math.max(1, replica.getAppliedIndex()), Math::max));
    }
    Map<String, Probe> probes = new LinkedHashMap<>();
    nodes.stream()
        .filter(node -> node.hasRole(Role.ROLE_INDEX))
        .forEach(node -> probes.put(node.getName(), () -> node.eraseIndexFiles(logIndexes)));
    steps.runStep(probes, /* repeatsDoneProbes= */ true);
    for (NodeErasure node : nodes) {
      node.getIndexFiles()
          .getCopyPathsList()
          .forEach(
              path -> steps.addUnreached(node.getName() + ":" + path, "it is a copy of the index"));
    }
  }

  /** A standby that has missed changes keeps deleted versions until its next seeding has ended. */
  private void awaitStandbys() {
    progress = createProgress("Waiting for standbys");
    Map<String, Probe> probes = new LinkedHashMap<>();
    for (Bucket bucket : snapshot.getBuckets()) {
      if (bucket.getSettings().hasStandby()) {
        probes.put(
            "the standby of " + bucket.getName(),
            () ->
                new StandbyInspector(context.router())
                    .inspectStandby(bucket)
                    .thenApply(ErasureRun::describeStandby));
      }
    }
    steps.runStep(probes);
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

  private void erasePlaintext() {
    runOnShards("Waiting for queued releases", ShardErasure::pollReleases);
    runOnShards("Finding plaintext extents", ShardErasure::scheduleRewrites);
    runOnShards("Rewriting plaintext extents", ShardErasure::pollRewrites);
    long rewrittenNanos = System.nanoTime();
    progress = createProgress("Deleting the replaced replicas");
    steps.runStep(
        createProbes(node -> node.eraseReplicas(rewrittenNanos, /* clearsCache= */ true)));
    progress =
        createProgress(
            "Waiting %d s for journals and reused files".formatted(REUSED_FILE_DELAY.toSeconds()));
    Uninterruptibles.sleepUninterruptibly(REUSED_FILE_DELAY);
    // A read that was running may have cached its bytes again.
    steps.runStep(
        createProbes(node -> node.eraseReplicas(rewrittenNanos, /* clearsCache= */ true)));
    for (NodeErasure node : nodes) {
      node.getStorageFaults().forEach(fault -> steps.addUnreached(node.getName(), fault));
    }
  }

  private void runOnShards(
      String step, Function<ShardErasure, CompletableFuture<Probe.State>> poll) {
    progress = createProgress(step);
    Map<String, Probe> probes = new LinkedHashMap<>();
    for (ShardErasure shard : shards) {
      shard.startStep();
      probes.put(shard.getName(), () -> poll.apply(shard));
    }
    steps.runStep(probes);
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
        isFinished ? getTime(context).toString() : "",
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
        unreached,
        snapshot.getMap().getNodesList().stream()
            .filter(
                node ->
                    node.getState() == NodeState.NODE_STATE_REMOVED
                        && node.getRolesList().contains(Role.ROLE_INDEX))
            .map(Node::getName)
            .toList());
  }

  private static Instant getTime(OperationsContext context) {
    return Instant.ofEpochMilli(context.rpc().getScheduler().getEpochMillis());
  }
}

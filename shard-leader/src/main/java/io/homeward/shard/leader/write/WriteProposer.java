package io.homeward.shard.leader.write;

import io.homeward.common.Deadlines;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.CompleteUpload;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.PutObject;
import io.homeward.protocol.index.PutPart;
import io.homeward.protocol.index.ShardTime;
import io.homeward.protocol.index.Write;
import io.homeward.protocol.object.CompletedPart;
import io.homeward.protocol.object.UploadCompletion;
import io.homeward.protocol.storage.Fragment;
import io.homeward.protocol.storage.ReplicaInfo;
import io.homeward.shard.api.ExtentTails;
import io.homeward.shard.client.Redundancy;
import io.homeward.shard.leader.ShardLoop;
import io.homeward.shard.state.ShardQueries;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * What a leader does before it logs a client's write: it moves the deadline to its own clock, and
 * checks that old bytes still survive two losses.
 */
public final class WriteProposer {
  private static final Duration REPAIR_POLL_INTERVAL = Duration.ofMillis(200);

  /** How long before its deadline a write stops waiting for repair, so that the refusal arrives. */
  private static final long REFUSAL_MARGIN_MILLIS = Deadlines.INDEX_REQUEST.toMillis() / 10;

  private record WriteId(long sessionId, long sequence) {
    /** The default hash collides, since sessions and sequences are both dense. */
    @Override
    public int hashCode() {
      return Long.hashCode(sessionId * 0x9E3779B97F4A7C15L + sequence);
    }
  }

  /** A duplicate of a write in progress shares its log entry. */
  private final Map<WriteId, CompletableFuture<CommandResult>> proposalsById = new HashMap<>();

  private final int shardId;
  private final ShardLoop loop;
  private final Scheduler scheduler;
  private final ReplicatedGroup<Command, CommandResult> group;
  private final NewKeyMarker newKeys;

  public WriteProposer(
      int shardId,
      ShardLoop loop,
      ReplicatedGroup<Command, CommandResult> group,
      NewKeyMarker newKeys) {
    this.newKeys = newKeys;
    this.shardId = shardId;
    this.loop = loop;
    this.group = group;
    scheduler = loop.router().getScheduler();
  }

  public static Optional<ShardTime> readLeaderTime(ReplicatedGroup<?, ?> group) {
    return group
        .readLeaderClock()
        .map(
            clock ->
                ShardTime.newBuilder()
                    .setTerm(clock.term())
                    .setMillis(clock.stampMillis())
                    .build());
  }

  /** Returns nothing if the deadline is on a clock that this leader knows nothing about. */
  public Optional<CompletableFuture<CommandResult>> proposeWrite(Write write) {
    var id = new WriteId(write.getSessionId(), write.getSequence());
    CompletableFuture<CommandResult> original = proposalsById.get(id);
    if (original != null) {
      return Optional.of(original);
    }
    Optional<CompletableFuture<CommandResult>> proposal = startProposal(write);
    proposal.ifPresent(
        result -> {
          proposalsById.put(id, result);
          result.whenComplete((_, _) -> proposalsById.remove(id));
        });
    return proposal;
  }

  private Optional<CompletableFuture<CommandResult>> startProposal(Write write) {
    if (write.getMutationCase() == Write.MutationCase.MUTATION_NOT_SET) {
      return Optional.of(logWrite(write));
    }
    return readLeaderTime(group).flatMap(now -> moveDeadline(write, now)).map(this::logWhenCached);
  }

  /** A disk read on the scheduler would delay every write of the shard. */
  private CompletableFuture<CommandResult> logWhenCached(Write write) {
    return group
        .prefetchRows(() -> ShardQueries.listObjectRowKeys(write))
        .thenCompose(_ -> logWhenDurable(write, Redundancy.UNKNOWN));
  }

  private Optional<Write> moveDeadline(Write write, ShardTime now) {
    if (write.getDeadline().getTerm() == now.getTerm()) {
      return Optional.of(write);
    }
    return loop.router()
        .translateDeadline(shardId, write.getDeadline(), now)
        .map(deadline -> write.toBuilder().setDeadline(deadline).build());
  }

  /** The gateway's inspection counts only once: a check that follows a wait asks the nodes. */
  private CompletableFuture<CommandResult> logWhenDurable(Write write, Redundancy previous) {
    if (write.getPutObject().getVerifyDurability()) {
      PutObject put = write.getPutObject();
      return logWhenDurable(
          write.toBuilder().setPutObject(put.toBuilder().clearInspectedReplicas()).build(),
          previous,
          put.getFragmentsList(),
          put.getInspectedReplicasList(),
          _ -> List.of());
    }
    if (write.getPutPart().getVerifyDurability()) {
      PutPart put = write.getPutPart();
      return logWhenDurable(
          write.toBuilder().setPutPart(put.toBuilder().clearInspectedReplicas()).build(),
          previous,
          put.getFragmentsList(),
          put.getInspectedReplicasList(),
          _ -> List.of());
    }
    if (write.hasCompleteUpload()) {
      CompleteUpload complete = write.getCompleteUpload();
      UploadCompletion completion = complete.getCompletion();
      var parts =
          PartFragments.read(
              group.getLocalState(),
              completion.getUploadId(),
              completion.getPartsList().stream().map(CompletedPart::getPartNumber).toList());
      return logWhenDurable(
          write.toBuilder()
              .setCompleteUpload(complete.toBuilder().clearInspectedReplicas())
              .build(),
          previous,
          parts.listFragments(),
          complete.getInspectedReplicasList(),
          parts::listPartNumbersIn);
    }
    return logWrite(write);
  }

  /**
   * {@code listPartNumbers} returns the named parts that have some of the given bytes. {@code
   * previous} is the write's last check, which was insufficient.
   */
  private CompletableFuture<CommandResult> logWhenDurable(
      Write write,
      Redundancy previous,
      List<Fragment> fragments,
      List<ReplicaInfo> inspectedReplicas,
      Function<ExtentTails, List<Integer>> listPartNumbers) {
    CompletableFuture<Redundancy> check =
        loop.createCatalogClient()
            .checkRedundancy(fragments, inspectedReplicas)
            .exceptionally(_ -> Redundancy.UNKNOWN);
    // A check waits over 1 s for a silent node. The gateway repeats a refused write, but not one
    // that has passed its deadline.
    Futures.pollUntilDone(
        scheduler,
        check,
        REPAIR_POLL_INTERVAL,
        () -> {
          if (!hasTimeForRepair(write.getDeadline())) {
            check.complete(previous);
          }
        });
    return check.thenCompose(
        redundancy -> {
          if (redundancy.isSufficient()) {
            return logWrite(write);
          }
          if (redundancy.lostBytes().isEmpty() && hasTimeForRepair(write.getDeadline())) {
            return Futures.sleep(scheduler, REPAIR_POLL_INTERVAL)
                .thenCompose(
                    _ ->
                        hasTimeForRepair(write.getDeadline())
                            ? logWhenDurable(write, redundancy)
                            : logRefusal(write, redundancy));
          }
          return logRefusal(write, redundancy)
              .thenApply(
                  result -> nameLostParts(result, listPartNumbers.apply(redundancy.lostBytes())));
        });
  }

  /** The refusal is logged, because another copy of this write may have passed. */
  private CompletableFuture<CommandResult> logRefusal(Write write, Redundancy redundancy) {
    return logWrite(write.toBuilder().setIsNotDurable(true).build())
        .thenApply(
            result ->
                redundancy.isRepairing()
                        && result.getStatus() == IndexStatus.INDEX_STATUS_NOT_DURABLE
                    ? result.toBuilder().setIsRepairing(true).build()
                    : result);
  }

  /** Repeating a completion cannot bring lost parts back, so the client must send them again. */
  private static CommandResult nameLostParts(CommandResult result, List<Integer> partNumbers) {
    if (partNumbers.isEmpty() || result.getStatus() != IndexStatus.INDEX_STATUS_NOT_DURABLE) {
      return result;
    }
    return result.toBuilder()
        .setStatus(IndexStatus.INDEX_STATUS_INVALID_PART)
        .setMessage(
            "The bytes of part %d are lost; upload the parts that ListParts omits again"
                .formatted(partNumbers.getFirst()))
        .build();
  }

  private boolean hasTimeForRepair(ShardTime deadline) {
    return readLeaderTime(group)
        .filter(now -> now.getTerm() == deadline.getTerm())
        .filter(now -> now.getMillis() + REFUSAL_MARGIN_MILLIS < deadline.getMillis())
        .isPresent();
  }

  private CompletableFuture<CommandResult> logWrite(Write write) {
    return newKeys.logWrite(write);
  }
}

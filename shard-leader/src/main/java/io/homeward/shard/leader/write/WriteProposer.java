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
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.index.ShardResponse;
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
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * What a leader does before it logs a client's write: it moves the write's times to its own clock,
 * checks that old bytes still survive two losses, and orders it among the writes of its key.
 */
public final class WriteProposer {
  private static final Duration REPAIR_POLL_INTERVAL = Duration.ofMillis(200);

  /** How long before its deadline a write stops waiting for repair, so that the refusal arrives. */
  private static final long REFUSAL_MARGIN_MILLIS = Deadlines.INDEX_REQUEST.toMillis() / 10;

  /** A duplicate of a write in progress shares its log entry. */
  private final Map<WriteId, CompletableFuture<ShardResponse>> proposalsById = new HashMap<>();

  private final int shardId;
  private final ShardLoop loop;
  private final Scheduler scheduler;
  private final ReplicatedGroup<Command, CommandResult> group;
  private final ArrivalTable arrivals;
  private final WriteSequencer sequencer;

  public WriteProposer(
      int shardId,
      ShardLoop loop,
      ReplicatedGroup<Command, CommandResult> group,
      NewKeyMarker newKeys,
      ArrivalTable arrivals) {
    this.shardId = shardId;
    this.loop = loop;
    this.group = group;
    scheduler = loop.router().getScheduler();
    this.arrivals = arrivals;
    sequencer =
        new WriteSequencer(
            scheduler,
            arrivals,
            newKeys::logWrite,
            write -> ShardQueries.hasResult(group.getLocalState(), write));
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
  public Optional<CompletableFuture<ShardResponse>> proposeWrite(ShardRequest request) {
    var id = new WriteId(request.getCommand().getWrite());
    CompletableFuture<ShardResponse> original = proposalsById.get(id);
    if (original != null) {
      return Optional.of(original);
    }
    Optional<CompletableFuture<ShardResponse>> proposal = startProposal(request);
    proposal.ifPresent(
        result -> {
          proposalsById.put(id, result);
          result.whenComplete((_, _) -> proposalsById.remove(id));
        });
    return proposal;
  }

  /** Call it when the term ends. */
  public void close() {
    sequencer.close();
  }

  private Optional<CompletableFuture<ShardResponse>> startProposal(ShardRequest request) {
    Write write = request.getCommand().getWrite();
    if (write.getMutationCase() == Write.MutationCase.MUTATION_NOT_SET) {
      return Optional.of(sequencer.logUnordered(write).thenApply(WriteSequencer::createResponse));
    }
    return readLeaderTime(group)
        .flatMap(
            now ->
                moveDeadline(write, now)
                    .map(moved -> logWhenCached(moved, moveConnectedTime(request, now))));
  }

  /** A disk read on the scheduler would delay every write of the shard. */
  private CompletableFuture<ShardResponse> logWhenCached(Write write, OptionalLong connectedNanos) {
    return group
        .prefetchRows(() -> ShardQueries.listObjectRowKeys(write))
        .thenCompose(_ -> logWhenDurable(write, connectedNanos, Redundancy.UNKNOWN));
  }

  /** A time on an unknown clock precedes every write. */
  private OptionalLong moveConnectedTime(ShardRequest request, ShardTime now) {
    if (!request.hasConnectedTime()) {
      return OptionalLong.empty();
    }
    ShardTime time = request.getConnectedTime();
    return OptionalLong.of(
        time.getTerm() == now.getTerm()
            ? time.getNanos()
            : loop.router()
                .findClock(shardId)
                .flatMap(clock -> clock.findLocalNanosBefore(time))
                .orElse(arrivals.getUnknownNanos()));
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
  private CompletableFuture<ShardResponse> logWhenDurable(
      Write write, OptionalLong connectedNanos, Redundancy previous) {
    if (write.getPutObject().getVerifyDurability()) {
      PutObject put = write.getPutObject();
      return logWhenDurable(
          write.toBuilder().setPutObject(put.toBuilder().clearInspectedReplicas()).build(),
          connectedNanos,
          previous,
          put.getFragmentsList(),
          put.getInspectedReplicasList(),
          _ -> List.of());
    }
    if (write.getPutPart().getVerifyDurability()) {
      PutPart put = write.getPutPart();
      return logWhenDurable(
          write.toBuilder().setPutPart(put.toBuilder().clearInspectedReplicas()).build(),
          connectedNanos,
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
          connectedNanos,
          previous,
          parts.listFragments(),
          complete.getInspectedReplicasList(),
          parts::listPartNumbersIn);
    }
    return logWrite(write, connectedNanos);
  }

  /**
   * {@code listPartNumbers} returns the named parts that have some of the given bytes. {@code
   * previous} is the write's last check, which was insufficient.
   */
  private CompletableFuture<ShardResponse> logWhenDurable(
      Write write,
      OptionalLong connectedNanos,
      Redundancy previous,
      List<Fragment> fragments,
      List<ReplicaInfo> inspectedReplicas,
      Function<ExtentTails, List<Integer>> listPartNumbers) {
    CompletableFuture<Redundancy> check =
        loop.createCatalogClient()
            .checkRedundancy(
                fragments, inspectedReplicas, write.getCompleteUpload().getRequiresHome())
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
            return logWrite(write, connectedNanos);
          }
          if (redundancy.lostBytes().isEmpty() && hasTimeForRepair(write.getDeadline())) {
            return Futures.sleep(scheduler, REPAIR_POLL_INTERVAL)
                .thenCompose(
                    _ ->
                        hasTimeForRepair(write.getDeadline())
                            ? logWhenDurable(write, connectedNanos, redundancy)
                            : logRefusal(write, redundancy)
                                .thenApply(WriteSequencer::createResponse));
          }
          return logRefusal(write, redundancy)
              .thenApply(
                  result -> nameLostParts(result, listPartNumbers.apply(redundancy.lostBytes())))
              .thenApply(WriteSequencer::createResponse);
        });
  }

  /** The refusal is logged, because another copy of this write may have passed. */
  private CompletableFuture<CommandResult> logRefusal(Write write, Redundancy redundancy) {
    return sequencer
        .logUnordered(write.toBuilder().setIsNotDurable(true).build())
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
    return hasTimeLeft(deadline, REFUSAL_MARGIN_MILLIS + 1);
  }

  private boolean hasTimeLeft(ShardTime deadline, long millis) {
    return readLeaderTime(group)
        .filter(now -> now.getTerm() == deadline.getTerm())
        .filter(now -> now.getMillis() + millis <= deadline.getMillis())
        .isPresent();
  }

  /** The state machine refuses a write past its deadline, so that one must delay no other. */
  private CompletableFuture<ShardResponse> logWrite(Write write, OptionalLong connectedNanos) {
    return hasTimeLeft(write.getDeadline(), 0)
        ? sequencer.submitWrite(write, connectedNanos)
        : sequencer.logUnordered(write).thenApply(WriteSequencer::createResponse);
  }
}

package io.homeward.shard.leader.session;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.extents.RecoverExtent;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.shard.leader.catalog.CatalogLog;
import io.homeward.shard.leader.catalog.LeaderEnvironment;
import io.homeward.storage.Placements;
import io.micrometer.core.instrument.Counter;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Settles the extents of a session that has ended. Once every shard has fenced the session, its
 * owner rows can only shrink, so a range without one, and without a queued release, is garbage,
 * unless it is among the {@link AwaitedRanges}. Every step may run twice, and on two leaders at
 * once.
 */
public final class SessionRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(SessionRecovery.class);
  private static final int EXTENTS_PER_ROUND = 8;

  private final LeaderEnvironment environment;
  private final CatalogLog log;
  private final String homeRegion;

  public SessionRecovery(LeaderEnvironment environment, CatalogLog log, String homeRegion) {
    this.environment = environment;
    this.log = log;
    this.homeRegion = homeRegion;
  }

  /** Fails if any shard is unreachable. */
  CompletableFuture<Void> recover(long sessionId) {
    return log.propose(CatalogCommand.newBuilder().setExpireSessionId(sessionId))
        .thenCompose(
            _ -> callAllShards(shardId -> environment.router().fenceSession(shardId, sessionId)))
        // An extent's owner rows are in all shards, so a loss in any of them counts.
        .thenCompose(losses -> fetchAwaitedRanges(sessionId, losses.contains(true)))
        .thenCompose(awaited -> settleExtents(sessionId, awaited))
        .thenCompose(_ -> log.propose(CatalogCommand.newBuilder().setForgetSessionId(sessionId)))
        .thenRun(
            () ->
                Counter.builder("homeward.sessions.recovered")
                    .description("Expired gateway sessions whose extents were recovered")
                    .register(environment.registry())
                    .increment());
  }

  /**
   * Returns the extent's unreleased ranges in ascending order. Fails if any shard is unreachable.
   */
  public CompletableFuture<List<ByteRange>> listCommittedRanges(long extentId) {
    return callAllShards(shardId -> environment.router().listUnreleasedRanges(shardId, extentId))
        .thenApply(
            rangesByShard ->
                rangesByShard.stream()
                    .flatMap(List::stream)
                    .sorted(Comparator.comparingLong(ByteRange::getOffset))
                    .toList());
  }

  private CompletableFuture<AwaitedRanges> fetchAwaitedRanges(
      long sessionId, boolean mayHaveLostCommits) {
    return mayHaveLostCommits
        ? log.read(catalog -> catalog.listUnsettledExtentIds(sessionId, Integer.MAX_VALUE))
            .thenCompose(
                extentIds ->
                    AwaitedRanges.fetchRanges(environment, homeRegion, Set.copyOf(extentIds)))
        : CompletableFuture.completedFuture(AwaitedRanges.createEmpty(environment));
  }

  private CompletableFuture<Void> settleExtents(long sessionId, AwaitedRanges awaited) {

    return log.read(catalog -> catalog.listUnsettledExtentIds(sessionId, EXTENTS_PER_ROUND))
        .thenCompose(
            extentIds ->
                extentIds.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : Futures.collectAll(
                            extentIds.stream().map(id -> settleExtent(id, awaited)).toList())
                        .thenCompose(_ -> settleExtents(sessionId, awaited)));
  }

  private CompletableFuture<Void> settleExtent(long extentId, AwaitedRanges awaited) {
    return listCommittedRanges(extentId)
        .thenCombine(
            log.getLocalState()
                .findExtent(extentId)
                .map(awaited::listStoredRanges)
                .orElseGet(() -> CompletableFuture.completedFuture(List.of())),
            SessionRecovery::mergeRanges)
        .thenCompose(
            owned -> {
              var recover =
                  RecoverExtent.newBuilder().setExtentId(extentId).addAllOwnedRanges(owned);
              return log.propose(CatalogCommand.newBuilder().setRecoverExtent(recover));
            })
        .thenRun(() -> LOG.debug("Recovered extentId={}", "%016x".formatted(extentId)));
  }

  /** Returns ascending and disjoint ranges. */
  private static List<ByteRange> mergeRanges(
      List<ByteRange> committedRanges, List<ByteRange> awaitedRanges) {
    RangeSet<Long> union = TreeRangeSet.create();
    Stream.concat(committedRanges.stream(), awaitedRanges.stream())
        .forEach(
            range ->
                union.add(Range.closedOpen(range.getOffset(), Placements.getEndOffset(range))));
    return union.asRanges().stream()
        .map(
            range ->
                ByteRange.newBuilder()
                    .setOffset(range.lowerEndpoint())
                    .setLength(range.upperEndpoint() - range.lowerEndpoint())
                    .build())
        .toList();
  }

  private <T> CompletableFuture<List<T>> callAllShards(IntFunction<CompletableFuture<T>> call) {
    List<Shard> shards = environment.view().getSnapshot().getShards(homeRegion);
    return Futures.collectAll(shards.stream().map(shard -> call.apply(shard.getId())).toList());
  }
}

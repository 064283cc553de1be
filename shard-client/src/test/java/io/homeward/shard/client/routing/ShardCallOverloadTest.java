package io.homeward.shard.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.homeward.cluster.view.ClusterHealth;
import io.homeward.cluster.view.NodeHealth;
import io.homeward.common.Cancellable;
import io.homeward.common.Deadlines;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.ShardLeader;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.index.ShardResponse;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcException;
import io.homeward.rpc.RpcException.Reason;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.TrafficClass;
import io.homeward.shard.api.IndexException;
import io.homeward.shard.api.IndexQueue;
import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a call does when the link to its shard cannot carry it. */
class ShardCallOverloadTest {
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  private record Attempt(CallOptions options, CompletableFuture<Object> response) {
    TrafficClass trafficClass() {
      return options.trafficClass();
    }
  }

  private final class RecordingClient implements RpcClient {
    @Override
    public Scheduler getScheduler() {
      return scheduler;
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite>
        CompletableFuture<Envelope<R>> callWithPayload(
            int nodeId, RpcMethod<Q, R> method, Envelope<Q> request, CallOptions options) {
      var response = new CompletableFuture<Object>();
      attempts.add(new Attempt(options, response));
      @SuppressWarnings("unchecked") // The tests answer only calls to shards.
      CompletableFuture<Envelope<R>> result = response.thenApply(each -> (Envelope<R>) each);
      return result;
    }

    @Override
    public void keepConnected(int nodeId, TrafficClass trafficClass) {}
  }

  private static final class NoNodeDown implements ClusterHealth {
    @Override
    public NodeHealth getHealth(int nodeId) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean isDown(int nodeId) {
      return false;
    }

    @Override
    public boolean isRegionReachable(String region) {
      return true;
    }

    @Override
    public Optional<Duration> findRoundTripTime(String region) {
      return Optional.empty();
    }

    @Override
    public Cancellable addListener(Scheduler scheduler, IntConsumer listener) {
      return () -> {};
    }
  }

  private final SimulatedScheduler scheduler = new SimulatedScheduler();
  private final List<Attempt> attempts = new ArrayList<>();
  private final QueueDelays delays = new QueueDelays(new LinkCongestion());
  private final ShardRoute route = createRoute();

  @Test
  void refusesAListingWhoseResponseWasDropped() {
    CompletableFuture<?> result = startCall(createListing());

    failLastAttempt(Reason.RESPONSE_DROPPED);

    assertThat(getStatus(result)).isEqualTo(IndexStatus.INDEX_STATUS_OVERLOADED);
    assertThat(attempts).hasSize(1);
    assertThat(getDelayNanos(IndexQueue.LISTINGS)).isGreaterThan(SECOND_NANOS / 2);
  }

  @Test
  void pacesABatchDeletionAndRefusesItIfItNeverLeft() {
    CompletableFuture<?> result = startCall(createBatchDeletion());

    failLastAttempt(Reason.REQUEST_DROPPED);

    assertThat(getStatus(result)).isEqualTo(IndexStatus.INDEX_STATUS_OVERLOADED);
    assertThat(attempts).map(Attempt::trafficClass).containsExactly(TrafficClass.READ);
    assertThat(getDelayNanos(IndexQueue.LARGE_WRITES)).isGreaterThan(SECOND_NANOS / 2);
  }

  @Test
  void doesNotRefuseAWriteThatMayHaveBeenApplied() {
    CompletableFuture<?> result = startCall(createBatchDeletion());

    failLastAttempt(Reason.RESPONSE_DROPPED);
    failLastAttempt(Reason.REQUEST_DROPPED);

    assertThat(getStatus(result)).isEqualTo(IndexStatus.INDEX_STATUS_UNAVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hedgesAListingUnlessTheLinkIsCongested(boolean isCongested) {
    if (isCongested) {
      var _ = startCall(createListing());
      failLastAttempt(Reason.RESPONSE_DROPPED);
      attempts.clear();
    }

    getStatus(startCall(createListing()));

    assertThat(attempts.size() == 1).isEqualTo(isCongested);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsATimeoutAsDelayOnlyIfTheShardHasALeader(boolean hasLeader) {
    ShardLeader.Builder leader = ShardLeader.newBuilder().setNodeId(1);
    leader.getTimeBuilder().setTerm(1);
    CompletableFuture<?> result = startCall(createListing());
    scheduler.runFor(Duration.ofSeconds(2));
    if (hasLeader) {
      route.observeLeader(leader.build(), scheduler.getNanoTime(), scheduler.getNanoTime());
    }

    assertThat(getStatus(result)).isEqualTo(IndexStatus.INDEX_STATUS_UNAVAILABLE);

    assertThat(getDelayNanos(IndexQueue.LISTINGS) > SECOND_NANOS).isEqualTo(hasLeader);
  }

  @Test
  void letsTheLinkShedOnlyTheCallsOfClients() {
    var catalogRequest = ShardRequest.newBuilder();
    catalogRequest.getQueryBuilder().getCatalogBuilder();

    var _ = startCall(createCommit(7000));
    var _ = startCall(createLookup());
    var _ = startCall(catalogRequest.build());

    assertThat(attempts).map(Attempt::trafficClass).containsOnly(TrafficClass.CONTROL);
    assertThat(attempts)
        .map(attempt -> attempt.options().isSheddable())
        .containsExactly(true, true, false);
  }

  @Test
  void refusesAHedgedCommitOnceAllItsAttemptsAreDroppedAndSlowsNoSmallOne() {
    CompletableFuture<?> result = startCall(createCommit(7000));
    scheduler.runUntil(() -> attempts.size() == 2, Duration.ofSeconds(3));

    attempts
        .getFirst()
        .response()
        .completeExceptionally(new RpcException(Reason.REQUEST_DROPPED, "test"));
    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(result).isNotDone();
    failLastAttempt(Reason.REQUEST_DROPPED);

    assertThat(getDelayNanos(IndexQueue.WRITES)).isZero();
    assertThat(getStatus(result)).isEqualTo(IndexStatus.INDEX_STATUS_OVERLOADED);
    assertThat(attempts).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 7000})
  void hedgesOnlySmallCommitsWhileLargeOnesAreDropped(int commitBytes) {
    var _ = startCall(createCommit(7000));
    failLastAttempt(Reason.REQUEST_DROPPED);
    attempts.clear();

    getStatus(startCall(createCommit(commitBytes)));

    assertThat(attempts.size() > 1).isEqualTo(commitBytes == 100);
  }

  @Test
  void hedgesNoLargeCommitAfterTheLeaderHasRefusedOne() {
    CompletableFuture<?> refused = startCall(createCommit(7000));
    attempts
        .getLast()
        .response()
        .complete(Envelope.of(ShardResponse.newBuilder().setIsOverloaded(true).build()));
    attempts.clear();

    var _ = startCall(createCommit(7000));
    getStatus(refused);

    assertThat(attempts).as("the repetition and the second commit").hasSize(2);
  }

  @Test
  void refusesALookupWhoseResponseWasDropped() {
    CompletableFuture<?> result = startCall(createLookup());

    failLastAttempt(Reason.RESPONSE_DROPPED);

    assertThat(getStatus(result)).isEqualTo(IndexStatus.INDEX_STATUS_OVERLOADED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesABatchDeletionIfTheLeaderHasRefusedEveryAttempt(boolean isFirstAttemptLost) {
    CompletableFuture<?> result = startCall(createBatchDeletion());
    if (isFirstAttemptLost) {
      failLastAttempt(Reason.CONNECTION_LOST);
    }

    while (!result.isDone()) {
      scheduler.runFor(Duration.ofMillis(180));
      attempts
          .getLast()
          .response()
          .complete(Envelope.of(ShardResponse.newBuilder().setIsOverloaded(true).build()));
      assertThat(route.getWriteDelay().getNanos(scheduler.getNanoTime())).isZero();
    }

    assertThat(getStatus(result))
        .isEqualTo(
            isFirstAttemptLost
                ? IndexStatus.INDEX_STATUS_UNAVAILABLE
                : IndexStatus.INDEX_STATUS_OVERLOADED);
  }

  private static ShardRequest createCommit(int commitBytes) {
    var request = ShardRequest.newBuilder();
    request
        .getCommandBuilder()
        .getWriteBuilder()
        .getPutObjectBuilder()
        .setKey("k".repeat(commitBytes));
    return request.build();
  }

  private static ShardRequest createLookup() {
    var request = ShardRequest.newBuilder();
    request.getQueryBuilder().setBucketId(1).getLookupBuilder();
    return request.build();
  }

  private CompletableFuture<?> startCall(ShardRequest request) {
    long deadlineNanos = scheduler.getNanoTime() + Deadlines.INDEX_REQUEST.toNanos();
    return new ShardCall(new RecordingClient(), route, () -> request, deadlineNanos).start();
  }

  private void failLastAttempt(Reason reason) {
    attempts.getLast().response().completeExceptionally(new RpcException(reason, "test"));
  }

  private IndexStatus getStatus(CompletableFuture<?> result) {
    scheduler.runUntil(result::isDone, Duration.ofMinutes(1));
    return ((IndexException) result.exceptionNow()).getStatus();
  }

  private long getDelayNanos(IndexQueue queue) {
    return delays.getMeter(queue).getNanos(scheduler.getNanoTime());
  }

  private ShardRoute createRoute() {
    Shard.Builder shard = Shard.newBuilder().setId(1).setHomeRegion("sin");
    shard.getPlacementBuilder().addAllVoterNodeIds(List.of(1, 2, 3));
    return new ShardRoute(shard.build(), new NoNodeDown(), delays);
  }

  private static ShardRequest createListing() {
    var request = ShardRequest.newBuilder();
    request.getQueryBuilder().getListBuilder();
    return request.build();
  }

  private static ShardRequest createBatchDeletion() {
    var request = ShardRequest.newBuilder();
    var deletions = request.getCommandBuilder().getWriteBuilder().getDeleteObjectsBuilder();
    for (int index = 0; index < 128; index++) {
      deletions.addObjectsBuilder().setKey("k".repeat(100) + index);
    }
    return request.build();
  }
}

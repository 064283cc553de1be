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
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcException;
import io.homeward.rpc.RpcException.Reason;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.TrafficClass;
import io.homeward.shard.api.IndexException;
import io.homeward.shard.api.IndexQueue;
import io.homeward.testkit.KnownBug;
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

  private record Attempt(TrafficClass trafficClass, CompletableFuture<?> response) {}

  private final class RecordingClient implements RpcClient {
    @Override
    public Scheduler getScheduler() {
      return scheduler;
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite>
        CompletableFuture<Envelope<R>> callWithPayload(
            int nodeId, RpcMethod<Q, R> method, Envelope<Q> request, CallOptions options) {
      var response = new CompletableFuture<Envelope<R>>();
      attempts.add(new Attempt(options.trafficClass(), response));
      return response;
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
  private final QueueDelays delays = new QueueDelays();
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
  void pacesNoSmallCommit() {
    assertPacingOfManyCommits(100);
  }

  /** Unpaced commits wait in the sockets, where nothing can drop them once they have expired. */
  @Test
  @KnownBug(failureMessage = "pacing of the last commit")
  void pacesCommitsThatAreLargeAndMany() {
    assertPacingOfManyCommits(7000);
  }

  private void assertPacingOfManyCommits(int commitBytes) {
    var request = ShardRequest.newBuilder();
    request
        .getCommandBuilder()
        .getWriteBuilder()
        .getPutObjectBuilder()
        .setKey("k".repeat(commitBytes));

    for (int count = 0; count < 1000; count++) {
      var _ = startCall(request.build());
    }

    assertThat(attempts.getFirst().trafficClass().isPaced()).isFalse();
    assertThat(attempts.getLast().trafficClass().isPaced())
        .as("pacing of the last commit")
        .isEqualTo(commitBytes > 1000);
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

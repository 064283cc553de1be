package io.homeward.shard.leader;

import static io.homeward.protocol.index.IndexStatus.INDEX_STATUS_EXPIRED;
import static io.homeward.protocol.index.IndexStatus.INDEX_STATUS_NO_SUCH_KEY;
import static io.homeward.shard.leader.SimulatedIndex.BUCKET;
import static io.homeward.shard.leader.SimulatedIndex.ROUND_TRIP;
import static io.homeward.shard.leader.SimulatedIndex.hash;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.Futures;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.ListPartsRequest;
import io.homeward.protocol.index.PutPart;
import io.homeward.protocol.index.PutTags;
import io.homeward.protocol.index.Requester;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.index.ShardResponse;
import io.homeward.protocol.object.PartInfo;
import io.homeward.protocol.object.Tag;
import io.homeward.protocol.object.UploadCompletion;
import io.homeward.protocol.object.UploadInfo;
import io.homeward.shard.api.BucketRef;
import io.homeward.shard.api.IndexQueue;
import io.homeward.shard.client.PendingWrite;
import io.homeward.shard.client.PendingWrite.Resolution;
import io.homeward.shard.leader.SimulatedIndex.Client;
import io.homeward.testkit.KnownBug;
import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes whose client disconnects, and what other writes pay. Times here are virtual. */
class AbandonedWriteTest {
  private static final Duration ONE_ROUND_TRIP = ROUND_TRIP.plusMillis(10);
  private static final Duration TWO_ROUND_TRIPS = ONE_ROUND_TRIP.multipliedBy(2);

  private final SimulatedIndex cluster = new SimulatedIndex();
  private final SimulatedScheduler scheduler = cluster.scheduler;
  private final Client distant = cluster.new Client(6);
  private final Client nearby = createClientAtHome(7);
  private final int shardId = cluster.getShardId("key");
  private final AtomicBoolean isConnected = new AtomicBoolean(true);
  private final BucketRef connection =
      new BucketRef(
          BUCKET.bucketId(),
          BUCKET.homeRegion(),
          BUCKET.mapVersion(),
          0,
          OptionalLong.empty(),
          Bucket.getDefaultInstance(),
          Requester.getDefaultInstance(),
          isConnected::get);

  @ParameterizedTest
  @ValueSource(ints = {0, 1000})
  void putOnTheLinkDoesNotOvertakeLaterWrite(int extraDelayMillis) {
    delayDistantGateway(Duration.ofMillis(extraDelayMillis));

    PendingWrite<?> abandoned = startPutAndDisconnect();
    nearby.put("key", "new");

    cluster.assertStatus(abandoned.answer(), INDEX_STATUS_EXPIRED);
    assertThat(abandoned.resolution()).isCompletedWithValue(Resolution.REJECTED);
    assertKeyHasNewContent();
  }

  @Test
  void putOnTheLinkDoesNotOvertakeLaterWriteThroughTheSameGateway() {
    delayDistantGateway(Duration.ofMillis(20));
    startPutAndDisconnect();
    delayDistantGateway(Duration.ZERO);
    distant.put("key", "new");

    assertKeyHasNewContent();
  }

  @Test
  void putOnTheLinkDoesNotOvertakeDeleteOfMissingKey() {
    startPutAndDisconnect();
    scheduler.await(nearby.index.deleteObjects(nearby.sessionId, BUCKET, createDeletes("key")));
    scheduler.runFor(Duration.ofSeconds(10));

    cluster.assertStatus(nearby.startLookup("key"), INDEX_STATUS_NO_SUCH_KEY);
  }

  @Test
  void batchDeleteOnTheLinkDoesNotOvertakeLaterWrite() {
    distant.index.deleteObjects(
        distant.sessionId, connection, createDeletes(cluster.createKeyOfShard(shardId), "key"));
    disconnect();
    nearby.put("key", "new");

    assertKeyHasNewContent();
  }

  @Test
  void tagsOnTheLinkDoNotOvertakeLaterWrite() {
    var tags = PutTags.newBuilder().setKey("key").addTags(Tag.newBuilder().setKey("expires"));
    distant.index.putTags(distant.sessionId, connection, tags.build());
    disconnect();
    nearby.put("key", "new");
    scheduler.runFor(Duration.ofSeconds(10));

    assertThat(scheduler.await(nearby.startLookup("key")).getInfo().getMetadata().getTagsList())
        .isEmpty();
  }

  @Test
  void partOnTheLinkDoesNotOvertakeItsReplacement() {
    String uploadId = createUpload();
    startPart(distant, connection, uploadId, 1, "old");
    disconnect();
    scheduler.await(startPart(nearby, BUCKET, uploadId, 1, "new"));
    scheduler.runFor(Duration.ofSeconds(10));

    var request =
        ListPartsRequest.newBuilder().setKey("key").setUploadId(uploadId).setMaxPartCount(1);
    assertThat(
            scheduler.await(nearby.index.listParts(BUCKET, request.build())).getParts(0).getMd5())
        .isEqualTo(hash("new"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completionOrAbortOnTheLinkDoesNotOvertakeLaterPart(boolean isAbort) {
    String uploadId = createUpload();
    scheduler.await(startPart(nearby, BUCKET, uploadId, 1, "first"));
    scheduler.runFor(Duration.ofSeconds(1));
    var completion = UploadCompletion.newBuilder().setUploadId(uploadId);
    completion.addPartsBuilder().setPartNumber(1).setMd5(hash("first"));
    CompletableFuture<?> abandoned =
        isAbort
            ? distant.index.abortUpload(distant.sessionId, connection, "key", uploadId)
            : distant.index.completeUpload(
                distant.sessionId, connection, "key", completion.build());
    disconnect();
    scheduler.await(startPart(nearby, BUCKET, uploadId, 2, "second"));

    cluster.assertStatus(abandoned, INDEX_STATUS_EXPIRED);
    var request =
        ListPartsRequest.newBuilder().setKey("key").setUploadId(uploadId).setMaxPartCount(2);
    assertThat(scheduler.await(nearby.index.listParts(BUCKET, request.build())).getPartsList())
        .hasSize(2);
  }

  @Test
  void abortsAnUploadInOneRoundTripRightAfterItsPart() {
    String uploadId = createUpload();
    scheduler.await(startPart(distant, BUCKET, uploadId, 1, "first"));
    long startNanos = scheduler.getNanoTime();

    scheduler.await(distant.index.abortUpload(distant.sessionId, BUCKET, "key", uploadId));

    assertThat(scheduler.getNanoTime() - startNanos).isLessThan(ONE_ROUND_TRIP.toNanos());
  }

  @Test
  void putOnTheLinkDoesNotOvertakeWriteOfPreviousLeader() {
    delayDistantGateway(Duration.ofSeconds(1));
    startPutAndDisconnect();
    nearby.put("key", "new");
    cluster.consensus.electLeader(shardId, 5);

    assertKeyHasNewContent();
  }

  /** This much holds during a rolling upgrade too. */
  @Test
  void resendsNoWriteAfterTheDisconnect() {
    cluster.view.update(map -> FeatureVersion.setVersion(map, FeatureVersion.V4));
    distant.put("key", "initial");
    cluster.network.setDropFilter(message -> message.sourceNodeId() == distant.nodeId);
    PendingWrite<?> abandoned = startPutAndDisconnect();
    nearby.put("key", "new");
    scheduler.runFor(Duration.ofSeconds(1));
    cluster.network.setDropFilter(_ -> false);

    assertKeyHasNewContent();
    assertThat(abandoned.resolution()).isCompletedWithValue(Resolution.REJECTED);
  }

  /** The store cannot tell this from a second client whose write began later. */
  @Test
  @KnownBug(failureMessage = "version after an abandoned write")
  void putDoesNotOvertakeLaterWriteIfTheCloseNeverArrives() {
    distant.index.putObject(distant.sessionId, connection, distant.createPut("key", "old").build());
    scheduler.runFor(Duration.ofMillis(1));
    nearby.put("key", "new");

    assertKeyHasNewContent();
  }

  @Test
  void reportsWriteThatCommittedBeforeItsAbort() {
    cluster.network.setDropFilter(message -> message.targetNodeId() == distant.nodeId);
    PendingWrite<?> abandoned = startPutAndDisconnect();
    scheduler.runFor(Duration.ofSeconds(1));
    cluster.network.setDropFilter(_ -> false);

    assertThat(scheduler.await(abandoned.resolution())).isEqualTo(Resolution.ACCEPTED);
  }

  @Test
  void sendsNothingForClientThatHasAlreadyDisconnected() {
    disconnect();

    cluster.assertStatus(startPutAndDisconnect().answer(), INDEX_STATUS_EXPIRED);
    scheduler.runFor(Duration.ofSeconds(10));
    cluster.assertStatus(nearby.startLookup("key"), INDEX_STATUS_NO_SUCH_KEY);
  }

  @Test
  void overwritesItsOwnWriteInOneRoundTrip() {
    for (int index = 0; index < 20; index++) {
      assertThat(scheduler.await(timePut(distant, "key"))).isLessThan(ONE_ROUND_TRIP);
    }
  }

  /** The gateway's last sample of the leader's clock is then older than the previous write. */
  @Test
  void overwritesRecentWriteThroughIdleGatewayInOneRoundTrip() {
    for (int index = 0; index < 30; index++) {
      scheduler.runFor(Duration.ofMillis(100L * index));
      nearby.put("key", "value");
      scheduler.runFor(Duration.ofMillis(400));

      assertThat(scheduler.await(timePut(distant, "key"))).isLessThan(ONE_ROUND_TRIP);
    }
  }

  @Test
  void writesQuietKeyInOneRoundTripWhileBusyShardChangesItsLeader() {
    scheduler.scheduleRepeatedly(Duration.ofMillis(5), () -> timePut(nearby, "key"));
    scheduler.schedule(Duration.ofMillis(50), () -> cluster.consensus.electLeader(shardId, 5));

    assertThat(scheduler.await(timePut(distant, cluster.createKeyOfShard(shardId))))
        .isLessThan(ONE_ROUND_TRIP);
  }

  @Test
  void commitsConcurrentPartsInOneRoundTrip() {
    String uploadId = createUpload();
    long startNanos = scheduler.getNanoTime();

    scheduler.await(
        Futures.collectAll(
            Stream.of(1, 2, 3)
                .map(part -> startPart(distant, BUCKET, uploadId, part, "x"))
                .toList()));

    assertThat(scheduler.getNanoTime() - startNanos).isLessThan(ONE_ROUND_TRIP.toNanos());
  }

  @Test
  void commitsEveryWriteOfBusyKeyWithinTwoRoundTrips() {
    List<CompletableFuture<Duration>> distantWaits = new ArrayList<>();
    List<CompletableFuture<Duration>> nearbyWaits = new ArrayList<>();
    for (int index = 0; index < 1000; index++) {
      distantWaits.add(timePut(distant, "key"));
      nearbyWaits.add(timePut(nearby, "key"));
      scheduler.runFor(Duration.ofMillis(2));
    }

    assertThat(awaitLongest(distantWaits)).isLessThan(TWO_ROUND_TRIPS);
    assertThat(awaitLongest(nearbyWaits)).isLessThan(ONE_ROUND_TRIP);
    assertThat(nearby.index.getQueueDelayNanos("sin", IndexQueue.WRITES))
        .as("the delay that admission sees")
        .isLessThan(Duration.ofMillis(10).toNanos());
  }

  @Test
  void commitsEveryWriteOfBusyKeyOverSlowLink() {
    delayDistantGateway(Duration.ofMillis(1200));
    scheduler.scheduleRepeatedly(Duration.ofMillis(20), () -> timePut(nearby, "key"));

    for (int index = 0; index < 5; index++) {
      assertThat(scheduler.await(timePut(distant, "key"))).isLessThan(Duration.ofSeconds(3));
    }
  }

  @Test
  void stopsWaitingForGatewayThatSendsNoCheck() {
    distant.startPut(distant.createPut("key", "old"));
    cluster.network.setDropFilter(message -> message.sourceNodeId() == distant.nodeId);
    scheduler.runFor(Duration.ofMillis(1));
    nearby.put("key", "first");
    scheduler.runFor(ROUND_TRIP);

    assertThat(scheduler.await(timePut(nearby, "key"))).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void lateCopyOfCommittedWriteDelaysNoOtherWrite() {
    var copyCount = new AtomicInteger();
    var checkCount = new AtomicInteger();
    cluster.network.setExtraDelay(
        message -> {
          if (message.body() instanceof ShardResponse response
              && response.getNeedsConnectionCheck()) {
            checkCount.incrementAndGet();
          }
          boolean isFirstCopy =
              message.body() instanceof ShardRequest request
                  && request.getCommand().hasWrite()
                  && copyCount.getAndIncrement() == 0;
          return Duration.ofSeconds(isFirstCopy ? 1 : 0);
        });

    distant.put("key", "value");
    scheduler.runFor(Duration.ofSeconds(2));

    assertThat(checkCount).hasValue(0);
  }

  private Client createClientAtHome(int nodeId) {
    Function<Integer, Boolean> isAtHome = id -> id <= 5 || id == nodeId;
    cluster.network.setDelay(
        (source, target) ->
            isAtHome.apply(source).equals(isAtHome.apply(target))
                ? Duration.ofNanos(200_000)
                : ROUND_TRIP.dividedBy(2));
    return cluster.new Client(nodeId);
  }

  private void delayDistantGateway(Duration delay) {
    cluster.network.setExtraDelay(
        message -> message.sourceNodeId() == distant.nodeId ? delay : Duration.ZERO);
  }

  private PendingWrite<?> startPutAndDisconnect() {
    PendingWrite<?> write =
        distant.index.putObject(
            distant.sessionId, connection, distant.createPut("key", "old").build());
    disconnect();
    return write;
  }

  private void disconnect() {
    isConnected.set(false);
    scheduler.runFor(Duration.ofMillis(1));
  }

  private void assertKeyHasNewContent() {
    scheduler.runFor(Duration.ofSeconds(10));
    assertThat(nearby.getMd5("key")).as("version after an abandoned write").isEqualTo(hash("new"));
  }

  private CompletableFuture<Duration> timePut(Client client, String key) {
    long startNanos = scheduler.getNanoTime();
    return client
        .startPut(client.createPut(key, "value"))
        .answer()
        .thenApply(_ -> Duration.ofNanos(scheduler.getNanoTime() - startNanos));
  }

  private Duration awaitLongest(List<CompletableFuture<Duration>> waits) {
    return Collections.max(scheduler.await(Futures.collectAll(waits)));
  }

  private String createUpload() {
    var upload = UploadInfo.newBuilder().setKey("key").build();
    return scheduler
        .await(nearby.index.createUpload(nearby.sessionId, BUCKET, upload))
        .getUploadId();
  }

  private static CompletableFuture<PartInfo> startPart(
      Client client, BucketRef bucket, String uploadId, int partNumber, String content) {
    var put =
        PutPart.newBuilder()
            .setKey("key")
            .setUploadId(uploadId)
            .setPart(
                PartInfo.newBuilder()
                    .setPartNumber(partNumber)
                    .setSize(content.length())
                    .setMd5(hash(content)))
            .addFragments(client.allocateFragment(content.length()));
    return client.index.putPart(client.sessionId, bucket, put.build()).answer();
  }

  private static List<DeleteObject> createDeletes(String... keys) {
    return Stream.of(keys).map(key -> DeleteObject.newBuilder().setKey(key).build()).toList();
  }
}

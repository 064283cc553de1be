package io.homeward.gateway;

import static io.homeward.gateway.FakeCatalog.ROUND_TRIP_TIME;
import static io.homeward.gateway.GatewayFixture.GATEWAY_NODE_ID;
import static io.homeward.gateway.GatewayFixture.LAST_NODE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.view.NodeHealth;
import io.homeward.gateway.common.GatewaySettings;
import io.homeward.objectapi.ObjectStoreException.Reason;
import io.homeward.objectapi.UploadSink;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.shard.client.PendingWrite.Resolution;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UploadTest {
  private GatewayFixture fixture =
      new GatewayFixture(GatewaySettings.DEFAULTS.withNearbyCoding(false), 1);
  private final byte[] thumbnail = fixture.createContent(20_000);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 20_000, 1 << 20, (1 << 20) + 1, 5_000_000})
  void storesNearbyAndAnswersAfterOneRoundTrip(int size) {
    byte[] content = fixture.createContent(size);

    assertThat(fixture.putObject("key", content)).isLessThan(ROUND_TRIP_TIME.plusMillis(25));

    assertThat(fixture.getObject("key")).isEqualTo(content);
    assertThat(fixture.index.objects.get("key").getFragmentsCount()).isEqualTo(Math.min(size, 1));
    fixture.assertNoByteIsLeaked();
  }

  @Test
  void hedgesAroundEachPausedNodeWithoutRegistration() {
    for (int nodeId = GATEWAY_NODE_ID + 1; nodeId <= LAST_NODE_ID; nodeId++) {
      fixture.putObject("before", thumbnail);
      fixture.processes.get(nodeId).pause(Duration.ofSeconds(1));

      assertThat(fixture.putObject("key", thumbnail)).isLessThan(ROUND_TRIP_TIME.plusMillis(50));

      assertThat(fixture.listNodeIds("key")).doesNotContain(nodeId);
      fixture.scheduler.runFor(Duration.ofSeconds(1));
    }
    fixture.assertNoByteIsLeaked();
  }

  @Test
  void limitsHedgesButLeavesNoChunkOnPausedNode() {
    fixture.putObject("before", thumbnail);
    fixture.processes.get(fixture.findOtherNodeId("before")).pause(Duration.ofSeconds(20));
    var puts =
        IntStream.range(0, 300).mapToObj(i -> fixture.startPut("key" + i, thumbnail)).toList();

    fixture.scheduler.runFor(Duration.ofSeconds(1));
    assertThat(puts).filteredOn(CompletableFuture::isDone).hasSize(128);
    fixture.scheduler.runFor(Duration.ofSeconds(2));
    assertThat(puts).allSatisfy(put -> assertThat(put).isCompleted());
    fixture.assertNoByteIsLeaked();
  }

  @Test
  void neverAcknowledgesBytesThatOneReplicaFailedToSync() {
    fixture.putObject("before", thumbnail);
    int failingNodeId = fixture.findOtherNodeId("before");
    fixture.disks.get(failingNodeId).setFailingWrites(true);

    fixture.putObject("key", thumbnail);

    assertThat(fixture.listNodeIds("key")).hasSize(3).doesNotContain(failingNodeId);
    fixture.assertNoByteIsLeaked();
  }

  @Test
  void releasesRangesOfAbortedAndRejectedUploads() {
    UploadSink<ObjectInfo> sink = fixture.scheduler.await(fixture.beginUpload("key", 3 << 20));
    int firstChunkLength = 3 << 19;
    fixture.scheduler.await(GatewayFixture.writeContent(sink, fixture.createContent(2 << 20)));
    fixture.scheduler.runFor(Duration.ofSeconds(1));
    sink.abort();
    fixture.index.nextStatuses.add(IndexStatus.INDEX_STATUS_PRECONDITION_FAILED);

    assertThat(fixture.awaitFailure(fixture.startPut("key", thumbnail)))
        .isEqualTo(Reason.PRECONDITION_FAILED);

    fixture.assertNoByteIsLeaked();
    assertThat(fixture.catalog.countReleasedBytes()).isEqualTo(firstChunkLength + thumbnail.length);
  }

  @Test
  void keepsRangesOfUnansweredCommitUntilItIsResolved() {
    fixture.index.nextStatuses.add(IndexStatus.INDEX_STATUS_UNAVAILABLE);
    assertThat(fixture.awaitFailure(fixture.startPut("key", thumbnail)))
        .isEqualTo(Reason.UNAVAILABLE);
    fixture.scheduler.runFor(Duration.ofMinutes(2));
    assertThat(fixture.catalog.countReleasedBytes()).isZero();
    assertThat(fixture.catalog.rows.values()).noneMatch(row -> row.isSettled);

    fixture.index.lastResolution.complete(Resolution.REJECTED);

    fixture.assertNoByteIsLeaked();
    assertThat(fixture.catalog.countReleasedBytes()).isEqualTo(thumbnail.length);
  }

  @Test
  void commitsSameRangesAgainAfterStaleMap() {
    fixture.index.nextStatuses.add(IndexStatus.INDEX_STATUS_STALE_MAP);

    fixture.putObject("key", thumbnail);

    fixture.assertNoByteIsLeaked();
    assertThat(fixture.catalog.countReleasedBytes()).isZero();
  }

  @Test
  void refusesCommitAfterKeyWasRevoked() {
    CompletableFuture<ObjectInfo> put = fixture.startPut("key", thumbnail);
    fixture.view.update(map -> map.clearAccessKeys());

    assertThat(fixture.awaitFailure(put)).isEqualTo(Reason.ACCESS_WITHDRAWN);
    fixture.assertNoByteIsLeaked();
  }

  @Test
  void asksIndexToVerifyOldBytes() {
    UploadSink<ObjectInfo> sink = fixture.scheduler.await(fixture.beginUpload("old", 20_000));
    GatewayFixture.writeContent(sink, thumbnail);
    fixture.scheduler.runFor(Duration.ofSeconds(5));
    fixture.scheduler.await(GatewayFixture.commitContent(sink, thumbnail));
    fixture.putObject("fresh", thumbnail);

    assertThat(fixture.index.objects.get("old").getVerifyDurability()).isTrue();
    assertThat(fixture.index.objects.get("fresh").getVerifyDurability()).isFalse();
    fixture.assertNoByteIsLeaked();
  }

  @Test
  void opensNewSessionAfterExpiry() {
    fixture.catalog.expireSession();

    assertThat(fixture.awaitFailure(fixture.startPut("key", thumbnail)))
        .isEqualTo(Reason.UNAVAILABLE);
    fixture.putObject("key", thumbnail);

    assertThat(fixture.getObject("key")).isEqualTo(thumbnail);
  }

  @Test
  void refusesWithinFiveSecondsWhileHomeIsUnreachable() {
    fixture.catalog.isReachable = false;
    long startNanos = fixture.scheduler.getNanoTime();

    assertThat(fixture.awaitFailure(fixture.startPut("key", thumbnail)))
        .isEqualTo(Reason.UNAVAILABLE);

    assertThat(Duration.ofNanos(fixture.scheduler.getNanoTime() - startNanos))
        .isLessThan(Duration.ofSeconds(5));
    assertThat(fixture.gateway.isReadyForUploads(Readiness.ANY_HOME)).isFalse();
    assertThat(fixture.gateway.isReadyForReads(Readiness.ANY_HOME)).isFalse();
  }

  @Test
  void failsUploadWhoseAppendsHangOnceHomeIsUnreachable() {
    for (int nodeId = GATEWAY_NODE_ID + 1; nodeId <= LAST_NODE_ID; nodeId++) {
      fixture.processes.get(nodeId).pause(Duration.ofMinutes(1));
    }
    var put = fixture.startPut("key", thumbnail);
    fixture.scheduler.runFor(Duration.ofSeconds(2));
    assertThat(put).isNotDone();

    fixture.catalog.isReachable = false;
    fixture.scheduler.runFor(Duration.ofSeconds(1));

    assertThat(put).isDone();
    assertThat(fixture.awaitFailure(put)).isEqualTo(Reason.UNAVAILABLE);
  }

  @Test
  void writesToNextRegionWithFewerThanThreeLiveNodes() {
    for (int nodeId = GATEWAY_NODE_ID + 2; nodeId <= LAST_NODE_ID; nodeId++) {
      fixture.network.removeNode(nodeId);
      fixture.health.setDown(nodeId, Duration.ofSeconds(3));
    }

    fixture.putObject("key", thumbnail);

    assertThat(fixture.locateFirstExtent("key").getRegion()).isEqualTo("sin");
    assertThat(fixture.getObject("key")).isEqualTo(thumbnail);
    fixture.assertNoByteIsLeaked();
  }

  @Test
  void writesToNextRegionWhileNoPeerAnswers() {
    fixture.health.setIsolated(true);
    for (int nodeId = GATEWAY_NODE_ID + 1; nodeId <= LAST_NODE_ID; nodeId++) {
      fixture.network.removeNode(nodeId);
      fixture.health.setHealth(nodeId, NodeHealth.UNKNOWN);
    }

    // Probes that stay unanswered for 3 s would also move the upload.
    assertThat(fixture.putObject("key", thumbnail)).isLessThan(Duration.ofSeconds(2));

    assertThat(fixture.locateFirstExtent("key").getRegion()).isEqualTo("sin");
  }

  @Test
  void shipsHomeFirstInTwoRoundTrips() {
    fixture.view.update(map -> map.getBucketsBuilder(0).setShipHomeFirst(true));
    fixture.scheduler.runFor(Duration.ofSeconds(1));
    byte[] content = fixture.createContent(5_000_000);

    assertThat(fixture.putObject("key", content))
        .isLessThan(ROUND_TRIP_TIME.multipliedBy(2).plusMillis(25));

    assertThat(fixture.listNodeIds("key")).allMatch(GatewayFixture::isHome);
    assertThat(fixture.getObject("key")).isEqualTo(content);
    fixture.assertNoByteIsLeaked();
  }

  @Test
  void codesLargeUploadsNearbyAndReleasesPadding() {
    fixture = new GatewayFixture(GatewaySettings.DEFAULTS.withNearbyCoding(true), 1);
    byte[] content = fixture.createContent(5_000_000);

    fixture.putObject("key", content);
    fixture.listNodeIds("key").stream()
        .filter(nodeId -> nodeId != GATEWAY_NODE_ID)
        .limit(2)
        .forEach(fixture.network::removeNode);

    assertThat(fixture.listNodeIds("key")).hasSize(6);
    assertThat(fixture.getObject("key")).isEqualTo(content);
    fixture.assertNoByteIsLeaked();
  }

  @Test
  void learnsOfExtentsWhoseRegistrationReplyWasLost() {
    fixture.catalog.isLosingRegistrationReplies = true;
    fixture.putObject("key", thumbnail);
    fixture.scheduler.runFor(Duration.ofSeconds(5));
    fixture.catalog.isLosingRegistrationReplies = false;
    fixture.scheduler.runFor(Duration.ofSeconds(1));

    fixture.scheduler.await(fixture.gateway.shutDown());

    assertThat(fixture.catalog.rows.values()).allMatch(row -> row.sealedLength >= 0);
  }

  @Test
  void sealsAndSettlesEverythingAtShutdown() {
    fixture.putObject("key", thumbnail);

    fixture.scheduler.await(fixture.gateway.shutDown());

    fixture.catalog.assertEveryByteIsAccountedFor();
    assertThat(fixture.catalog.rows.values()).allMatch(row -> row.sealedLength >= 0);
    assertThat(fixture.awaitFailure(fixture.startPut("late", thumbnail)))
        .isEqualTo(Reason.UNAVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void storesEveryUploadAndLeaksNothingUnderPausesAndLostMessages(long seed) {
    fixture = new GatewayFixture(GatewaySettings.DEFAULTS.withNearbyCoding(seed % 2 == 0), seed);
    fixture.network.setFaults(0.005, 0, Duration.ZERO);
    Map<String, byte[]> contents = new HashMap<>();
    Map<String, CompletableFuture<ObjectInfo>> puts = new HashMap<>();
    for (int i = 0; i < 150; i++) {
      byte[] content =
          fixture.createContent(fixture.random.nextInt(i % 15 == 0 ? 4 << 20 : 40_000));
      contents.put("key" + i, content);
      puts.put("key" + i, fixture.startPut("key" + i, content));
      if (i % 10 == 0) {
        fixture
            .processes
            .get(fixture.random.nextInt(GATEWAY_NODE_ID, LAST_NODE_ID + 1))
            .pause(Duration.ofMillis(fixture.random.nextInt(3000)));
      }
      fixture.scheduler.runFor(Duration.ofMillis(fixture.random.nextInt(100)));
    }

    puts.values().forEach(fixture.scheduler::await);

    fixture.network.setFaults(0, 0, Duration.ZERO);
    fixture.assertNoByteIsLeaked();
    contents.forEach((key, content) -> assertThat(fixture.getObject(key)).isEqualTo(content));
  }
}

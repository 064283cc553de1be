package io.homeward.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.testing.InMemoryClusterHealth;
import io.homeward.cluster.view.NodeHealth;
import io.homeward.cluster.view.NodeHealth.Liveness;
import io.homeward.gateway.common.GatewaySettings;
import io.homeward.objectapi.ObjectStoreException.Reason;
import io.homeward.objectapi.RequestKind;
import io.homeward.objectapi.UploadSink;
import io.homeward.protocol.object.ObjectInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BackpressureTest {
  private static final int LARGE_SIZE = 5 << 20;

  private final GatewayFixture fixture = new GatewayFixture(GatewaySettings.DEFAULTS, 1);

  @Test
  void admitsAtOnceBelowSoftWatermark() {
    fixture.setFillRatio(0.69);

    assertThat(beginUploads(50, LARGE_SIZE)).allSatisfy(upload -> assertThat(upload).isCompleted());
  }

  @Test
  void refusesBurstBelowSoftWatermarkThatExceedsTheFreeSpace() {
    fixture.setFillRatio(0.69);

    assertThat(beginUploads(500, LARGE_SIZE).getLast())
        .as("last upload of a burst that exceeds all free space")
        .isCompletedExceptionally();
  }

  @Test
  void delaysAndThenRefusesAboveSoftWatermark() {
    fixture.setFillRatio(0.8);

    var uploads = beginUploads(50, LARGE_SIZE);

    assertThat(uploads.get(0)).isCompleted();
    assertThat(uploads.get(1)).isNotDone();
    assertThat(fixture.awaitFailure(uploads.getLast())).isEqualTo(Reason.SLOW_DOWN);
    assertThat(fixture.beginUpload("small", 20_000)).isCompleted();
    fixture.scheduler.await(uploads.get(1));
  }

  @Test
  void refusesDelayedUploadIfTheDisksReachTheHardWatermarkMeanwhile() {
    fixture.setFillRatio(0.89);
    var delayed = beginUploads(2, LARGE_SIZE).getLast();
    assertThat(delayed).isNotDone();

    fixture.setFillRatio(0.93);

    assertThat(fixture.awaitFailure(delayed)).isEqualTo(Reason.SLOW_DOWN);
  }

  @Test
  void countsAdmittedBytesThatAreNotOnDiskYet() {
    fixture.setFillRatio(0.89);

    var uploads = beginUploads(2, 500 << 20);
    fixture.scheduler.runFor(Duration.ofSeconds(5));

    assertThat(uploads.getFirst()).isCompleted();
    assertThat(uploads.getLast())
        .as("uploads that start although the first one takes all free space")
        .isCompletedExceptionally();
  }

  @Test
  void admitsUploadOnceTheReservationOfAStalledOneHasExpired() {
    fixture.setFillRatio(0.89);
    assertThat(fixture.beginUpload("stalled", 500 << 20)).isCompleted();

    fixture.scheduler.runFor(Duration.ofSeconds(6));

    assertThat(fixture.beginUpload("next", LARGE_SIZE)).isCompleted();
  }

  @Test
  void delaysNoThumbnailWhileLargeUploadsAreSlowedOrRefused() {
    fixture.setFillRatio(0.89);
    assertThat(beginUploads(50, LARGE_SIZE).getLast()).isCompletedExceptionally();
    assertThat(beginUploads(200, 500_000)).allSatisfy(upload -> assertThat(upload).isCompleted());

    fixture.setFillRatio(0.95);
    assertThat(fixture.beginUpload("medium", 500_000)).isCompletedExceptionally();
    assertThat(beginUploads(200, 200_000)).allSatisfy(upload -> assertThat(upload).isCompleted());
  }

  @ParameterizedTest
  @EnumSource
  void refusesFloodOnlyOnceTheIndexReportsDelay(RequestKind kind) {
    assertThat(countRefusals(kind)).isZero();

    fixture.index.writeDelay = Duration.ofSeconds(1);

    assertThat(countRefusals(kind)).isPositive();
  }

  /** Offers 1,000 requests per second for 3 s, each of which takes the index's delay. */
  private long countRefusals(RequestKind kind) {
    List<CompletableFuture<?>> permits = new ArrayList<>();
    for (int i = 0; i < 3000; i++) {
      permits.add(
          fixture
              .gateway
              .admitRequest("key", fixture.getAccess().bucket().getName(), "object", kind)
              .thenAccept(
                  permit -> fixture.scheduler.schedule(fixture.index.writeDelay, permit::release)));
      fixture.scheduler.runFor(Duration.ofMillis(1));
    }
    return permits.stream().filter(CompletableFuture::isCompletedExceptionally).count();
  }

  @Test
  void prefersLaterPartsAndSmallUploadsAtHardWatermarkAndRecovers() {
    fixture.setFillRatio(0.92);

    assertThat(fixture.gateway.isReadyForUploads(Readiness.ANY_HOME)).isFalse();
    assertThat(fixture.awaitFailure(fixture.beginUpload("new", LARGE_SIZE)))
        .isEqualTo(Reason.SLOW_DOWN);
    assertThat(fixture.gateway.beginPart(fixture.getAccess(), "key", "upload", 2, LARGE_SIZE))
        .isCompleted();
    fixture.putObject("small", fixture.createContent(20_000));

    fixture.setFillRatio(0.5);
    assertThat(fixture.gateway.isReadyForUploads(Readiness.ANY_HOME)).isTrue();
    assertThat(fixture.beginUpload("new", LARGE_SIZE)).isCompleted();
  }

  @Test
  void refusesEmptyUploadsOnFullDisks() {
    fixture.setFillRatio(1);

    assertThat(fixture.awaitFailure(fixture.beginUpload("empty", 0))).isEqualTo(Reason.SLOW_DOWN);
  }

  @Test
  void refusesUploadsOnceASecondVoterIsFullOrDown() {
    List<Integer> voters =
        fixture.view.getSnapshot().getShards().getFirst().getPlacement().getVoterNodeIdsList();
    var full =
        new NodeHealth(
            Liveness.ALIVE,
            1,
            Duration.ZERO,
            InMemoryClusterHealth.HEALTHY.disk().withIndexFull(true));
    fixture.health.setHealth(voters.get(0), full);
    fixture.scheduler.runFor(Duration.ofSeconds(2));
    assertThat(fixture.beginUpload("one", 0)).isCompleted();

    // No time passes: all event loops share the health, so all must start refusing together.
    fixture.health.setDown(voters.get(1), Duration.ofSeconds(5));

    assertThat(fixture.awaitFailure(fixture.beginUpload("two", 0))).isEqualTo(Reason.SLOW_DOWN);
  }

  @Test
  void uploadInProgressWaitsForSpaceInItsOwnRegion() {
    byte[] content = fixture.createContent(3 * LARGE_SIZE);
    UploadSink<ObjectInfo> sink =
        fixture.scheduler.await(fixture.beginUpload("key", content.length));
    fixture.setFillRatio(0.98);

    CompletableFuture<Void> written = GatewayFixture.writeContent(sink, content);
    fixture.scheduler.runFor(Duration.ofSeconds(20));
    assertThat(written).isNotDone();
    fixture.setFillRatio(0.5);

    fixture.scheduler.await(written.thenCompose(_ -> GatewayFixture.commitContent(sink, content)));
    assertThat(fixture.locateFirstExtent("key").getRegion()).isEqualTo("usw");
    assertThat(fixture.getObject("key")).isEqualTo(content);
  }

  @Test
  void uploadInProgressFailsWithSlowDownIfNoSpaceComesBack() {
    UploadSink<ObjectInfo> sink = fixture.scheduler.await(fixture.beginUpload("key", 1 << 30));
    fixture.setFillRatio(0.98);

    assertThat(fixture.awaitFailure(GatewayFixture.writeContent(sink, new byte[2 * LARGE_SIZE])))
        .isEqualTo(Reason.SLOW_DOWN);
  }

  @Test
  void stalledUploadsHoldLittleMemoryAndBlockNobody() {
    byte[] firstBytes = new byte[10_000];
    for (var upload : beginUploads(2000, LARGE_SIZE)) {
      assertThat(GatewayFixture.writeContent(upload.join(), firstBytes))
          .isNotCompletedExceptionally();
    }
    byte[] content = fixture.createContent(LARGE_SIZE);

    fixture.putObject("key", content);

    assertThat(fixture.getObject("key")).isEqualTo(content);
  }

  private List<CompletableFuture<UploadSink<ObjectInfo>>> beginUploads(int count, int size) {
    return IntStream.range(0, count).mapToObj(i -> fixture.beginUpload("key" + i, size)).toList();
  }
}

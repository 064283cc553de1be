package io.homeward.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.common.Deadlines;
import io.homeward.common.Futures;
import io.homeward.gateway.common.GatewaySettings;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.ByteSelection;
import io.homeward.objectapi.ObjectStoreException.Reason;
import io.homeward.objectapi.ReadIntent;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.object.ChecksumAlgorithm;
import io.homeward.protocol.object.ObjectMetadata;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.testkit.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request's waits for home end within 5 s (P3). Times are virtual, and so exact. */
class RefusalDeadlineTest {
  private static final Duration NO_ANSWER = Duration.ofMinutes(1);

  private final GatewayFixture fixture = new GatewayFixture(GatewaySettings.DEFAULTS, 1);

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 100, 150, 200, 250, 300, 350, 400, 450})
  void refusesStalledUploadJustWithinFiveSecondsAtEveryPhaseOfTheCheck(int phaseMillis) {
    fixture.scheduler.runFor(Duration.ofMillis(phaseMillis));
    pauseOtherNodes(Duration.ofMinutes(1));
    fixture.index.silentSinceNanos = fixture.scheduler.getNanoTime();

    assertRefusedInTime(fixture.startPut("key", new byte[20_000]));
  }

  @Test
  void refusesWithinFiveSecondsOfTheLastByteIfHomeIsLostUnderBackpressure() {
    pauseOtherNodes(Duration.ofMinutes(1));
    fixture.scheduler.schedule(
        Duration.ofSeconds(2),
        () -> fixture.index.silentSinceNanos = fixture.scheduler.getNanoTime());

    assertRefusedInTime(fixture.startPut("key", new byte[20_000]));
  }

  /** Until then, the upload is like one that succeeds after a longer backpressure. */
  @Test
  @KnownBug(failureMessage = "200 ms are left for the answer to arrive")
  void refusesWithinFiveSecondsOfTheLastByteIfHomeIsLostJustBefore() {
    pauseOtherNodes(Duration.ofMinutes(1));
    fixture.scheduler.schedule(
        Duration.ofSeconds(4),
        () -> fixture.index.silentSinceNanos = fixture.scheduler.getNanoTime());

    assertRefusedInTime(fixture.startPut("key", new byte[20_000]));
  }

  @Test
  void refusesOverdueUploadSoonAfterHomeIsLost() {
    pauseOtherNodes(Duration.ofMinutes(1));
    var upload = fixture.startPut("key", new byte[20_000]);
    fixture.scheduler.runFor(Duration.ofSeconds(20));
    assertThat(upload).as("upload while home answers").isNotDone();

    fixture.index.silentSinceNanos = fixture.scheduler.getNanoTime();
    fixture.scheduler.runFor(Duration.ofMillis(2600));

    assertThat(upload).isDone();
    assertThat(fixture.awaitFailure(upload)).isEqualTo(Reason.UNAVAILABLE);
  }

  @Test
  void chargesSlowSyncToTheCommit() {
    pauseOtherNodes(Duration.ofSeconds(3));

    fixture.putObject("key", new byte[20_000]);

    assertThat(fixture.index.lastElapsed).isGreaterThanOrEqualTo(Duration.ofSeconds(3));
  }

  @Test
  void chargesTimeInSocketBuffersOnlyToTheCommitOfALargeBody() {
    fixture.putObject("small", new byte[20_000]);
    assertThat(fixture.index.lastElapsed).isLessThan(Duration.ofSeconds(1));

    fixture.putObject("large", new byte[8 << 20]);
    assertThat(fixture.index.lastElapsed).isGreaterThanOrEqualTo(Duration.ofMillis(1500));
  }

  @Test
  void chargesWaitForSessionToTheCommit() {
    interruptHome(Duration.ofMillis(2800));
    fixture.index.nextLatencies.add(NO_ANSWER);

    assertRefusedInTime(fixture.startPut("key", new byte[20_000]));
  }

  @Test
  void chargesWaitsForSessionAndExtentToOneDeadline() {
    fixture.catalog.expireSession();
    fixture.awaitFailure(fixture.startPut("ends-session", new byte[1]));
    fixture.catalog.isLosingRegistrationReplies = true;
    interruptHome(Duration.ofSeconds(2));

    assertRefusedInTime(fixture.startPut("key", new byte[20_000]));
  }

  @Test
  void chargesWaitForExtentToTheCommit() {
    fixture.catalog.expireSession();
    fixture.awaitFailure(fixture.startPut("ends-session", new byte[1]));
    fixture.catalog.isLosingRegistrationReplies = true;
    fixture.scheduler.schedule(
        Duration.ofSeconds(3), () -> fixture.catalog.isLosingRegistrationReplies = false);
    fixture.index.nextLatencies.add(NO_ANSWER);

    assertRefusedInTime(fixture.startPut("key", new byte[20_000]));
    assertThat(fixture.index.nextLatencies).as("the commit was sent").isEmpty();
  }

  @Test
  void chargesCommitWithStaleMapToItsRepetition() {
    fixture.index.nextStatuses.add(IndexStatus.INDEX_STATUS_STALE_MAP);
    fixture.index.nextLatencies.addAll(List.of(Duration.ofSeconds(3), NO_ANSWER));

    assertRefusedInTime(fixture.startPut("key", new byte[20_000]));
  }

  @Test
  void chargesLookupOfSourceToCopy() {
    fixture.putObject("source", new byte[20_000]);
    fixture.index.nextLatencies.addAll(List.of(Duration.ofSeconds(3), NO_ANSWER));
    BucketAccess access = fixture.getAccess();

    assertRefusedInTime(
        fixture
            .gateway
            .openObject(access, "source", new ByteSelection.All(), ReadIntent.LOCATE)
            .thenCompose(
                source ->
                    fixture
                        .gateway
                        .copyObject(
                            source,
                            access,
                            "copy",
                            ObjectMetadata.getDefaultInstance(),
                            ChecksumAlgorithm.CHECKSUM_ALGORITHM_NONE,
                            WriteCondition.getDefaultInstance())
                        .whenComplete((_, _) -> source.close())));
  }

  @Test
  void restartsDeadlineWhenClientSendsBytesAfterTheWait() {
    interruptHome(Duration.ofMillis(2800));
    byte[] content = new byte[20_000];
    var sink = fixture.scheduler.await(fixture.beginUpload("key", content.length));
    fixture.scheduler.runFor(Duration.ofSeconds(1));
    fixture.index.nextLatencies.add(Duration.ofSeconds(3));

    fixture.scheduler.await(
        GatewayFixture.writeContent(sink, content)
            .thenCompose(_ -> GatewayFixture.commitContent(sink, content)));

    assertThat(fixture.getObject("key")).isEqualTo(content);
  }

  @ParameterizedTest
  @ValueSource(ints = {1500, 3000})
  void chargesWaitForAdmissionToTheCommit(int waitMillis) {
    BucketAccess access = fixture.getAccess();
    fixture.index.nextLatencies.add(NO_ANSWER);
    byte[] content = new byte[20_000];

    assertRefusedInTime(
        Futures.sleep(fixture.scheduler, Duration.ofMillis(waitMillis))
            .thenCompose(
                _ ->
                    fixture.gateway.beginObject(
                        access,
                        "key",
                        content.length,
                        ObjectMetadata.getDefaultInstance(),
                        WriteCondition.getDefaultInstance()))
            .thenCompose(
                sink ->
                    GatewayFixture.writeContent(sink, content)
                        .thenCompose(_ -> GatewayFixture.commitContent(sink, content))));
  }

  /** A range needs a digest call to the source's region, and a whole object only appends. */
  @ParameterizedTest
  @ValueSource(ints = {0, 7})
  void refusesCopyWhoseSourceRegionIsCutOff(int firstOffset) {
    fixture.view.update(map -> map.getBucketsBuilder(0).setShipHomeFirst(true));
    fixture.putObject("source", new byte[3_000_000]);
    fixture.view.update(map -> map.getBucketsBuilder(0).setShipHomeFirst(false));
    var selection = new ByteSelection.Range(firstOffset, Long.MAX_VALUE);

    try (var source = fixture.openObject("source", selection)) {
      // The fake index still answers, as the home of a source in a third region does.
      fixture.network.setDropFilter(message -> GatewayFixture.isHome(message.targetNodeId()));
      fixture.scheduler.schedule(
          Duration.ofSeconds(3), () -> fixture.health.setRegionReachable("sin", false));
      var copy =
          fixture.gateway.copyObject(
              source,
              fixture.getAccess(),
              "copy",
              ObjectMetadata.getDefaultInstance(),
              ChecksumAlgorithm.CHECKSUM_ALGORITHM_NONE,
              WriteCondition.getDefaultInstance());
      fixture.scheduler.runFor(Deadlines.GIVE_UP);

      assertThat(copy).isDone();
      assertThat(fixture.awaitFailure(copy)).isEqualTo(Reason.UNAVAILABLE);
    }
    fixture.assertNoByteIsLeaked();
  }

  private void interruptHome(Duration duration) {
    fixture.catalog.isReachable = false;
    fixture.scheduler.schedule(duration, () -> fixture.catalog.isReachable = true);
  }

  private void assertRefusedInTime(CompletableFuture<?> request) {
    fixture.scheduler.runFor(Duration.ofSeconds(4));
    assertThat(request).as("an election may still end").isNotDone();
    fixture.scheduler.runFor(Duration.ofMillis(800));

    assertThat(request).as("200 ms are left for the answer to arrive").isDone();
    assertThat(fixture.awaitFailure(request)).isEqualTo(Reason.UNAVAILABLE);
  }

  private void pauseOtherNodes(Duration duration) {
    for (int nodeId = GatewayFixture.GATEWAY_NODE_ID + 1;
        nodeId <= GatewayFixture.LAST_NODE_ID;
        nodeId++) {
      fixture.processes.get(nodeId).pause(duration);
    }
  }
}

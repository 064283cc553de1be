package io.homeward.gateway;

import static io.homeward.gateway.FakeCatalog.ROUND_TRIP_TIME;
import static io.homeward.gateway.GatewayFixture.GATEWAY_NODE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.view.FeatureVersion;
import io.homeward.gateway.common.GatewaySettings;
import io.homeward.objectapi.UploadSink;
import io.homeward.protocol.storage.AppendRequest;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.storage.Placements;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Small uploads at about 50 MB/s, whose batches are coded. */
class CodedBatchTest {
  private static final int WARM_UP_COUNT = 500;
  private static final GatewaySettings SETTINGS =
      GatewaySettings.DEFAULTS.withNearbyCoding(
          /* isEnabled= */ true, /* smallBytesPerSecond= */ 16L << 20);

  private GatewayFixture fixture = new GatewayFixture(SETTINGS, 1);
  private final Map<String, byte[]> contents = new LinkedHashMap<>();
  private long sentBytes;

  @AfterEach
  void assertContentsAreStored() {
    fixture.assertNoByteIsLeaked();
    contents.forEach((key, content) -> assertThat(fixture.getObject(key)).isEqualTo(content));
  }

  @Test
  void sendsLittleMoreThanEachByteOnceAndRarelyPads() {
    fixture.network.setTransport(
        (message, _, byteCount, onSent) -> {
          sentBytes += message.body() instanceof AppendRequest ? byteCount : 0;
          onSent.run();
        });
    runUploads(WARM_UP_COUNT);
    sentBytes = 0;

    List<String> keys = runUploads(1000);

    assertThat((double) sentBytes / keys.stream().mapToLong(key -> contents.get(key).length).sum())
        .isBetween(1.25, 1.3);
    fixture.assertNoByteIsLeaked();
    assertThat(fixture.catalog.rows.values().stream().mapToInt(row -> row.released.size()).sum())
        .isLessThan(20);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void survivesLossOfTwoNodesWhileExtentIsOpen(int codeIndex) {
    runUploads(WARM_UP_COUNT);
    List<String> keys = runUploads(200);
    assertThat(keys).allMatch(this::isCoded);
    List<Integer> nodeIds = fixture.listNodeIds(keys.getLast());
    assertThat(nodeIds.getLast()).isEqualTo(GATEWAY_NODE_ID);

    fixture.network.removeNode(nodeIds.get(codeIndex));
    fixture.network.removeNode(nodeIds.get((codeIndex + 1) % 5));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void acknowledgesNoBytesThatOneReplicaFailedToSync(long seed) {
    fixture = new GatewayFixture(SETTINGS, seed);
    int failingNodeId = fixture.findOtherNodeId(runUploads(WARM_UP_COUNT).getLast());
    startUploads(50);
    fixture.disks.get(failingNodeId).setFailingWrites(true);

    assertThat(runUploads(200))
        .allSatisfy(key -> assertThat(fixture.listNodeIds(key)).doesNotContain(failingNodeId));
  }

  @Test
  void waitsForBatchWithLastByteOfUpload() {
    runUploads(WARM_UP_COUNT);
    List<CompletableFuture<?>> uploads = startUploads(50);
    fixture.network.setDropFilter(message -> message.body() instanceof AppendRequest);
    fixture.scheduler.runFor(Duration.ofSeconds(1));

    assertThat(uploads.getLast()).isNotDone();
    for (String key : List.copyOf(contents.keySet()).subList(WARM_UP_COUNT, contents.size())) {
      if (fixture.index.objects.containsKey(key)) {
        assertThat(fixture.getObject(key)).isEqualTo(contents.get(key));
      }
    }

    fixture.network.setDropFilter(_ -> false);
    uploads.forEach(fixture.scheduler::await);
  }

  @Test
  void keepsUploadsFastWhileNodeIsPaused() {
    int nodeId = fixture.findOtherNodeId(runUploads(WARM_UP_COUNT).getLast());
    fixture.processes.get(nodeId).pause(Duration.ofSeconds(5));

    List<CompletableFuture<?>> uploads = startUploads(20);
    fixture.scheduler.runFor(ROUND_TRIP_TIME.plusMillis(60));

    assertThat(uploads).allSatisfy(upload -> assertThat(upload).isCompleted());
  }

  @Test
  void releasesAbortedUploadsThatSpanBatches() {
    runUploads(WARM_UP_COUNT);
    for (int i = 0; i < 100; i++) {
      byte[] content = fixture.createContent(100_000);
      UploadSink<?> sink = fixture.beginUpload("aborted", content.length).join();
      startUploads(1);
      GatewayFixture.writeContent(sink, content);
      sink.abort();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 65_535, 65_536, 65_537, 600_000, 1 << 20})
  void storesUploadThatNoOtherFollows(int size) {
    runUploads(WARM_UP_COUNT + 300);
    contents.put("last", fixture.createContent(size));

    assertThat(fixture.putObject("last", contents.get("last")))
        .isLessThan(ROUND_TRIP_TIME.plusMillis(20));

    assertThat(isCoded("last")).isTrue();
  }

  @Test
  void codesByRateOfWholeNode() {
    fixture = new GatewayFixture(SETTINGS.withNearbyCoding(true, 80L << 20), 1);
    assertThat(runUploads(2 * WARM_UP_COUNT)).noneMatch(this::isCoded);

    fixture.scheduler.scheduleRepeatedly(
        Duration.ofMillis(100),
        () ->
            fixture
                .linkState
                .nearbySmallChunks()
                .addBytes(10 << 20, fixture.scheduler.getNanoTime()));
    runUploads(2 * WARM_UP_COUNT);

    assertThat(runUploads(100)).allMatch(this::isCoded);
    fixture.scheduler.runFor(Duration.ofSeconds(2));
    assertThat(runUploads(10)).noneMatch(this::isCoded);
  }

  @Test
  void returnsToThreeCopiesAtLowRate() {
    runUploads(WARM_UP_COUNT);
    fixture.scheduler.runFor(Duration.ofSeconds(2));

    assertThat(runUploads(10)).noneMatch(this::isCoded);
  }

  @Test
  void keepsThreeCopiesWhereCodeWouldNotSurviveTwoFailureDomains() {
    fixture.view.update(
        map ->
            map.getNodesBuilderList()
                .forEach(node -> node.setFailureDomain("rack-" + node.getId() % 3)));

    assertThat(runUploads(2 * WARM_UP_COUNT)).noneMatch(this::isCoded);
  }

  @Test
  void keepsThreeCopiesBeforeFeatureVersion5() {
    fixture.view.update(map -> FeatureVersion.setVersion(map, FeatureVersion.V4));

    assertThat(runUploads(2 * WARM_UP_COUNT)).noneMatch(this::isCoded);
  }

  @Test
  void keepsThreeCopiesWithoutNearbyCoding() {
    fixture = new GatewayFixture(SETTINGS.withNearbyCoding(false), 1);

    assertThat(runUploads(2 * WARM_UP_COUNT)).noneMatch(this::isCoded);
  }

  private boolean isCoded(String key) {
    ExtentLocation extent = fixture.locateFirstExtent(key);
    return Placements.isCoded(extent.getPlacement().getLayout());
  }

  /** Returns the keys of the uploads, once all are committed. */
  private List<String> runUploads(int count) {
    startUploads(count).forEach(fixture.scheduler::await);
    return List.copyOf(contents.keySet()).subList(contents.size() - count, contents.size());
  }

  private List<CompletableFuture<?>> startUploads(int count) {
    List<CompletableFuture<?>> uploads = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      fixture.scheduler.runFor(Duration.ofNanos((long) (1e6 * fixture.random.nextExponential())));
      String key = "key" + contents.size();
      contents.put(key, fixture.createContent(fixture.random.nextInt(1, 100_000)));
      uploads.add(fixture.startPut(key, contents.get(key)));
    }
    return uploads;
  }
}

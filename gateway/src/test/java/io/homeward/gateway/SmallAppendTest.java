package io.homeward.gateway;

import static io.homeward.gateway.FakeCatalog.ROUND_TRIP_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.gateway.common.GatewaySettings;
import io.homeward.objectapi.UploadSink;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Batches of small uploads, and their way around slow nodes. */
class SmallAppendTest {
  private static final Duration UPLOAD_INTERVAL = Duration.ofNanos(500_000);

  private GatewayFixture fixture = new GatewayFixture(GatewaySettings.DEFAULTS, 1);
  private final Map<String, byte[]> contents = new HashMap<>();

  @Test
  void sharesOneAppendAmongConcurrentUploads() {
    List<Duration> latencies = runUploads(400, Duration.ofNanos(200_000));

    double appendCount = fixture.meters.counter("homeward.storage.journal.appends").count();
    assertThat(appendCount / 3).isBetween(1.0, 100.0);
    assertThat(latencies)
        .allMatch(latency -> latency.compareTo(ROUND_TRIP_TIME.plusMillis(15)) < 0);
    assertContentsAreStored();
  }

  @Test
  void sendsOneBatchPerConfiguredInterval() {
    GatewaySettings defaults = GatewaySettings.DEFAULTS;
    var settings =
        new GatewaySettings(
            defaults.maxExtentBytes(),
            defaults.maxExtentAge(),
            defaults.extentIdleTimeout(),
            Duration.ofMillis(20),
            /* appendInterval= */ Duration.ofMillis(10),
            defaults.maxBufferedBytes(),
            defaults.softWatermark(),
            defaults.maxAdmissionDelay(),
            defaults.nearbyCoding(),
            defaults.smallCodingBytesPerSecond(),
            defaults.firstBytesCacheBytes());
    fixture = new GatewayFixture(settings, 1);

    runUploads(400);

    assertThat(fixture.meters.counter("homeward.storage.journal.syncs").count() / 3)
        .isBetween(21.0, 25.0);
    assertContentsAreStored();
  }

  @Test
  void storesRestOfBatchWhoseOtherUploadWasAborted() {
    var first = startPut();
    byte[] content = fixture.createContent(20_000);
    UploadSink<?> sink = fixture.beginUpload("aborted", content.length).join();
    GatewayFixture.writeContent(sink, content);
    var last = startPut();

    sink.abort();

    fixture.scheduler.await(first);
    fixture.scheduler.await(last);
    assertContentsAreStored();
    assertThat(fixture.catalog.countReleasedBytes()).isEqualTo(content.length);
  }

  @Test
  void repeatsSentAndWaitingBatchesAfterFailedSync() {
    runUploads(10);
    int failingNodeId = fixture.findOtherNodeId("key0");
    fixture.disks.get(failingNodeId).setFailingWrites(true);

    runUploads(100);

    for (int i = 10; i < 110; i++) {
      assertThat(fixture.listNodeIds("key" + i)).hasSize(3).doesNotContain(failingNodeId);
    }
    assertContentsAreStored();
  }

  @Test
  void avoidsNodeThatIsSlowButNeverLate() {
    fixture.putObject("before", fixture.createContent(1));
    int slowNodeId = fixture.findOtherNodeId("before");
    fixture.network.setDelay((_, to) -> Duration.ofMillis(to == slowNodeId ? 9 : 1));

    runUploads(400);

    for (int i = 200; i < 400; i++) {
      assertThat(fixture.listNodeIds("key" + i)).doesNotContain(slowNodeId);
    }
    assertContentsAreStored();
  }

  @Test
  void keepsUploadsFastWhileNodeIsPaused() {
    runUploads(200);
    fixture.processes.get(fixture.findOtherNodeId("key199")).pause(Duration.ofSeconds(5));

    assertThat(runUploads(400))
        .allMatch(latency -> latency.compareTo(ROUND_TRIP_TIME.plusMillis(25)) < 0);

    assertContentsAreStored();
  }

  private CompletableFuture<?> startPut() {
    String key = "key" + contents.size();
    contents.put(key, fixture.createContent(fixture.random.nextInt(1, 20_000)));
    return fixture.startPut(key, contents.get(key));
  }

  private List<Duration> runUploads(int count) {
    return runUploads(count, UPLOAD_INTERVAL);
  }

  /** Returns each upload's latency. */
  private List<Duration> runUploads(int count, Duration interval) {
    List<CompletableFuture<Duration>> latencies = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      long startNanos = fixture.scheduler.getNanoTime();
      latencies.add(
          startPut()
              .thenApply(_ -> Duration.ofNanos(fixture.scheduler.getNanoTime() - startNanos)));
      fixture.scheduler.runFor(interval);
    }
    return latencies.stream().map(fixture.scheduler::await).toList();
  }

  private void assertContentsAreStored() {
    fixture.assertNoByteIsLeaked();
    contents.forEach((key, content) -> assertThat(fixture.getObject(key)).isEqualTo(content));
  }
}

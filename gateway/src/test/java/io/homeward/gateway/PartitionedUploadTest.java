package io.homeward.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.view.DiskUsage;
import io.homeward.cluster.view.NodeHealth;
import io.homeward.cluster.view.NodeHealth.Liveness;
import io.homeward.common.Deadlines;
import io.homeward.gateway.common.GatewaySettings;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.shard.client.ExtentCatalogClient;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** Uploads that run into a partition, in virtual time. */
class PartitionedUploadTest {
  private static final int WRITE_BYTES = 2 << 20;

  private final GatewayFixture fixture =
      new GatewayFixture(GatewaySettings.DEFAULTS.withNearbyCoding(false), 1);

  @Test
  void completesSlowUploadAfterPartition() {
    byte[] content = fixture.createContent(16 * WRITE_BYTES);
    var sink = fixture.scheduler.await(fixture.beginUpload("key", content.length));
    fixture.catalog.isReachable = false;

    for (int offset = 0; offset < content.length; offset += WRITE_BYTES) {
      fixture.scheduler.await(sink.write(Unpooled.wrappedBuffer(content, offset, WRITE_BYTES)));
      fixture.scheduler.runFor(Duration.ofSeconds(15));
    }
    fixture.catalog.isReachable = true;
    fixture.scheduler.await(GatewayFixture.commitContent(sink, content));

    assertThat(fixture.getObject("key")).isEqualTo(content);
    fixture.assertNoByteIsLeaked();
  }

  @Test
  void refusesCommitOfUnconfirmedBytesWithinDeadline() {
    fixture.index.nextStatuses.addAll(Collections.nCopies(3, IndexStatus.INDEX_STATUS_NOT_DURABLE));
    fixture.index.nextLatencies.addAll(Collections.nCopies(3, Duration.ofSeconds(3)));

    var put = fixture.startPut("key", new byte[20_000]);
    fixture.scheduler.runFor(Deadlines.REFUSAL);

    assertThat(put.isDone()).as("answered within Deadlines.REFUSAL").isTrue();
  }

  @Test
  void continuesFastUploadBeyondItsStandbyExtents() {
    limitExtentLength(1 << 20);
    int writeCount = 32;
    var sink =
        fixture.scheduler.await(fixture.beginUpload("key", (writeCount + 16L) * WRITE_BYTES));
    fixture.catalog.isReachable = false;
    byte[] bytes = new byte[WRITE_BYTES];

    CompletableFuture<Void> writes = CompletableFuture.completedFuture(null);
    for (int i = 0; i < writeCount; i++) {
      writes = writes.thenCompose(_ -> sink.write(Unpooled.wrappedBuffer(bytes)));
    }
    fixture.scheduler.runFor(Duration.ofSeconds(10));

    assertThat(writes.isCompletedExceptionally()).as("failed in the partition").isFalse();
    sink.abort();
  }

  @Test
  void completesFastUploadAfterPartitionOfFourMinutes() {
    limitExtentLength(1 << 20);
    byte[] content = fixture.createContent(32 * WRITE_BYTES);
    var put = startPutInPartition(fixture, content);

    fixture.scheduler.runFor(Duration.ofMinutes(4));
    assertThat(put).isNotDone();
    fixture.catalog.isReachable = true;
    fixture.scheduler.await(put);

    assertThat(fixture.getObject("key")).isEqualTo(content);
    fixture.assertNoByteIsLeaked();
  }

  @Test
  void failsPausedUploadOnceItsSessionMustHaveExpired() {
    limitExtentLength(1 << 20);
    var put = startPutInPartition(fixture, new byte[32 * WRITE_BYTES]);

    fixture.scheduler.runFor(ExtentCatalogClient.PARTITION_TIMEOUT.plus(Deadlines.REFUSAL));

    assertThat(put).isCompletedExceptionally();
  }

  @Test
  void refusesUploadWhoseRemainingBytesFitInSocketBuffers() {
    limitExtentLength(1 << 20);
    var put = startPutInPartition(fixture, new byte[16 * WRITE_BYTES]);

    fixture.scheduler.runFor(Deadlines.REFUSAL);

    assertThat(put).isCompletedExceptionally();
  }

  /** Clients give up after 30 to 60 s without progress. */
  @Test
  void keepsReadingFromPausedUpload() {
    limitExtentLength(4 << 20);
    var sink = fixture.scheduler.await(fixture.beginUpload("key", 1 << 30));
    fixture.catalog.isReachable = false;
    byte[] bytes = new byte[WRITE_BYTES];
    CompletableFuture<Void> write;
    do {
      write = sink.write(Unpooled.wrappedBuffer(bytes));
      fixture.scheduler.runFor(Duration.ofSeconds(1));
    } while (write.state() == Future.State.SUCCESS);

    fixture.scheduler.runFor(Duration.ofSeconds(25));

    assertThat(write).isCompleted();
    sink.abort();
  }

  static CompletableFuture<?> startPutInPartition(GatewayFixture fixture, byte[] content) {
    var sink = fixture.scheduler.await(fixture.beginUpload("key", content.length));
    fixture.catalog.isReachable = false;
    return GatewayFixture.writeContent(sink, content)
        .thenCompose(_ -> GatewayFixture.commitContent(sink, content));
  }

  /** An extent takes at most 1/32 of a disk. */
  private void limitExtentLength(long maxLength) {
    var disk = new DiskUsage(32 * maxLength, 32 * maxLength, 0);
    var health = new NodeHealth(Liveness.ALIVE, 1, Duration.ZERO, disk);
    fixture.processes.keySet().forEach(nodeId -> fixture.health.setHealth(nodeId, health));
    fixture.scheduler.runFor(Duration.ofSeconds(2));
  }
}

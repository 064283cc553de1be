package io.homeward.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.DiskUsage;
import io.homeward.cluster.NodeHealth;
import io.homeward.cluster.NodeHealth.Liveness;
import io.homeward.common.Deadlines;
import io.homeward.gateway.common.GatewaySettings;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.testkit.KnownBug;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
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
  @KnownBug(failureMessage = "answered within Deadlines.REFUSAL")
  void refusesCommitOfUnconfirmedBytesWithinDeadline() {
    fixture.index.nextStatuses.addAll(Collections.nCopies(3, IndexStatus.INDEX_STATUS_NOT_DURABLE));
    fixture.index.nextLatencies.addAll(Collections.nCopies(3, Duration.ofSeconds(3)));

    var put = fixture.startPut("key", new byte[20_000]);
    fixture.scheduler.runFor(Deadlines.REFUSAL);

    assertThat(put.isDone()).as("answered within Deadlines.REFUSAL").isTrue();
  }

  @Test
  @KnownBug(failureMessage = "failed in the partition")
  void continuesFastUploadBeyondItsStandbyExtents() {
    // Disks of 32 MiB limit an extent to 1 MiB.
    var health =
        new NodeHealth(Liveness.ALIVE, 1, Duration.ZERO, new DiskUsage(32 << 20, 32 << 20, 0));
    fixture.processes.keySet().forEach(nodeId -> fixture.health.setHealth(nodeId, health));
    fixture.scheduler.runFor(Duration.ofSeconds(2));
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
  }
}

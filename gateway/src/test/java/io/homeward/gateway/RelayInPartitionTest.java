package io.homeward.gateway;

import static io.homeward.gateway.PartitionedUploadTest.startPutInPartition;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.common.Deadlines;
import io.homeward.gateway.common.GatewaySettings;
import io.homeward.shard.client.ExtentCatalogClient;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uploads whose bytes must cross the link that a partition cuts, in virtual time. */
class RelayInPartitionTest {
  private static final int MIB = 1 << 20;

  private final GatewayFixture fixture = new GatewayFixture(GatewaySettings.DEFAULTS, 1);

  RelayInPartitionTest() {
    fixture.view.update(map -> map.getBucketsBuilder(0).setShipHomeFirst(true));
    fixture.scheduler.runFor(Duration.ofSeconds(1));
    fixture.network.setDropFilter(
        message ->
            !fixture.catalog.isReachable
                && GatewayFixture.isHome(message.sourceNodeId())
                    != GatewayFixture.isHome(message.targetNodeId()));
  }

  @Test
  void completesLargeUploadAfterPartitionBeyondQueueTimeout() {
    byte[] content = fixture.createContent(64 * MIB);
    var put = startPutInPartition(fixture, content);

    fixture.scheduler.runFor(Duration.ofSeconds(50));
    fixture.catalog.isReachable = true;
    fixture.scheduler.await(put);

    assertThat(fixture.getObject("key")).isEqualTo(content);
  }

  @Test
  void completesSmallUploadWhoseClientIsStillSending() {
    byte[] content = fixture.createContent(12 * MIB);
    var sink = fixture.scheduler.await(fixture.beginUpload("key", content.length));

    for (int offset = 0; offset < content.length; offset += MIB) {
      fixture.catalog.isReachable = offset >= 6 * MIB;
      fixture.scheduler.await(sink.write(Unpooled.wrappedBuffer(content, offset, MIB)));
      fixture.scheduler.runFor(Duration.ofSeconds(3));
    }
    fixture.scheduler.await(GatewayFixture.commitContent(sink, content));

    assertThat(fixture.getObject("key")).isEqualTo(content);
  }

  /** The gateway reads all of the smaller body, and pauses near the end of the larger one. */
  @ParameterizedTest
  @ValueSource(ints = {12 * MIB, 40 * MIB})
  void refusesUploadThatMayHaveEnded(int size) {
    var put = startPutInPartition(fixture, new byte[size]);

    fixture.scheduler.runFor(Deadlines.REFUSAL);

    assertThat(put).isCompletedExceptionally();
  }

  @Test
  void failsPausedUploadOnceItsSessionMustHaveExpired() {
    var put = startPutInPartition(fixture, new byte[64 * MIB]);

    fixture.scheduler.runFor(ExtentCatalogClient.PARTITION_TIMEOUT.plusSeconds(15));

    assertThat(put).isCompletedExceptionally();
  }
}

package io.homeward.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.common.Futures;
import io.homeward.gateway.common.GatewaySettings;
import io.homeward.objectapi.ByteSelection;
import io.homeward.objectapi.ReadIntent;
import io.homeward.protocol.gateway.RelayAppendRequest;
import io.homeward.protocol.object.ChecksumAlgorithm;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.ObjectMetadata;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.protocol.storage.ReadRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Copies in a distant region of an object whose bytes are at home, where reads are slow. */
class ConcurrentCopyTest {
  private static final int CHUNKS_PER_COPY = 32;
  private static final int COPY_COUNT = 12;
  private static final int CHUNK_COUNT = COPY_COUNT * CHUNKS_PER_COPY;

  private final GatewayFixture fixture = new GatewayFixture(GatewaySettings.DEFAULTS, 1);

  @BeforeEach
  void putSourceAtHome() {
    fixture.view.update(map -> map.getBucketsBuilder(0).setShipHomeFirst(true));
    fixture.scheduler.runFor(Duration.ofSeconds(2));
    fixture.putObject("key", fixture.createContent(CHUNKS_PER_COPY << 20));
    fixture.view.update(map -> map.getBucketsBuilder(0).setShipHomeFirst(false));
    fixture.scheduler.runFor(Duration.ofSeconds(2));
    assertThat(fixture.locateFirstExtent("key").getRegion()).isEqualTo("sin");
    fixture.network.setExtraDelay(
        message -> Duration.ofMillis(message.body() instanceof ReadRequest ? 900 : 0));
  }

  @Test
  void hedgesAtMostATenthOfTheChunksOfSequentialCopies() {
    double initialHedgeCount = getHedgeCount();

    IntStream.range(0, COPY_COUNT).forEach(index -> fixture.scheduler.await(startCopy(index)));

    assertThat(getHedgeCount() - initialHedgeCount).isLessThanOrEqualTo(CHUNK_COUNT / 10.0);
  }

  @Test
  void hedgesAtMostATenthOfTheChunksOfConcurrentCopies() {
    double initialHedgeCount = getHedgeCount();

    fixture.scheduler.await(
        Futures.collectAll(IntStream.range(0, COPY_COUNT).mapToObj(this::startCopy).toList()));

    assertThat(getHedgeCount() - initialHedgeCount)
        .as("hedges of concurrent copies")
        .isLessThanOrEqualTo(CHUNK_COUNT / 10.0);
  }

  @Test
  void leavesNoChunkOnRelayThatOnlyThisGatewayCannotReach() {
    fixture.network.setExtraDelay(_ -> Duration.ZERO);
    var relayIds = new ArrayList<Integer>();
    fixture.network.setDropFilter(
        message -> {
          if (relayIds.isEmpty() && message.body() instanceof RelayAppendRequest) {
            relayIds.add(message.targetNodeId());
          }
          return message.sourceNodeId() == GatewayFixture.GATEWAY_NODE_ID
              && relayIds.contains(message.targetNodeId());
        });

    CompletableFuture<ObjectInfo> copy = startCopy(0);

    fixture.scheduler.runFor(Duration.ofSeconds(12));
    assertThat(relayIds).hasSize(1);
    assertThat(copy).isCompleted();
    assertThat(fixture.getObject("copy0")).isEqualTo(fixture.getObject("key"));
  }

  @Test
  void refusesTheCopiesForWhichTheRelaysHaveNoTime() {
    fixture.network.setExtraDelay(
        message -> Duration.ofSeconds(message.body() instanceof ReadRequest ? 16 : 0));

    List<CompletableFuture<?>> copies =
        IntStream.range(0, COPY_COUNT).<CompletableFuture<?>>mapToObj(this::startCopy).toList();
    fixture.scheduler.runFor(Duration.ofMinutes(3));

    assertThat(copies)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .isNotEmpty()
        .allMatch(GatewayFixture::isSlowDown);
    fixture.network.setExtraDelay(_ -> Duration.ZERO);
    fixture.scheduler.await(startCopy(0));
    assertThat(fixture.getObject("copy0")).isEqualTo(fixture.getObject("key"));
  }

  private double getHedgeCount() {
    return fixture.meters.get("homeward.gateway.hedges").counter().count();
  }

  private CompletableFuture<ObjectInfo> startCopy(int index) {
    return fixture
        .gateway
        .openObject(fixture.getAccess(), "key", new ByteSelection.All(), ReadIntent.LOCATE)
        .thenCompose(
            source ->
                fixture
                    .gateway
                    .copyObject(
                        source,
                        fixture.getAccess(),
                        "copy" + index,
                        ObjectMetadata.getDefaultInstance(),
                        ChecksumAlgorithm.CHECKSUM_ALGORITHM_NONE,
                        WriteCondition.getDefaultInstance())
                    .whenComplete((_, _) -> source.close()));
  }
}

package io.homeward.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.index.LookupRequest;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.object.ListPage;
import io.homeward.protocol.object.ListQuery;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.leader.SimulatedIndex.Client;
import io.homeward.testkit.SimulatedScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** How long listings and lookups wait inside the home region, in virtual time. */
class ReadPathTest {
  private final SimulatedIndex cluster = new SimulatedIndex();
  private final SimulatedScheduler scheduler = cluster.scheduler;
  private final SimulatedIndex.Client client = cluster.new Client(6, "sin", List.of(1, 2, 3));

  @Test
  void servesSteadySmallListingsWhileScansAreSlowToArrive() {
    client.put("key", "value");
    cluster.network.setExtraDelay(
        message ->
            Duration.ofMillis(
                message.body() instanceof ShardRequest request && request.getQuery().hasScan()
                    ? 25
                    : 0));
    var query = ListQuery.newBuilder().setPrefix("key").setMaxEntryCount(1000).build();
    List<CompletableFuture<ListPage>> pages = new ArrayList<>();

    for (int count = 0; count < 2000; count++) {
      pages.add(client.index.listObjects(SimulatedIndex.BUCKET, query));
      scheduler.runFor(Duration.ofMillis(1));
    }
    scheduler.runFor(SimulatedIndex.ROUND_TRIP.plusMillis(50));

    assertThat(pages.stream().filter(page -> !page.isDone()).count()).isZero();
    assertThat(pages).allMatch(page -> page.join().getObjectsCount() == 1);
  }

  @Test
  void locatesExtentWithoutAskingTheLeaderOfItsShard() {
    String key =
        IntStream.range(0, 100)
            .mapToObj(index -> "key" + index)
            .filter(each -> cluster.getShardId(each) != ExtentIds.getShardId(client.extentId))
            .findFirst()
            .orElseThrow();
    client.put(key, "value");
    cluster.network.setDropFilter(
        message ->
            message.body() instanceof ShardRequest request
                && request.getQuery().getCatalog().hasLocateExtents());

    LookupResult result =
        client.lookUp(LookupRequest.newBuilder().setKey(key).setIncludeFragments(true));

    assertThat(result.getLocationsList())
        .extracting(ExtentLocation::getExtentId)
        .containsExactly(client.extentId);
  }

  @Test
  void attachesFirstBytesTwiceForEachRegionAndVersion() {
    client.put("key", "value");
    assertThat(
            Stream.of("usw", "usw", "usw", "fra")
                .map(region -> countInlineBytes(createLookup().setReaderRegion(region))))
        .containsExactly(5, 5, 0, 5);

    client.put("key", "new value");
    assertThat(countInlineBytes(createLookup().setReaderRegion("usw"))).isEqualTo(9);
  }

  @Test
  void attachesFewerBytesIfTheWholeDoesNotFit() {
    client.put("key", "value");
    LookupRequest.Builder request = createLookup().setMaxPartialInlineBytes(2);

    assertThat(countInlineBytes(request.setMaxInlineBytes(5))).isEqualTo(5);
    assertThat(countInlineBytes(request.setMaxInlineBytes(4))).isEqualTo(2);
    assertThat(countInlineBytes(request.setMaxPartialInlineBytes(0))).isZero();
  }

  private static LookupRequest.Builder createLookup() {
    return LookupRequest.newBuilder()
        .setKey("key")
        .setIncludeFragments(true)
        .setMaxInlineBytes(100);
  }

  private int countInlineBytes(LookupRequest.Builder request) {
    return scheduler
        .await(client.index.lookUpObject(SimulatedIndex.BUCKET, request.build()))
        .payload()
        .readableBytes();
  }
}

package io.homeward.linksimulator;

import static io.homeward.linksimulator.LoopbackRegions.HOME_NODE_ID;
import static io.homeward.rpc.TrafficClass.BULK;
import static io.homeward.rpc.TrafficClass.CONTROL;
import static io.homeward.rpc.TrafficClass.READ;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.detour.LinkSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The real transport on links that are cut. Nodes 5 and 6 are the forwarders in fra. */
class DetourTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int CHUNK_BYTES = 500_000;

  private LoopbackRegions regions;

  @BeforeEach
  void startRegions(@TempDir Path directory) throws IOException {
    regions =
        new LoopbackRegions(
            directory,
            Duration.ofMillis(40),
            40_000_000,
            OptionalLong.empty(),
            /* forwarderCount= */ 2);
  }

  @AfterEach
  void stopRegions() {
    regions.close();
  }

  @Test
  void repeatsPendingReadsOnADetourThatOnlyAPartitionBlocks() {
    regions.enableDetours(LinkSettings.DEFAULTS);
    assertArrives(fetchChunk(READ));

    regions.control.setDown("sin", "usw", true);
    assertArrives(fetchChunk(READ));
    assertThat(regions.control.getTransferredBytes("fra", "usw")).isGreaterThan(CHUNK_BYTES);
    Stream.of(TrafficClass.values())
        .map(this::fetchChunk)
        .toList()
        .forEach(DetourTest::assertArrives);

    regions.control.partition("usw", "sin");
    CompletableFuture<Integer> blockedCall = fetchChunk(READ);
    await().during(Duration.ofSeconds(1)).atMost(TIMEOUT).until(() -> !blockedCall.isDone());
    regions.control.heal();
    assertArrives(blockedCall);
  }

  @Test
  void leavesALinkThatIsCutOneWayAlthoughLateResponsesKeepArriving() {
    regions.enableDetours(LinkSettings.DEFAULTS);
    await()
        .atMost(TIMEOUT)
        .until(() -> regions.pollHome(1, 0).join() != null && regions.hasBackupPath(1));
    List<CompletableFuture<?>> polls =
        IntStream.range(0, 3000)
            .<CompletableFuture<?>>mapToObj(index -> regions.pollHome(1, 10 * index))
            .toList();
    polls.get(100).join();

    regions.control.setDown("usw", "sin", true);
    assertArrives(fetchChunk(READ));

    assertThat(polls.getLast()).as("the last poll on the direct link").failsWithin(TIMEOUT);
  }

  @Test
  void continuesThroughEitherForwarderAndFinallyOnTheDirectLink() {
    regions.enableDetours(LinkSettings.DEFAULTS);
    regions.control.setDown("usw", "sin", true);
    assertArrives(fetchChunk(READ));

    regions.stopNode(regions.findBusiestForwarder());
    waitUntilReachable();
    regions.control.setDown("usw", "sin", false);
    regions.stopNode(5);
    regions.stopNode(6);
    waitUntilReachable();
  }

  @Test
  void keepsCopiesOnALinkThatIsTooSlowForCommits() {
    regions.enableDetours(LinkSettings.DEFAULTS);
    await().atMost(TIMEOUT).until(() -> fetchChunk(BULK).join() > 0 && regions.hasBackupPath(1));

    regions.control.setLink("usw", "sin", Duration.ofSeconds(2), 40_000_000);
    CompletableFuture<Integer> copy = fetchChunk(BULK);
    await().atMost(TIMEOUT).until(() -> regions.isOnDetour(1));

    assertArrives(copy);
    assertArrives(fetchChunk(BULK));
    assertThat(regions.control.getTransferredBytes("fra", "usw")).isLessThan(CHUNK_BYTES);
  }

  @Test
  void drainsABacklogOverBothPathsOnlyWithOverflow() {
    regions.enableDetours(LinkSettings.DEFAULTS);
    await().atMost(TIMEOUT).until(() -> fetchBacklog() > 0 && regions.hasBackupPath(HOME_NODE_ID));
    long directBytes = regions.control.getTransferredBytes("usw", "sin");
    fetchBacklog();
    assertThat(regions.control.getTransferredBytes("usw", "sin") - directBytes)
        .isGreaterThan(16L * CHUNK_BYTES);

    regions.enableDetours(new LinkSettings(/* transit= */ true, /* overflow= */ true));
    long detourBytes = regions.control.getTransferredBytes("fra", "sin");
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                fetchBacklog() > 0
                    && regions.control.getTransferredBytes("fra", "sin") - detourBytes
                        > CHUNK_BYTES);
  }

  /** Keeps eight copies in flight until 16 have arrived, and returns their size. */
  private int fetchBacklog() {
    List<CompletableFuture<Integer>> streams =
        IntStream.range(0, 8).mapToObj(_ -> fetchCopies(2)).toList();
    return streams.stream().mapToInt(CompletableFuture::join).sum();
  }

  private CompletableFuture<Integer> fetchCopies(int count) {
    return count == 0
        ? CompletableFuture.completedFuture(0)
        : regions
            .fetch(HOME_NODE_ID, 1, CHUNK_BYTES, BULK)
            .thenCompose(size -> fetchCopies(count - 1).thenApply(rest -> size + rest));
  }

  private void waitUntilReachable() {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> fetchChunk(CONTROL).join() == CHUNK_BYTES);
  }

  private CompletableFuture<Integer> fetchChunk(TrafficClass trafficClass) {
    return regions.fetch(1, HOME_NODE_ID, CHUNK_BYTES, trafficClass);
  }

  private static void assertArrives(CompletableFuture<Integer> fetch) {
    assertThat(fetch).succeedsWithin(TIMEOUT).isEqualTo(CHUNK_BYTES);
  }
}

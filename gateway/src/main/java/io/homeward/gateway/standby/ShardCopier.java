package io.homeward.gateway.standby;

import com.google.common.collect.Maps;
import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.gateway.read.FragmentCursor;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.index.AwaitedPage;
import io.homeward.protocol.index.AwaitedPageRequest;
import io.homeward.protocol.index.AwaitedRow;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.shard.client.IndexClient;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the awaited bytes of one standby shard, oldest first. It passes a row that fails, and
 * returns to it once it has reached the end of the queue.
 */
final class ShardCopier implements Cancellable {
  private static final Logger LOG = LoggerFactory.getLogger(ShardCopier.class);

  private static final int PAGE_ROW_COUNT = 2048;
  private static final int MAX_RUNNING_COUNT = 2048;
  private static final long MIN_WINDOW_BYTES = 16 << 20;

  /**
   * The window is what was copied in this long, so no read times out behind the others on a slow
   * link.
   */
  private static final Duration WINDOW_PERIOD = Duration.ofSeconds(1);

  /** What a longer transfer counts as. Its stream and its upload have their own windows. */
  private static final long MAX_TRANSFER_WEIGHT = 8 << 20;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** A failed transfer keeps its share of the window for this long, which limits the retries. */
  private static final Duration FAILURE_DELAY = Duration.ofSeconds(1);

  private static final Duration RESCAN_INTERVAL = Duration.ofSeconds(3);

  private record Task(AwaitedRow row, List<ExtentLocation> locations) {}

  private final Scheduler scheduler;
  private final IndexClient index;
  private final ExtentCatalogClient catalog;
  private final AwaitedTransfer transfer;
  private final Bucket standby;
  private final int shardId;
  private final LongSupplier maxWindowBytes;
  private final Deque<Task> waitingTasks = new ArrayDeque<>();

  /** Of the waiting and the running tasks. */
  private final Set<Long> activeNumbers = new HashSet<>();

  private long lastNumber;
  private long nextRescanNanos;
  private long runningBytes;
  private long windowBytes = MIN_WINDOW_BYTES;
  private long periodStartNanos;
  private long periodBytes;
  private boolean isReading;
  private boolean isCancelled;

  private ShardCopier(
      Scheduler scheduler,
      IndexClient index,
      ExtentCatalogClient catalog,
      AwaitedTransfer transfer,
      Bucket standby,
      int shardId,
      LongSupplier maxWindowBytes) {
    this.maxWindowBytes = maxWindowBytes;
    this.scheduler = scheduler;
    this.index = index;
    this.catalog = catalog;
    this.transfer = transfer;
    this.standby = standby;
    this.shardId = shardId;
    nextRescanNanos = scheduler.getNanoTime();
    periodStartNanos = nextRescanNanos;
  }

  static ShardCopier start(
      Scheduler scheduler,
      IndexClient index,
      ExtentCatalogClient catalog,
      AwaitedTransfer transfer,
      Bucket standby,
      int shardId,
      LongSupplier maxWindowBytes) {
    var copier =
        new ShardCopier(scheduler, index, catalog, transfer, standby, shardId, maxWindowBytes);
    copier.startWork();
    return copier;
  }

  /** The running transfers finish. */
  @Override
  public void cancel() {
    isCancelled = true;
  }

  private void startWork() {
    if (isCancelled) {
      return;
    }
    while (!waitingTasks.isEmpty()
        && runningBytes < windowBytes
        && activeNumbers.size() - waitingTasks.size() < MAX_RUNNING_COUNT) {
      startTask(waitingTasks.remove());
    }
    if (!isReading && waitingTasks.size() < PAGE_ROW_COUNT) {
      isReading = true;
      readPage()
          .whenComplete(
              (hasMore, failure) ->
                  scheduler.schedule(
                      failure != null ? FAILURE_DELAY : hasMore ? Duration.ZERO : POLL_INTERVAL,
                      this::finishRead));
    }
  }

  private void finishRead() {
    isReading = false;
    startWork();
  }

  /** Returns whether more rows follow. */
  private CompletableFuture<Boolean> readPage() {
    // The page may still have the rows whose transfer ends meanwhile.
    Set<Long> skippedNumbers = Set.copyOf(activeNumbers);
    var request =
        AwaitedPageRequest.newBuilder().setAfterNumber(lastNumber).setMaxRowCount(PAGE_ROW_COUNT);
    return index
        .readAwaitedPage(shardId, standby.getId(), request.build())
        .thenCompose(
            page ->
                addTasks(
                        page.getRowsList().stream()
                            .filter(row -> !skippedNumbers.contains(row.getNumber()))
                            .toList())
                    .thenApply(
                        _ -> {
                          advanceCursor(page, skippedNumbers);
                          return page.getHasMore();
                        }));
  }

  private void advanceCursor(AwaitedPage page, Set<Long> skippedNumbers) {
    long firstNumber = page.getTotals().getFirstNumber();
    boolean hasPassedRow =
        firstNumber != 0 && firstNumber <= lastNumber && !skippedNumbers.contains(firstNumber);
    if (hasPassedRow && !page.getHasMore() && scheduler.getNanoTime() - nextRescanNanos >= 0) {
      lastNumber = 0;
      nextRescanNanos = scheduler.getNanoTime() + RESCAN_INTERVAL.toNanos();
    } else if (page.getRowsCount() > 0) {
      lastNumber = page.getRowsList().getLast().getNumber();
    }
  }

  /**
   * One request locates the extents of all rows, which are then read in the order of their bytes.
   */
  private CompletableFuture<Void> addTasks(List<AwaitedRow> rows) {
    return catalog
        .locateReachable(rows.stream().flatMap(ShardCopier::streamExtentIds).distinct().toList())
        .thenAccept(
            locations -> {
              Map<Long, ExtentLocation> locationsById =
                  Maps.uniqueIndex(locations, ExtentLocation::getExtentId);
              // The others are lost, or in a home that is away. A rescan finds them again.
              rows.stream()
                  .filter(row -> streamExtentIds(row).allMatch(locationsById::containsKey))
                  .sorted(
                      Comparator.comparing(
                          row -> row.getFragments(0),
                          Comparator.comparingLong(Fragment::getExtentId)
                              .thenComparingLong(Fragment::getOffset)))
                  .forEach(
                      row -> {
                        activeNumbers.add(row.getNumber());
                        waitingTasks.add(
                            new Task(
                                row,
                                streamExtentIds(row).distinct().map(locationsById::get).toList()));
                      });
            });
  }

  private void startTask(Task task) {
    AwaitedRow row = task.row();
    long weight = Math.min(FragmentCursor.sumLengths(row.getFragmentsList()), MAX_TRANSFER_WEIGHT);
    runningBytes += weight;
    transfer
        .copyBytes(standby, row, task.locations())
        .whenComplete(
            (_, failure) -> {
              boolean hasFailed = failure != null && !AwaitedTransfer.isObsolete(failure);
              if (hasFailed) {
                LOG.debug(
                    "Failed to copy awaitedNumber={} of shardId={}",
                    row.getNumber(),
                    shardId,
                    failure);
              }
              scheduler.schedule(
                  hasFailed ? FAILURE_DELAY : Duration.ZERO,
                  () -> {
                    runningBytes -= weight;
                    resizeWindow(failure == null ? weight : 0);
                    activeNumbers.remove(row.getNumber());
                    startWork();
                  });
            });
  }

  private void resizeWindow(long copiedBytes) {
    periodBytes += copiedBytes;
    long elapsedNanos = scheduler.getNanoTime() - periodStartNanos;
    if (elapsedNanos >= WINDOW_PERIOD.toNanos()) {
      long rateBytes = (long) ((double) periodBytes * WINDOW_PERIOD.toNanos() / elapsedNanos);
      windowBytes = Math.max(MIN_WINDOW_BYTES, Math.min(rateBytes, maxWindowBytes.getAsLong()));
      periodStartNanos += elapsedNanos;
      periodBytes = 0;
    }
  }

  private static Stream<Long> streamExtentIds(AwaitedRow row) {
    return row.getFragmentsList().stream().map(Fragment::getExtentId);
  }
}

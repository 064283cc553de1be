package io.homeward.gateway.standby;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import io.homeward.common.UnexpectedFailures;
import io.homeward.common.load.SharedWindow;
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
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the awaited bytes of one standby shard, oldest first. It passes a row that fails, and
 * returns to it once it has reached the end of the queue. All copiers of a node share one window
 * for each region from which they read.
 */
final class ShardCopier implements Cancellable {
  private static final Logger LOG = LoggerFactory.getLogger(ShardCopier.class);

  private static final int MIN_PAGE_ROW_COUNT = 32;
  private static final int MAX_PAGE_ROW_COUNT = 2048;

  /** The rows in one page of each of a node's copiers. */
  private static final int NODE_PAGE_ROW_COUNT = 16_384;

  /** What a shorter transfer counts as, which limits the number of running ones. */
  private static final long MIN_TRANSFER_WEIGHT = 16 << 10;

  /** What a longer transfer counts as. Its stream and its upload have their own windows. */
  private static final long MAX_TRANSFER_WEIGHT = 8 << 20;

  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(200);

  /** The least time between two polls of a node's copiers, on average. */
  private static final Duration NODE_POLL_INTERVAL = Duration.ofMillis(5);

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
  private final SharedWindow.Registry windows;
  private final IntSupplier nodeCopierCount;

  /** Of the waiting and the running tasks. */
  private final Set<Long> activeNumbers = new HashSet<>();

  private long lastNumber;
  private long nextRescanNanos;
  private int waitingTaskCount;
  private boolean isReading;
  private boolean isCancelled;

  private ShardCopier(
      Scheduler scheduler,
      IndexClient index,
      ExtentCatalogClient catalog,
      AwaitedTransfer transfer,
      Bucket standby,
      int shardId,
      SharedWindow.Registry windows,
      IntSupplier nodeCopierCount) {
    this.windows = windows;
    this.nodeCopierCount = nodeCopierCount;
    this.scheduler = scheduler;
    this.index = index;
    this.catalog = catalog;
    this.transfer = transfer;
    this.standby = standby;
    this.shardId = shardId;
    nextRescanNanos = scheduler.getNanoTime();
  }

  static ShardCopier start(
      Scheduler scheduler,
      IndexClient index,
      ExtentCatalogClient catalog,
      AwaitedTransfer transfer,
      Bucket standby,
      int shardId,
      SharedWindow.Registry windows,
      IntSupplier nodeCopierCount) {
    var copier =
        new ShardCopier(
            scheduler, index, catalog, transfer, standby, shardId, windows, nodeCopierCount);
    copier.readIfNeeded();
    return copier;
  }

  /** The running transfers finish. */
  @Override
  public void cancel() {
    isCancelled = true;
  }

  private void readIfNeeded() {
    if (!isCancelled && !isReading && waitingTaskCount < getPageRowCount()) {
      isReading = true;
      readPage()
          .whenComplete((_, failure) -> UnexpectedFailures.report(failure))
          .whenComplete(
              (hasMore, failure) ->
                  scheduler.schedule(
                      failure != null ? FAILURE_DELAY : hasMore ? Duration.ZERO : getPollInterval(),
                      this::finishRead));
    }
  }

  private void finishRead() {
    isReading = false;
    readIfNeeded();
  }

  private int getPageRowCount() {
    return Math.clamp(
        NODE_PAGE_ROW_COUNT / nodeCopierCount.getAsInt(), MIN_PAGE_ROW_COUNT, MAX_PAGE_ROW_COUNT);
  }

  private Duration getPollInterval() {
    return Comparators.max(
        MIN_POLL_INTERVAL, NODE_POLL_INTERVAL.multipliedBy(nodeCopierCount.getAsInt()));
  }

  /** Returns whether more rows follow. */
  private CompletableFuture<Boolean> readPage() {
    // The page may still have the rows whose transfer ends meanwhile.
    Set<Long> skippedNumbers = Set.copyOf(activeNumbers);
    var request =
        AwaitedPageRequest.newBuilder()
            .setAfterNumber(lastNumber)
            .setMaxRowCount(getPageRowCount());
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
                  .filter(
                      row ->
                          row.getFragmentsList().stream()
                              .allMatch(
                                  each ->
                                      catalog.mayHoldBytes(
                                          locationsById.get(each.getExtentId()), each)))
                  .sorted(
                      Comparator.comparing(
                          row -> row.getFragments(0),
                          Comparator.comparingLong(Fragment::getExtentId)
                              .thenComparingLong(Fragment::getOffset)))
                  .forEach(
                      row ->
                          addTask(
                              new Task(
                                  row,
                                  streamExtentIds(row)
                                      .distinct()
                                      .map(locationsById::get)
                                      .toList())));
            });
  }

  private void addTask(Task task) {
    long byteCount = FragmentCursor.sumLengths(task.row().getFragmentsList());
    activeNumbers.add(task.row().getNumber());
    waitingTaskCount++;
    windows
        .getWindow(task.locations().getFirst().getRegion())
        .acquirePermit(
            this, Math.clamp(byteCount, MIN_TRANSFER_WEIGHT, MAX_TRANSFER_WEIGHT), scheduler)
        .thenAccept(permit -> startTask(task, byteCount, permit));
  }

  private void startTask(Task task, long byteCount, SharedWindow.Permit permit) {
    waitingTaskCount--;
    if (isCancelled) {
      permit.release();
      return;
    }
    AwaitedRow row = task.row();
    CompletableFuture.completedFuture(row)
        .thenCompose(_ -> transfer.copyBytes(standby, row, task.locations()))
        .whenComplete(
            (_, failure) -> {
              UnexpectedFailures.report(failure);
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
                    if (failure == null) {
                      permit.releaseAfterSuccess(byteCount);
                    } else {
                      permit.release();
                    }
                    activeNumbers.remove(row.getNumber());
                  });
            });
    readIfNeeded();
  }

  private static Stream<Long> streamExtentIds(AwaitedRow row) {
    return row.getFragmentsList().stream().map(Fragment::getExtentId);
  }
}

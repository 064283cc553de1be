package io.homeward.bench.load;

import io.homeward.bench.BenchTarget;
import io.homeward.bench.client.S3Client;
import io.homeward.bench.client.S3Request;
import io.homeward.bench.client.S3Response;
import io.homeward.common.EventLoopScheduler;
import io.homeward.common.EventLoops;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Uploads one thread's share of a {@link Dataset}, as fast as the store accepts it. */
public final class DatasetWriter {
  private static final int THREAD_COUNT = 4;
  private static final int MAX_STREAM_COUNT = 128;
  private static final long MAX_BYTES_IN_FLIGHT = 16 << 20;
  private static final int MAX_ATTEMPT_COUNT = 20;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Dataset dataset;
  private final List<URI> endpoints;
  private final EventLoopScheduler scheduler;
  private final S3Client client;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private int nextIndex;
  private int runningCount;

  private DatasetWriter(
      BenchTarget target,
      String region,
      Dataset dataset,
      EventLoopScheduler scheduler,
      int firstIndex) {
    this.dataset = dataset;
    this.scheduler = scheduler;
    endpoints = target.getRegion(region).endpoints();
    client = new S3Client(target, scheduler, TIMEOUT, THREAD_COUNT);
    nextIndex = firstIndex;
  }

  /** Returns once every object is stored, or throws. */
  public static void writeDataset(BenchTarget target, String region, Dataset dataset) {
    try (var eventLoops = new EventLoops("fill", THREAD_COUNT)) {
      List<DatasetWriter> writers =
          IntStream.range(0, THREAD_COUNT)
              .mapToObj(
                  index ->
                      new DatasetWriter(
                          target, region, dataset, eventLoops.getScheduler(index), index))
              .toList();
      writers.forEach(writer -> writer.scheduler.execute(writer::startUploads));
      writers.forEach(writer -> writer.result.join());
    }
  }

  private void startUploads() {
    int maxCount = Math.clamp(MAX_BYTES_IN_FLIGHT / dataset.sizeBytes(), 1, MAX_STREAM_COUNT);
    while (runningCount < maxCount && nextIndex < dataset.objectCount() && !result.isDone()) {
      int index = nextIndex;
      nextIndex += THREAD_COUNT;
      runningCount++;
      uploadObject(index, 1);
    }
    if (runningCount == 0) {
      result.complete(null);
    }
  }

  private void uploadObject(int index, int attemptNumber) {
    client
        .send(
            endpoints.get(index / THREAD_COUNT % endpoints.size()),
            S3Request.createPut(dataset.getKey(index), dataset.getContent(index)))
        .thenAccept(response -> handleResponse(index, attemptNumber, response));
  }

  private void handleResponse(int index, int attemptNumber, S3Response response) {
    if (response.isSuccess()) {
      runningCount--;
      startUploads();
    } else if (attemptNumber < MAX_ATTEMPT_COUNT && response.status() / 100 != 4) {
      scheduler.schedule(RETRY_DELAY, () -> uploadObject(index, attemptNumber + 1));
    } else {
      result.completeExceptionally(
          new IllegalStateException(
              "Cannot upload %s: %s".formatted(dataset.getKey(index), response.describe())));
    }
  }
}

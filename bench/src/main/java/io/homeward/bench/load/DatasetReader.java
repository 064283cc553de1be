package io.homeward.bench.load;

import io.homeward.bench.BenchTarget;
import io.homeward.bench.client.ContentVerifier;
import io.homeward.bench.client.S3Client;
import io.homeward.bench.client.S3Request;
import io.homeward.bench.client.S3Response;
import io.homeward.common.EventLoopScheduler;
import io.homeward.common.EventLoops;
import io.netty.handler.codec.http.HttpMethod;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** One thread of open-loop reads of a {@link Dataset}. It verifies every answer. */
public final class DatasetReader {
  private static final int PAGE_SIZE = 1000;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** GET and HEAD prefer popular objects. A listing starts at any key. */
  public enum ReadKind {
    GET,
    HEAD,
    LIST
  }

  /** {@code rate} is in requests per second, for all threads. */
  public record Plan(
      Dataset dataset,
      String region,
      ReadKind kind,
      double rate,
      Duration warmUp,
      Duration duration,
      int threadCount) {}

  private final Plan plan;
  private final Dataset dataset;
  private final List<URI> endpoints;
  private final EventLoopScheduler scheduler;
  private final S3Client client;
  private final LoadReport report;
  private final String operationName;
  private final SplittableRandom random = new SplittableRandom();
  private final CompletableFuture<LoadReport> result = new CompletableFuture<>();
  private long measureNanos;

  /** Requests in flight, plus one until the last has started. */
  private int activityCount = 1;

  private DatasetReader(BenchTarget target, Plan plan, EventLoopScheduler scheduler) {
    this.plan = plan;
    this.scheduler = scheduler;
    dataset = plan.dataset();
    operationName = plan.kind().name().toLowerCase(Locale.ROOT);
    BenchTarget.Region region = target.getRegion(plan.region());
    endpoints = region.endpoints();
    client = new S3Client(target, scheduler, TIMEOUT, plan.threadCount());
    report = new LoadReport(plan.duration().toNanos() / 1e9, region.homeRoundTripMillis());
  }

  /** Offers the load, and returns once every request has ended. */
  public static LoadReport readDataset(
      BenchTarget target, Plan plan, Optional<Path> simulatorProcessDirectory) {
    try (var eventLoops = new EventLoops(ToolReport.GENERATOR_THREAD_NAME, plan.threadCount())) {
      List<DatasetReader> readers =
          eventLoops.getSchedulers().stream()
              .map(scheduler -> new DatasetReader(target, plan, scheduler))
              .toList();
      readers.forEach(reader -> reader.scheduler.execute(reader::startArrivals));
      return LoadReport.awaitSum(
          readers.stream().map(reader -> reader.result).toList(),
          simulatorProcessDirectory,
          System.nanoTime() + plan.warmUp().toNanos(),
          plan.duration());
    }
  }

  private void startArrivals() {
    long startNanos = System.nanoTime();
    measureNanos = startNanos + plan.warmUp().toNanos();
    new PoissonArrivals(
            scheduler,
            random,
            plan.rate() / plan.threadCount(),
            measureNanos + plan.duration().toNanos(),
            this::startRead,
            this::endActivity)
        .scheduleAfter(startNanos);
  }

  private void startRead(long dueNanos) {
    switch (plan.kind()) {
      case GET -> getObject(dataset.drawPopularIndex(random), dueNanos);
      case HEAD ->
          sendRequest(
              new S3Request(HttpMethod.HEAD, dataset.getKey(dataset.drawPopularIndex(random))),
              dueNanos,
              response -> !response.etag().isEmpty());
      case LIST ->
          listPage(random.nextInt(Math.max(1, dataset.objectCount() - PAGE_SIZE)), dueNanos);
    }
  }

  private void getObject(int index, long dueNanos) {
    var verifier = new ContentVerifier();
    sendRequest(
        S3Request.createGet(dataset.getKey(index), verifier),
        dueNanos,
        _ -> verifier.getVerifiedContent().equals(Optional.of(dataset.getContent(index))));
  }

  private void listPage(int previousIndex, long dueNanos) {
    sendRequest(
        S3Request.createList(dataset.getPrefix())
            .withQuery("start-after", dataset.getKey(previousIndex)),
        dueNanos,
        response -> containsPage(response.body(), previousIndex));
  }

  /** Searches the text, because an XML parser would limit the rate. */
  private boolean containsPage(String document, int previousIndex) {
    int lastIndex = Math.min(previousIndex + PAGE_SIZE, dataset.objectCount() - 1);
    int offset = 0;
    for (int index = previousIndex + 1; index <= lastIndex && offset >= 0; index++) {
      offset = document.indexOf("<Key>" + dataset.getKey(index), offset);
    }
    return offset >= 0;
  }

  private void sendRequest(S3Request request, long dueNanos, Predicate<S3Response> isRight) {
    activityCount++;
    client
        .send(endpoints.get(random.nextInt(endpoints.size())), request)
        .thenAccept(response -> recordResponse(dueNanos, response, isRight))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                result.completeExceptionally(failure);
              }
              endActivity();
            });
  }

  private void recordResponse(long dueNanos, S3Response response, Predicate<S3Response> isRight) {
    if (response.status() == 404 || (response.isSuccess() && !isRight.test(response))) {
      report.recordWrongAnswer(plan.kind() + " missed or damaged an object of the dataset");
    }
    if (dueNanos >= measureNanos) {
      report.getTools().recordLag(response.startNanos() - dueNanos);
      report.recordResponse(operationName, response, response.endNanos() - dueNanos);
      if (plan.kind() == ReadKind.GET && response.isSuccess()) {
        report.recordResponse("get_first_byte", response, response.firstByteNanos() - dueNanos);
      }
    }
  }

  private void endActivity() {
    if (--activityCount == 0) {
      result.complete(report);
    }
  }
}

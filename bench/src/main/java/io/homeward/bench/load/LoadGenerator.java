package io.homeward.bench.load;

import io.homeward.bench.BenchTarget;
import io.homeward.bench.client.Balancer;
import io.homeward.bench.client.Content;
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
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * One thread of open-loop load: Poisson arrivals that never wait for an answer, with latency
 * counted from the scheduled time. Uploads are read back from another region as soon as they end.
 */
public final class LoadGenerator {
  private static final long MAX_SMALL_PUT_BYTES = 1 << 20;
  private static final int ZIPF_RANK_COUNT = 100_000;
  private static final String HOT_PREFIX = "bench/hot/";
  private static final long BASE_BACKOFF_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int HOT_OBJECT_COUNT = 32;
  private static final long STALLED_OBJECT_BYTES = 32 << 20;

  private final BenchTarget target;
  private final LoadPlan plan;
  private final EventLoopScheduler scheduler;
  private final Balancer balancer;
  private final LoadReport report;
  private final SplittableRandom random = new SplittableRandom();
  private final String generatorId = Long.toString(random.nextLong(1L << 40), 36);
  private final CompletableFuture<LoadReport> result = new CompletableFuture<>();

  /** By content id; kept only where keys are overwritten. */
  private final Map<Long, Long> acknowledgementNanos = new HashMap<>();

  private final long startNanos;
  private final long measureNanos;
  private final long endNanos;
  private long uploadNumber;

  /** Requests in flight, plus streams of arrivals that have not ended. */
  private int activityCount;

  private LoadGenerator(
      BenchTarget target, LoadPlan plan, EventLoopScheduler scheduler, long startNanos) {
    this.target = target;
    this.plan = plan;
    this.scheduler = scheduler;
    this.startNanos = startNanos;
    measureNanos = startNanos + plan.warmUp().toNanos();
    endNanos = measureNanos + plan.duration().toNanos();
    var client = new S3Client(target, scheduler, plan.timeout(), plan.threadCount());
    balancer = new Balancer(client, plan.balancing(), random);
    report =
        new LoadReport(
            plan.duration().toNanos() / 1e9,
            target.getRegion(plan.uploadRegion()).homeRoundTripMillis());
  }

  /** Offers the load from {@code start}, and returns once every request has ended. */
  public static LoadReport run(
      BenchTarget target, LoadPlan plan, Instant start, Optional<Path> simulatorProcessDirectory) {
    target.getRegion(plan.readRegion());
    try (var eventLoops = new EventLoops(ToolReport.GENERATOR_THREAD_NAME, plan.threadCount())) {
      long startNanos =
          System.nanoTime() + Math.max(0, Duration.between(Instant.now(), start).toNanos());
      List<LoadGenerator> generators =
          eventLoops.getSchedulers().stream()
              .map(scheduler -> new LoadGenerator(target, plan, scheduler, startNanos))
              .toList();
      generators.forEach(generator -> generator.scheduler.execute(generator::start));
      return LoadReport.awaitSum(
          generators.stream().map(generator -> generator.result).toList(),
          simulatorProcessDirectory,
          startNanos + plan.warmUp().toNanos(),
          plan.duration());
    }
  }

  private void start() {
    activityCount++;
    long spikeStartNanos = Math.min(endNanos, measureNanos + plan.spike().start().toNanos());
    long spikeEndNanos = Math.min(endNanos, spikeStartNanos + plan.spike().duration().toNanos());
    startArrivals(startNanos, spikeStartNanos, plan.uploadRate(), this::upload);
    startArrivals(spikeStartNanos, spikeEndNanos, plan.spike().uploadRate(), this::upload);
    startArrivals(spikeEndNanos, endNanos, plan.uploadRate(), this::upload);
    startArrivals(startNanos, endNanos, plan.listRate(), this::listFirstPage);
    if (plan.getRate() > 0) {
      startReadingHotObjects();
    }
    if (plan.stalledViewerCount() > 0) {
      startStalledViewers();
    }
    endActivity();
  }

  private void startArrivals(long fromNanos, long untilNanos, double rate, LongConsumer request) {
    activityCount++;
    new PoissonArrivals(
            scheduler, random, rate / plan.threadCount(), untilNanos, request, this::endActivity)
        .scheduleAfter(fromNanos);
  }

  private void upload(long dueNanos) {
    attemptUpload(createKey(), createContent(), dueNanos, dueNanos, 0);
  }

  /** Repeats a failed upload after the random, growing delay that the AWS SDKs use. */
  private void attemptUpload(
      String key, Content content, long dueNanos, long attemptDueNanos, int retryIndex) {
    send(
        plan.uploadRegion(),
        S3Request.createPut(key, content),
        response -> {
          if (attemptDueNanos >= measureNanos) {
            report.getTools().recordLag(response.startNanos() - attemptDueNanos);
            report.recordUploadAttempt(
                (response.endNanos() - measureNanos) / 1_000_000_000,
                response,
                response.endNanos() - attemptDueNanos,
                plan.retryCount() > 0);
          }
          boolean isRetryable = response.status() <= 0 || response.status() >= 500;
          if (!isRetryable || retryIndex == plan.retryCount()) {
            finishUpload(key, content, dueNanos, response);
            return;
          }
          long delayNanos = random.nextLong(BASE_BACKOFF_NANOS << Math.min(retryIndex, 4));
          long retryNanos = System.nanoTime() + delayNanos;
          activityCount++;
          scheduler.schedule(
              Duration.ofNanos(delayNanos),
              () -> {
                attemptUpload(key, content, dueNanos, retryNanos, retryIndex + 1);
                endActivity();
              });
        });
  }

  private void finishUpload(String key, Content content, long dueNanos, S3Response response) {
    boolean isSmall = content.size() <= MAX_SMALL_PUT_BYTES;
    long waitNanos = response.endNanos() - dueNanos;
    record(isSmall ? LoadReport.SMALL_PUT : LoadReport.LARGE_PUT, dueNanos, response, waitNanos);
    if (!isSmall) {
      waitNanos = response.endNanos() - response.lastByteSentNanos();
      record(LoadReport.LARGE_PUT_FROM_LAST_BYTE, dueNanos, response, waitNanos);
    }
    if (response.isSuccess()) {
      followUpload(key, content, dueNanos, response);
    }
  }

  private void startReadingHotObjects() {
    List<Map.Entry<String, Content>> objects = new ArrayList<>();
    for (int i = 0; i < HOT_OBJECT_COUNT; i++) {
      String key = createSetupKey(i);
      Content content = createContent();
      uploadForSetup(key, content, () -> objects.add(Map.entry(key, content)));
    }
    startArrivals(
        measureNanos,
        endNanos,
        plan.getRate(),
        dueNanos -> {
          if (!objects.isEmpty()) {
            var object = objects.get((int) Math.pow(objects.size(), random.nextDouble()) - 1);
            readBack(object.getKey(), object.getValue(), dueNanos);
          }
        });
  }

  /**
   * The viewers arrive within five seconds, and keep their connections until the end of the run.
   */
  private void startStalledViewers() {
    String key = createSetupKey(HOT_OBJECT_COUNT);
    uploadForSetup(
        key,
        new Content(random.nextLong(), STALLED_OBJECT_BYTES),
        () -> {
          long fromNanos = Math.max(measureNanos, System.nanoTime());
          startArrivals(
              fromNanos,
              fromNanos + 5_000_000_000L,
              plan.stalledViewerCount() / 5.0,
              dueNanos ->
                  balancer
                      .send(getEndpoints(plan.readRegion()), S3Request.createStalledGet(key))
                      .thenAccept(response -> recordEndedViewer(dueNanos, response)));
        });
    activityCount++;
    scheduler.schedule(Duration.ofNanos(endNanos - System.nanoTime()), this::endActivity);
  }

  private void recordEndedViewer(long dueNanos, S3Response response) {
    if (!result.isDone()) {
      record("ended_stalled_get", dueNanos, response, response.endNanos() - dueNanos);
    }
  }

  private void uploadForSetup(String key, Content content, Runnable onStored) {
    send(
        plan.uploadRegion(),
        S3Request.createPut(key, content),
        response -> {
          if (!response.isSuccess()) {
            throw new IllegalStateException(
                "Cannot upload %s: %s".formatted(key, response.describe()));
          }
          onStored.run();
        });
  }

  private void followUpload(String key, Content content, long dueNanos, S3Response upload) {
    report.recordUpload(content.size(), dueNanos >= measureNanos);
    if (isOverwriting()) {
      acknowledgementNanos.put(content.id(), upload.endNanos());
    }
    if (random.nextDouble() < plan.readFraction()) {
      readBack(key, content, dueNanos);
      switch (random.nextInt(4)) {
        case 0 -> headObject(key, upload.etag(), dueNanos);
        case 1 -> listKey(key, dueNanos);
        default -> {}
      }
    }
  }

  private void readBack(String key, Content expected, long uploadDueNanos) {
    var verifier = new ContentVerifier();
    long sentNanos = System.nanoTime();
    send(
        plan.readRegion(),
        S3Request.createGet(key, verifier),
        response -> {
          record("get_first_byte", uploadDueNanos, response, response.firstByteNanos() - sentNanos);
          boolean isCurrent =
              verifier
                  .getVerifiedContent()
                  .filter(actual -> actual.equals(expected) || mayBeNewer(actual, uploadDueNanos))
                  .isPresent();
          if (verifier.hasWrongBytes()
              || response.status() == 404
              || (response.isSuccess() && !isCurrent)) {
            report.recordWrongAnswer("GET returned missing, stale or damaged bytes");
          }
        });
  }

  private boolean mayBeNewer(Content content, long uploadDueNanos) {
    return isOverwriting()
        && acknowledgementNanos.getOrDefault(content.id(), Long.MAX_VALUE) > uploadDueNanos;
  }

  private void headObject(String key, String expectedEtag, long uploadDueNanos) {
    long sentNanos = System.nanoTime();
    send(
        plan.readRegion(),
        new S3Request(HttpMethod.HEAD, key),
        response -> {
          record("head", uploadDueNanos, response, response.endNanos() - sentNanos);
          if (response.status() == 404
              || (response.isSuccess()
                  && !isOverwriting()
                  && !response.etag().equals(expectedEtag))) {
            report.recordWrongAnswer("HEAD missed the upload");
          }
        });
  }

  private void listKey(String key, long uploadDueNanos) {
    long sentNanos = System.nanoTime();
    send(
        plan.readRegion(),
        S3Request.createList(key),
        response -> {
          record("list_new_key", uploadDueNanos, response, response.endNanos() - sentNanos);
          if (response.isSuccess() && !response.body().contains(">" + key + "<")) {
            report.recordWrongAnswer("LIST missed the upload");
          }
        });
  }

  private void listFirstPage(long dueNanos) {
    send(
        plan.uploadRegion(),
        S3Request.createList("bench/"),
        response -> record("list_1000", dueNanos, response, response.endNanos() - dueNanos));
  }

  private void send(String region, S3Request request, Consumer<S3Response> onResponse) {
    activityCount++;
    balancer
        .send(getEndpoints(region), request)
        .thenAccept(onResponse)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                result.completeExceptionally(failure);
              }
              endActivity();
            });
  }

  private List<URI> getEndpoints(String region) {
    return target.getRegion(region).endpoints();
  }

  private void record(String operation, long dueNanos, S3Response response, long latencyNanos) {
    if (dueNanos >= measureNanos) {
      report.recordResponse(operation, response, latencyNanos);
    }
  }

  private void endActivity() {
    if (--activityCount == 0) {
      result.complete(report);
    }
  }

  private boolean isOverwriting() {
    return plan.keyPattern() == LoadPlan.KeyPattern.ZIPF;
  }

  private Content createContent() {
    return new Content(random.nextLong(), plan.sizes().drawSize(random));
  }

  private String createSetupKey(int index) {
    return "bench-setup/" + generatorId + "/" + index;
  }

  private String createKey() {
    // A log-uniform rank is Zipf-distributed with exponent 1.
    int rank = (int) Math.pow(ZIPF_RANK_COUNT, random.nextDouble());
    String newName = System.currentTimeMillis() + "-" + generatorId + "-" + uploadNumber++ + ".jpg";
    return switch (plan.keyPattern()) {
      case HOT_PREFIX -> HOT_PREFIX + newName;
      case ZIPF_PREFIX -> "bench/creator-" + rank + "/" + newName;
      case ZIPF -> "bench/" + generatorId + "/" + rank + ".jpg";
    };
  }
}

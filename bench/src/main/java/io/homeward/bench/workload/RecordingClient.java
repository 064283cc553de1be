package io.homeward.bench.workload;

import io.homeward.bench.BenchTarget;
import io.homeward.bench.client.Content;
import io.homeward.bench.client.ContentVerifier;
import io.homeward.bench.client.S3Client;
import io.homeward.bench.client.S3Request;
import io.homeward.bench.client.S3Response;
import io.homeward.bench.history.Operation;
import io.homeward.bench.history.Operation.Entry;
import io.homeward.bench.history.Operation.Outcome;
import io.homeward.common.EventLoops;
import io.netty.handler.codec.http.HttpMethod;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Sends blocking requests to random endpoints of a region, and records each as an operation. */
final class RecordingClient implements AutoCloseable {
  static final long FIRST_PART_BYTES = 5 << 20;

  private static final int MAX_LOCATION_ATTEMPT_COUNT = 3;

  /** Small, so that pages often end within the versions of a key. */
  private static final int VERSION_PAGE_SIZE = 40;

  private final BenchTarget target;
  private final EventLoops eventLoops = new EventLoops("workload", 1);
  private final S3Client client;
  private final long originNanos;
  private final ConcurrentLinkedQueue<Operation> history = new ConcurrentLinkedQueue<>();
  private final AtomicLong acknowledgedWriteCount = new AtomicLong();

  /** The history's clock starts at {@code firstNanos}. */
  RecordingClient(BenchTarget target, Duration timeout, long firstNanos) {
    this.target = target;
    client = new S3Client(target, eventLoops.getScheduler(0), timeout);
    originNanos = System.nanoTime() - firstNanos;
  }

  long getNanoTime() {
    return System.nanoTime() - originNanos;
  }

  List<Operation> getHistory() {
    return List.copyOf(history);
  }

  long getAcknowledgedWriteCount() {
    return acknowledgedWriteCount.get();
  }

  Operation putObject(String region, String key, Content content, String condition) {
    return putObject(region, key, content, condition, /* mayExpire= */ false);
  }

  Operation putObject(
      String region, String key, Content content, String condition, boolean mayExpire) {
    S3Request request = S3Request.createPut(key, content);
    if (mayExpire) {
      request.withHeader("x-amz-tagging", "expires=true");
    }
    if (condition.equals(Operation.IF_ABSENT)) {
      request.withHeader("If-None-Match", condition);
    } else if (!condition.isEmpty()) {
      request.withHeader("If-Match", '"' + condition + '"');
    }
    String etag = content.computeMd5(0, content.size()).toString();
    var attempt = new Attempt(Operation.Type.PUT, key, region, request);
    attempt.isCorrupt = attempt.response.isSuccess() && !attempt.response.etag().equals(etag);
    attempt.mayExpire = mayExpire;
    return attempt.record(etag, content.id(), condition, List.of());
  }

  /**
   * Uploads two parts through random endpoints. Records only the completion, if it was sent and no
   * failover has ended the upload.
   */
  Optional<Operation> putInParts(String region, String key, Content content) {
    Optional<String> home = readHome(region);
    if (home.isEmpty()) {
      return Optional.empty();
    }
    S3Response created = send(region, new S3Request(HttpMethod.POST, key).withQuery("uploads", ""));
    if (!created.isSuccess()) {
      return Optional.empty();
    }
    String uploadId = created.findElements("UploadId").getFirst();
    var parts = new StringBuilder();
    long[] bounds = {0, FIRST_PART_BYTES, content.size()};
    for (int number = 1; number < bounds.length; number++) {
      S3Response part =
          send(
              region,
              new S3Request(HttpMethod.PUT, key)
                  .withQuery("uploadId", uploadId)
                  .withQuery("partNumber", Integer.toString(number))
                  .withContent(content, bounds[number - 1], bounds[number] - bounds[number - 1]));
      if (!part.isSuccess()) {
        send(region, new S3Request(HttpMethod.DELETE, key).withQuery("uploadId", uploadId));
        return Optional.empty();
      }
      parts.append(
          "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>".formatted(number, part.etag()));
    }
    String etag = content.computeTwoPartEtag(FIRST_PART_BYTES);
    S3Request completion =
        new S3Request(HttpMethod.POST, key)
            .withQuery("uploadId", uploadId)
            .withText("<CompleteMultipartUpload>" + parts + "</CompleteMultipartUpload>");
    var attempt = new Attempt(Operation.Type.PUT, key, region, completion);
    if (attempt.response.body().contains("<Code>NoSuchUpload</Code>")
        && readHome(region).filter(later -> !later.equals(home.get())).isPresent()) {
      return Optional.empty();
    }
    attempt.isCorrupt = attempt.response.isSuccess() && !attempt.response.body().contains(etag);
    return Optional.of(attempt.record(etag, content.id(), "", List.of()));
  }

  Operation deleteObject(String region, String key) {
    return new Attempt(Operation.Type.DELETE, key, region, new S3Request(HttpMethod.DELETE, key))
        .record("", 0, "", List.of());
  }

  /**
   * {@code nextEtag} becomes current. It is empty if {@code versionId} is not the newest version.
   */
  Operation deleteVersion(String region, String key, String versionId, String nextEtag) {
    var request = new S3Request(HttpMethod.DELETE, key).withQuery("versionId", versionId);
    var attempt = new Attempt(Operation.Type.DELETE_VERSION, key, region, request);
    attempt.namedVersionId = versionId;
    return attempt.record(nextEtag, 0, "", List.of());
  }

  Operation getObject(String region, String key) {
    return getVersion(region, key, "");
  }

  /** An empty {@code versionId} selects the current version. */
  Operation getVersion(String region, String key, String versionId) {
    var verifier = new ContentVerifier();
    S3Request request = S3Request.createGet(key, verifier);
    var attempt =
        versionId.isEmpty()
            ? new Attempt(Operation.Type.GET, key, region, request)
            : new Attempt(
                Operation.Type.GET_VERSION, key, region, request.withQuery("versionId", versionId));
    attempt.namedVersionId = versionId;
    Optional<Content> content = verifier.getVerifiedContent();
    attempt.isCorrupt =
        verifier.hasWrongBytes() || (attempt.response.isSuccess() && content.isEmpty());
    return attempt.record(attempt.getEtag(), content.map(Content::id).orElse(0L), "", List.of());
  }

  Operation headObject(String region, String key) {
    var attempt =
        new Attempt(Operation.Type.HEAD, key, region, new S3Request(HttpMethod.HEAD, key));
    return attempt.record(attempt.getEtag(), 0, "", List.of());
  }

  /** {@code prefix} must hold less than one page of keys. */
  Operation listObjects(String region, String prefix) {
    var attempt = new Attempt(Operation.Type.LIST, prefix, region, S3Request.createList(prefix));
    List<Entry> entries = new ArrayList<>();
    if (attempt.response.isSuccess()) {
      List<String> keys = attempt.response.findElements("Key");
      List<String> etags = attempt.response.findElements("ETag");
      attempt.isCorrupt =
          keys.size() != etags.size()
              || !attempt.response.findElements("IsTruncated").equals(List.of("false"));
      for (int i = 0; i < Math.min(keys.size(), etags.size()); i++) {
        entries.add(new Entry(keys.get(i), etags.get(i).replace("\"", "")));
      }
    }
    return attempt.record("", 0, "", entries);
  }

  /** Records all pages as one operation, which fails if any page does. */
  Operation listVersions(String region, String prefix) {
    var request =
        new S3Request(HttpMethod.GET, "")
            .withQuery("versions", "")
            .withQuery("prefix", prefix)
            .withQuery("max-keys", Integer.toString(VERSION_PAGE_SIZE));
    var attempt = new Attempt(Operation.Type.LIST_VERSIONS, prefix, region, request);
    List<Entry> entries = new ArrayList<>();
    String keyMarker = "";
    while (attempt.response.isSuccess()) {
      VersionPage page = VersionPage.parseDocument(attempt.response.body()).orElse(null);
      if (page == null || !page.hasValidLatestFlags(keyMarker)) {
        attempt.isCorrupt = true;
        break;
      }
      entries.addAll(page.entries());
      if (!page.isTruncated()) {
        break;
      }
      keyMarker = page.nextKeyMarker();
      request
          .withQuery("key-marker", keyMarker)
          .withQuery("version-id-marker", page.nextVersionMarker());
      attempt.response = send(region, request);
    }
    return attempt.record("", 0, "", entries);
  }

  @Override
  public void close() {
    eventLoops.close();
  }

  static <T> T pickRandom(List<T> values) {
    return values.get(ThreadLocalRandom.current().nextInt(values.size()));
  }

  /**
   * Returns the answer of GetBucketLocation, which a failover changes, unless every attempt fails.
   */
  private Optional<String> readHome(String region) {
    return Stream.generate(
            () -> send(region, new S3Request(HttpMethod.GET, "").withQuery("location", "")))
        .limit(MAX_LOCATION_ATTEMPT_COUNT)
        .filter(S3Response::isSuccess)
        .map(S3Response::body)
        .findFirst();
  }

  private S3Response send(String region, S3Request request) {
    return client.send(pickRandom(target.getRegion(region).endpoints()), request).join();
  }

  /** A request that has ended and is about to be recorded. */
  private final class Attempt {
    final Operation.Type type;
    final String key;
    final String region;
    final URI endpoint;
    final long startNanos = getNanoTime();
    S3Response response;
    boolean isCorrupt;
    boolean mayExpire;
    String namedVersionId = "";

    Attempt(Operation.Type type, String key, String region, S3Request request) {
      this.type = type;
      this.key = key;
      this.region = region;
      endpoint = pickRandom(target.getRegion(region).endpoints());
      response = client.send(endpoint, request).join();
    }

    String getEtag() {
      return response.isSuccess() ? response.etag() : "";
    }

    Operation record(String etag, long contentId, String condition, List<Entry> entries) {
      var operation =
          new Operation(
              type,
              key,
              region,
              endpoint.toString(),
              startNanos,
              response.endNanos() - originNanos,
              classify(condition),
              etag,
              contentId,
              condition,
              entries,
              response.isSuccess() ? "" : response.describe(),
              namedVersionId.isEmpty() ? response.versionId() : namedVersionId,
              mayExpire);
      history.add(operation);
      if (operation.isWrite() && operation.outcome() == Outcome.OK) {
        acknowledgedWriteCount.incrementAndGet();
      }
      return operation;
    }

    private Outcome classify(String condition) {
      if (isCorrupt) {
        return Outcome.CORRUPT;
      }
      boolean needsObject =
          type == Operation.Type.GET
              || type == Operation.Type.GET_VERSION
              || type == Operation.Type.HEAD
              || !(condition.isEmpty() || condition.equals(Operation.IF_ABSENT));
      return switch (response.status()) {
        case 200, 204 -> Outcome.OK;
        case 404 -> needsObject ? Outcome.NOT_FOUND : Outcome.CORRUPT;
        case 412 -> Outcome.PRECONDITION_FAILED;
        case S3Response.NOT_SENT -> Outcome.NOT_SENT;
        case S3Response.NO_RESPONSE -> Outcome.UNKNOWN;
        default -> Outcome.ERROR;
      };
    }
  }
}

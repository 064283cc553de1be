package io.homeward.gateway;

import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.gateway.encryption.ContentCipher;
import io.homeward.gateway.read.FragmentCursor;
import io.homeward.protocol.encryption.SecretRange;
import io.homeward.protocol.index.AwaitedPage;
import io.homeward.protocol.index.AwaitedPageRequest;
import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.ListPartsRequest;
import io.homeward.protocol.index.LookupRequest;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.index.PutObject;
import io.homeward.protocol.index.PutPart;
import io.homeward.protocol.index.PutTags;
import io.homeward.protocol.object.ListPage;
import io.homeward.protocol.object.ListQuery;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.PartInfo;
import io.homeward.protocol.object.PartPage;
import io.homeward.protocol.object.UploadCompletion;
import io.homeward.protocol.object.UploadInfo;
import io.homeward.protocol.storage.Fragment;
import io.homeward.protocol.storage.ReplicaInfo;
import io.homeward.rpc.Envelope;
import io.homeward.shard.api.BucketRef;
import io.homeward.shard.api.IndexException;
import io.homeward.shard.api.IndexQueue;
import io.homeward.shard.client.DeleteOutcome;
import io.homeward.shard.client.IndexClient;
import io.homeward.shard.client.PendingWrite;
import io.homeward.shard.client.PendingWrite.Resolution;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** An index of single-part objects, one round trip away, with scripted failures. */
final class FakeIndex implements IndexClient {
  final Map<String, PutObject> objects = new HashMap<>();

  /** Of the objects that a test has joined from several. */
  final Map<String, List<SecretRange>> partSecretsByKey = new HashMap<>();

  /** The outcomes of the next commits. After {@code UNAVAILABLE} the test resolves the write. */
  final Queue<IndexStatus> nextStatuses = new ArrayDeque<>();

  /** The latencies of the next calls. A call fails at its deadline if that is earlier. */
  final Queue<Duration> nextLatencies = new ArrayDeque<>();

  /**
   * Encrypted and returned with a lookup that asks for inline bytes and does not have them cached.
   */
  byte[] inlineBytes = {};

  int inlineReplyCount;
  int lookupCount;
  LookupRequest lastLookup;
  BucketRef lastLookupBucket;
  int maxFragmentsPerLookup = 1000;
  int maxLocationsPerLookup = 1;
  CompletableFuture<Resolution> lastResolution;
  Duration lastElapsed;
  Duration writeDelay = Duration.ZERO;

  /** When the index gave its last answer, or null while it answers. */
  Long silentSinceNanos;

  private final Scheduler scheduler;
  private final FakeCatalog catalog;
  private long nextVersion = 1;

  FakeIndex(Scheduler scheduler, FakeCatalog catalog) {
    this.scheduler = scheduler;
    this.catalog = catalog;
  }

  @Override
  public PendingWrite<ObjectInfo> putObject(
      long sessionId, BucketRef bucket, PutObject put, Duration elapsed) {
    lastElapsed = elapsed;
    var resolution = new CompletableFuture<Resolution>();
    lastResolution = resolution;
    return new PendingWrite<>(
        waitForAnswer(bucket).thenApply(_ -> applyPut(sessionId, put, resolution)), resolution);
  }

  private ObjectInfo applyPut(
      long sessionId, PutObject put, CompletableFuture<Resolution> resolution) {
    IndexStatus status =
        sessionId == catalog.currentSessionId
            ? nextStatuses.poll()
            : IndexStatus.INDEX_STATUS_SESSION_FENCED;
    if (status != null) {
      if (status != IndexStatus.INDEX_STATUS_UNAVAILABLE) {
        resolution.complete(Resolution.REJECTED);
      }
      throw new IndexException(status, "");
    }
    for (Fragment fragment : put.getFragmentsList()) {
      catalog.rows.get(fragment.getExtentId()).owned.add(FakeCatalog.toRange(fragment));
    }
    ObjectInfo info = put.getInfo().toBuilder().setVersion(nextVersion++).build();
    objects.put(put.getKey(), put.toBuilder().setInfo(info).build());
    resolution.complete(Resolution.ACCEPTED);
    return info;
  }

  @Override
  public CompletableFuture<Envelope<LookupResult>> lookUpObject(
      BucketRef bucket, LookupRequest request) {
    lookupCount++;
    lastLookup = request;
    lastLookupBucket = bucket;
    return waitForAnswer(bucket).thenApply(_ -> findObject(request));
  }

  private Envelope<LookupResult> findObject(LookupRequest request) {
    PutObject object = objects.get(request.getKey());
    if (object == null) {
      throw new IndexException(IndexStatus.INDEX_STATUS_NO_SUCH_KEY, "");
    }
    if (request.getRequiredVersion() != 0
        && request.getRequiredVersion() != object.getInfo().getVersion()) {
      throw new IndexException(IndexStatus.INDEX_STATUS_VERSION_CHANGED, "");
    }
    var result = LookupResult.newBuilder().setInfo(object.getInfo());
    var cursor = new FragmentCursor(object.getFragmentsList());
    cursor.takeBytes(request.getRange().getOffset());
    cursor.takeBytes(request.hasRange() ? request.getRange().getLength() : Long.MAX_VALUE).stream()
        .limit(maxFragmentsPerLookup)
        .forEach(result::addFragments);
    if (request.getIncludesSecrets() && object.hasSecret()) {
      long endOffset =
          request.getRange().getOffset() + FragmentCursor.sumLengths(result.getFragmentsList());
      partSecretsByKey
          .getOrDefault(request.getKey(), List.of(createSecretRange(object, 0)))
          .stream()
          .filter(range -> range.getOffset() < endOffset)
          .forEach(result::addSecretRanges);
    }
    result.getFragmentsList().stream()
        .map(Fragment::getExtentId)
        .distinct()
        .limit(maxLocationsPerLookup)
        .forEach(extentId -> result.addLocations(catalog.rows.get(extentId).location));
    if (request.getMaxInlineBytes() == 0
        || request.getCachedVersion() == object.getInfo().getVersion()) {
      return Envelope.of(result.build());
    }
    inlineReplyCount++;
    ByteBuf storedBytes = Unpooled.copiedBuffer(inlineBytes);
    if (object.hasSecret() && storedBytes.isReadable()) {
      new ContentCipher(object.getSecret().getValue())
          .transformInPlace(request.getRange().getOffset(), storedBytes);
    }
    return new Envelope<>(result.build(), storedBytes);
  }

  /** Returns the secret of {@code object} as that of a part at {@code offset}. */
  static SecretRange createSecretRange(PutObject object, long offset) {
    return SecretRange.newBuilder()
        .setOffset(offset)
        .setLength(object.getInfo().getSize())
        .setSecret(object.getSecret())
        .build();
  }

  private CompletableFuture<Void> waitForAnswer(BucketRef bucket) {
    long nowNanos = scheduler.getNanoTime();
    var timeout = Duration.ofNanos(Math.max(0, bucket.getCallDeadlineNanos(nowNanos) - nowNanos));
    Duration latency =
        nextLatencies.isEmpty() ? FakeCatalog.ROUND_TRIP_TIME : nextLatencies.remove();
    return latency.compareTo(timeout) < 0
        ? Futures.sleep(scheduler, latency)
        : Futures.sleep(scheduler, timeout)
            .thenRun(
                () -> {
                  throw new IndexException(IndexStatus.INDEX_STATUS_UNAVAILABLE, "");
                });
  }

  @Override
  public boolean hasAnyShardAnsweredWithin(String homeRegion, Duration age) {
    return hasAnsweredWithin(/* shardId= */ 1, age);
  }

  @Override
  public void pollShards(String homeRegion) {}

  @Override
  public boolean hasAnsweredWithin(int shardId, Duration age) {
    if (silentSinceNanos != null) {
      return scheduler.getNanoTime() - silentSinceNanos <= age.toNanos();
    }
    return catalog.isReachable;
  }

  @Override
  public CompletableFuture<AwaitedPage> readAwaitedPage(
      int shardId, long bucketId, AwaitedPageRequest request) {
    throw new UnsupportedOperationException("No bucket has a standby");
  }

  @Override
  public long getWriteDelayNanos(int shardId) {
    return writeDelay.toNanos();
  }

  @Override
  public long getQueueDelayNanos(String homeRegion, IndexQueue queue) {
    return queue == IndexQueue.WRITES ? writeDelay.toNanos() : 0;
  }

  @Override
  public void endSession(String homeRegion, long sessionId) {}

  @Override
  public CompletableFuture<List<DeleteOutcome>> submitDeletes(
      long sessionId, BucketRef bucket, List<DeleteObject> deletes) {
    return waitForAnswer(bucket)
        .thenApply(
            _ -> deletes.stream().map(_ -> new DeleteOutcome(nextStatuses.remove())).toList());
  }

  @Override
  public CompletableFuture<ObjectInfo> putTags(long sessionId, BucketRef bucket, PutTags put) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<UploadInfo> createUpload(
      long sessionId, BucketRef bucket, UploadInfo upload) {
    throw new UnsupportedOperationException();
  }

  @Override
  public PendingWrite<PartInfo> putPart(
      long sessionId, BucketRef bucket, PutPart put, Duration elapsed) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<ObjectInfo> completeUpload(
      long sessionId,
      BucketRef bucket,
      String key,
      UploadCompletion completion,
      List<ReplicaInfo> inspectedReplicas) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> abortUpload(
      long sessionId, BucketRef bucket, String key, String uploadId) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<PartPage> listParts(BucketRef bucket, ListPartsRequest request) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<ListPage> listObjects(BucketRef bucket, ListQuery query) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<ListPage> listVersions(BucketRef bucket, ListQuery query) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<ListPage> listUploads(BucketRef bucket, ListQuery query) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> confirmAccess(BucketRef bucket) {
    throw new UnsupportedOperationException();
  }
}

package io.homeward.s3;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.BucketChangeCaller;
import io.homeward.objectapi.ByteSelection;
import io.homeward.objectapi.ContentDigester;
import io.homeward.objectapi.Deletion;
import io.homeward.objectapi.DeletionResult;
import io.homeward.objectapi.ObjectParts;
import io.homeward.objectapi.ObjectReader;
import io.homeward.objectapi.ObjectStore;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.objectapi.ObjectStoreException.Reason;
import io.homeward.objectapi.ReadIntent;
import io.homeward.objectapi.RequestKind;
import io.homeward.objectapi.RequestPermit;
import io.homeward.objectapi.UploadSink;
import io.homeward.objectapi.VersionNames;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.ExpirationDate;
import io.homeward.protocol.object.Checksum;
import io.homeward.protocol.object.ChecksumAlgorithm;
import io.homeward.protocol.object.CompletedPart;
import io.homeward.protocol.object.ListPage;
import io.homeward.protocol.object.ListQuery;
import io.homeward.protocol.object.ListedObject;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.ObjectMetadata;
import io.homeward.protocol.object.PartInfo;
import io.homeward.protocol.object.PartPage;
import io.homeward.protocol.object.SourceVersion;
import io.homeward.protocol.object.Tag;
import io.homeward.protocol.object.UploadCompletion;
import io.homeward.protocol.object.UploadInfo;
import io.homeward.protocol.object.WriteCondition;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Just enough of a store to test the protocol: all buckets share their objects, and conditions,
 * delimiters and completion rules are left to the integration tests. Tests complete its futures on
 * the event loop.
 */
final class InMemoryObjectStore implements ObjectStore {
  static final int READ_BYTES = 100_000;

  record Content(ByteString bytes, ByteString md5, Checksum checksum) {}

  record StoredObject(ObjectInfo info, ByteString bytes) {}

  final Map<String, AccessKey> accessKeys = new ConcurrentHashMap<>();

  final Map<String, Bucket> buckets = new ConcurrentHashMap<>();

  final NavigableMap<String, StoredObject> objects = new ConcurrentSkipListMap<>();
  final Map<String, Reason> deleteFailuresByKey = new ConcurrentHashMap<>();
  final AtomicInteger deleteCount = new AtomicInteger();
  volatile CompletableFuture<Void> deleteCompletion = completedFuture(null);
  final AtomicInteger openSinkCount = new AtomicInteger();
  final AtomicInteger openReaderCount = new AtomicInteger();
  volatile CompletableFuture<Void> largeReadReadiness = completedFuture(null);
  final AtomicInteger permitCount = new AtomicInteger();
  volatile CompletableFuture<Void> requestAdmission = completedFuture(null);
  volatile boolean isAccessWithdrawnInShards;

  /** Applies the changes that the gateway learns of only when a shard demands the current map. */
  volatile Runnable refreshMap = () -> {};

  final Set<RequestKind> refusedKinds = ConcurrentHashMap.newKeySet();

  /** Their requests of {@link #shedKinds} are shed before the signature check. */
  final Set<String> shedAccessKeyIds = ConcurrentHashMap.newKeySet();

  volatile Set<RequestKind> shedKinds = Set.of(RequestKind.WRITE);

  final AtomicInteger listPartsCallCount = new AtomicInteger();
  final AtomicLong writtenByteCount = new AtomicLong();
  final AtomicLong readByteCount = new AtomicLong();
  volatile CompletableFuture<Void> admission = completedFuture(null);
  volatile CompletableFuture<Void> writeReadiness = completedFuture(null);
  volatile Function<BucketAccess, CompletableFuture<Void>> beforeCopyCommit =
      _ -> completedFuture(null);
  volatile long unreadableOffset = Long.MAX_VALUE;
  volatile UploadCompletion lastCompletion;
  volatile WriteCondition lastCondition;

  /** False for an index at feature version 1. */
  volatile boolean appendsUploadIdSuffix = true;

  private final AtomicLong lastVersion = new AtomicLong();
  private final Map<String, UploadInfo> uploads = new ConcurrentHashMap<>();
  private final NavigableMap<Integer, Content> parts = new ConcurrentSkipListMap<>();

  @Override
  public CompletableFuture<Optional<AccessKey>> findAccessKey(String accessKeyId) {
    return completedFuture(Optional.ofNullable(accessKeys.get(accessKeyId)));
  }

  @Override
  public CompletableFuture<Bucket> findBucket(String name) {
    return buckets.containsKey(name)
        ? completedFuture(buckets.get(name))
        : fail(Reason.NO_SUCH_BUCKET);
  }

  @Override
  public Optional<Bucket> findCachedBucket(String name) {
    return Optional.ofNullable(buckets.get(name));
  }

  @Override
  public CompletableFuture<Bucket> confirmBucketDocuments(String name) {
    return findBucket(name);
  }

  @Override
  public CompletableFuture<Void> confirmAccess(BucketAccess access) {
    if (access.needsCurrentMap()) {
      refreshMap.run();
    }
    return isAccessWithdrawnInShards ? fail(Reason.ACCESS_WITHDRAWN) : completedFuture(null);
  }

  @Override
  public CompletableFuture<List<Bucket>> listBuckets() {
    return completedFuture(List.copyOf(buckets.values()));
  }

  @Override
  public CompletableFuture<Bucket> createBucket(
      String name, String homeRegion, List<Tag> tags, BucketChangeCaller caller) {
    caller.deadline().checkClientConnected();
    return createBucket(name, homeRegion)
        .thenCompose(
            bucket ->
                tags.isEmpty()
                    ? completedFuture(bucket)
                    : changeBucketSettings(bucket, settings -> settings.addAllTags(tags), caller)
                        .thenApply(_ -> bucket));
  }

  CompletableFuture<Bucket> createBucket(String name, String homeRegion) {
    var bucket =
        Bucket.newBuilder()
            .setName(name)
            .setHomeRegion(homeRegion.isEmpty() ? "sin" : homeRegion)
            .build();
    return buckets.putIfAbsent(name, bucket) == null
        ? completedFuture(bucket)
        : fail(Reason.BUCKET_EXISTS);
  }

  @Override
  public CompletableFuture<Void> deleteBucket(Bucket bucket, BucketChangeCaller caller) {
    caller.deadline().checkClientConnected();
    buckets.remove(bucket.getName());
    return completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> setBucketCors(
      Bucket bucket, String corsXml, BucketChangeCaller caller) {
    caller.deadline().checkClientConnected();
    buckets.put(bucket.getName(), bucket.toBuilder().setCorsXml(corsXml).build());
    return completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> setBucketPolicy(
      Bucket bucket, String policyJson, BucketChangeCaller caller) {
    caller.deadline().checkClientConnected();
    setBucketPolicy(bucket, policyJson);
    return completedFuture(null);
  }

  void setBucketPolicy(Bucket bucket, String policyJson) {
    buckets.put(bucket.getName(), bucket.toBuilder().setPolicyJson(policyJson).build());
  }

  @Override
  public CompletableFuture<UploadSink<ObjectInfo>> beginObject(
      BucketAccess access,
      String key,
      long maxSize,
      ObjectMetadata metadata,
      WriteCondition condition) {
    lastCondition = condition;

    return admission.thenApply(_ -> new Sink<>(content -> storeObject(key, content, metadata, 0)));
  }

  @Override
  public CompletableFuture<UploadSink<PartInfo>> beginPart(
      BucketAccess access, String key, String uploadId, int partNumber, long size) {
    return admission.thenApply(_ -> new Sink<>(content -> storePart(partNumber, content)));
  }

  @Override
  public CompletableFuture<RequestPermit> admitRequest(
      String accessKeyId, String bucketName, String key, RequestKind kind) {
    if (refusedKinds.contains(kind)) {
      return fail(Reason.SLOW_DOWN);
    }
    permitCount.incrementAndGet();
    return requestAdmission.thenApply(_ -> permitCount::decrementAndGet);
  }

  @Override
  public boolean isShedding() {
    return !shedAccessKeyIds.isEmpty();
  }

  @Override
  public boolean tryShedRequest(String accessKeyId, String bucketName, RequestKind kind) {
    return shedKinds.contains(kind) && shedAccessKeyIds.contains(accessKeyId);
  }

  @Override
  public CompletableFuture<ObjectReader> openObject(
      BucketAccess access,
      String key,
      String versionName,
      ByteSelection selection,
      ReadIntent intent) {
    if (isAccessWithdrawnInShards) {
      return fail(Reason.ACCESS_WITHDRAWN);
    }
    StoredObject object = objects.get(key);
    return object == null
        ? fail(Reason.NO_SUCH_KEY)
        : completedFuture(new Reader(object, selection));
  }

  @Override
  public CompletableFuture<ObjectParts> findObjectParts(
      BucketAccess access, String key, String versionName, int afterPartNumber, int maxPartCount) {
    StoredObject object = objects.get(key);
    return object == null
        ? fail(Reason.NO_SUCH_KEY)
        : completedFuture(new ObjectParts(object.info(), List.of(), false));
  }

  @Override
  public List<CompletableFuture<DeletionResult>> deleteObjects(
      BucketAccess access, List<Deletion> deletions) {
    return deletions.stream()
        .map(
            each ->
                deleteKey(access, each.key())
                    .thenApply(_ -> new DeletionResult(each.versionName(), false)))
        .toList();
  }

  private CompletableFuture<Void> deleteKey(BucketAccess access, String key) {
    access.deadline().checkClientConnected();
    if (deleteFailuresByKey.containsKey(key)) {
      return fail(deleteFailuresByKey.get(key));
    }
    objects.remove(key);
    deleteCount.incrementAndGet();
    return deleteCompletion;
  }

  @Override
  public CompletableFuture<ObjectInfo> copyObject(
      ObjectReader source,
      BucketAccess access,
      String key,
      ObjectMetadata metadata,
      ChecksumAlgorithm checksumAlgorithm,
      WriteCondition condition) {
    return beforeCopyCommit
        .apply(access)
        .thenCompose(
            _ -> {
              StoredObject current = objects.get(key);
              SourceVersion read = condition.getRequiredSource();
              if (read.getComparesTags()
                  && current != null
                  && !current.info().getMetadata().getTagsList().equals(read.getTagsList())) {
                return fail(Reason.SOURCE_CHANGED);
              }
              long requiredVersion = condition.getRequiredVersion();
              if (requiredVersion != 0
                  && (current == null || current.info().getVersion() != requiredVersion)) {
                return fail(current == null ? Reason.NO_SUCH_KEY : Reason.PRECONDITION_FAILED);
              }
              return completedFuture(
                  storeObject(
                      key, digest(((Reader) source).selected, checksumAlgorithm), metadata, 0));
            });
  }

  @Override
  public CompletableFuture<PartInfo> copyPart(
      ObjectReader source,
      BucketAccess access,
      String key,
      String uploadId,
      int partNumber,
      ChecksumAlgorithm checksumAlgorithm) {
    return completedFuture(
        storePart(partNumber, digest(((Reader) source).selected, checksumAlgorithm)));
  }

  @Override
  public CompletableFuture<ListPage> listObjects(BucketAccess access, ListQuery query) {
    if (isAccessWithdrawnInShards) {
      return fail(Reason.ACCESS_WITHDRAWN);
    }
    ListPage.Builder page = ListPage.newBuilder();
    for (var entry : objects.tailMap(query.getStartAfter(), false).entrySet()) {
      if (!entry.getKey().startsWith(query.getPrefix())) {
        continue;
      }
      if (page.getObjectsCount() == query.getMaxEntryCount()) {
        page.setTruncated(true).setNextStartAfter(page.getObjectsList().getLast().getKey());
        break;
      }
      page.addObjects(
          ListedObject.newBuilder().setKey(entry.getKey()).setInfo(entry.getValue().info()));
    }
    return completedFuture(page.build());
  }

  @Override
  public CompletableFuture<ListPage> listVersions(
      BucketAccess access, ListQuery query, String versionMarker) {
    return listObjects(access, query)
        .thenApply(page -> page.toBuilder().setNextVersionMarker(VersionNames.NULL).build());
  }

  @Override
  public boolean encryptsByDefault(Bucket bucket) {
    return false;
  }

  @Override
  public Optional<ExpirationDate> findExpiration(Bucket bucket, String key, ObjectInfo info) {
    return Optional.empty();
  }

  @Override
  public Optional<ExpirationDate> findAbortDate(Bucket bucket, UploadInfo upload) {
    return Optional.empty();
  }

  @Override
  public CompletableFuture<Void> changeBucketSettings(
      Bucket bucket, Consumer<BucketSettings.Builder> change, BucketChangeCaller caller) {
    Bucket.Builder changed = buckets.get(bucket.getName()).toBuilder();
    change.accept(changed.getSettingsBuilder());
    buckets.put(bucket.getName(), changed.build());
    return completedFuture(null);
  }

  @Override
  public CompletableFuture<ObjectInfo> setObjectTags(
      BucketAccess access, String key, String versionName, List<Tag> tags) {
    StoredObject object = objects.get(key);
    ObjectInfo.Builder info = object.info().toBuilder();
    info.getMetadataBuilder().clearTags().addAllTags(tags);
    objects.put(key, new StoredObject(info.build(), object.bytes()));
    return completedFuture(info.build());
  }

  @Override
  public CompletableFuture<ListPage> listUploads(BucketAccess access, ListQuery query) {
    return completedFuture(ListPage.newBuilder().addAllUploads(uploads.values()).build());
  }

  @Override
  public CompletableFuture<UploadInfo> createUpload(BucketAccess access, UploadInfo upload) {
    String suffix = appendsUploadIdSuffix ? upload.getUploadIdSuffix() : "";
    UploadInfo created =
        upload.toBuilder().setUploadId("upload-" + uploads.size() + suffix).build();
    uploads.put(created.getUploadId(), created);
    return completedFuture(created);
  }

  @Override
  public CompletableFuture<PartPage> listParts(
      BucketAccess access, String key, String uploadId, int afterPartNumber, int maxPartCount) {
    listPartsCallCount.incrementAndGet();
    if (!uploads.containsKey(uploadId)) {
      return fail(Reason.NO_SUCH_UPLOAD);
    }
    PartPage.Builder page = PartPage.newBuilder().setUpload(uploads.get(uploadId));
    parts
        .tailMap(afterPartNumber, false)
        .forEach((number, content) -> page.addParts(describePart(number, content)));
    return completedFuture(page.build());
  }

  @Override
  public CompletableFuture<ObjectInfo> completeUpload(
      BucketAccess access, String key, UploadCompletion completion) {
    lastCompletion = completion;
    ByteString bytes = ByteString.EMPTY;
    for (CompletedPart part : completion.getPartsList()) {
      bytes =
          bytes.concat(
              parts
                  .getOrDefault(
                      part.getPartNumber(),
                      digest(ByteString.EMPTY, ChecksumAlgorithm.CHECKSUM_ALGORITHM_NONE))
                  .bytes());
    }
    UploadInfo upload = uploads.remove(completion.getUploadId());
    return completedFuture(
        storeObject(
            key,
            digest(bytes, upload.getChecksumAlgorithm()),
            upload.getMetadata(),
            completion.getPartsCount()));
  }

  @Override
  public CompletableFuture<Void> abortUpload(BucketAccess access, String key, String uploadId) {
    return uploads.remove(uploadId) == null ? fail(Reason.NO_SUCH_UPLOAD) : completedFuture(null);
  }

  void putObject(String key, byte[] bytes) {
    Content content =
        digest(ByteString.copyFrom(bytes), ChecksumAlgorithm.CHECKSUM_ALGORITHM_CRC32);
    storeObject(key, content, ObjectMetadata.getDefaultInstance(), 0);
  }

  static <T> CompletableFuture<T> fail(Reason reason) {
    return CompletableFuture.failedFuture(new ObjectStoreException(reason, reason.name()));
  }

  private ObjectInfo storeObject(
      String key, Content content, ObjectMetadata metadata, int partCount) {
    ObjectInfo info =
        ObjectInfo.newBuilder()
            .setSize(content.bytes().size())
            .setMd5(content.md5())
            .setChecksum(content.checksum())
            .setPartCount(partCount)
            .setMetadata(metadata)
            .setVersion(lastVersion.incrementAndGet())
            .setLastModifiedMillis(System.currentTimeMillis())
            .build();
    objects.put(key, new StoredObject(info, content.bytes()));
    return info;
  }

  private PartInfo storePart(int partNumber, Content content) {
    parts.put(partNumber, content);
    return describePart(partNumber, content);
  }

  /** All uploads share their parts, so the result describes the latest upload. */
  private Optional<ByteSelection.Span> findPartSpan(int partNumber) {
    long offset =
        parts.headMap(partNumber).values().stream().mapToLong(part -> part.bytes().size()).sum();
    return Optional.ofNullable(parts.get(partNumber))
        .map(part -> new ByteSelection.Span(offset, part.bytes().size()));
  }

  private static PartInfo describePart(int partNumber, Content content) {
    return PartInfo.newBuilder()
        .setPartNumber(partNumber)
        .setSize(content.bytes().size())
        .setMd5(content.md5())
        .setChecksum(content.checksum())
        .build();
  }

  private static Content digest(ByteString bytes, ChecksumAlgorithm algorithm) {
    var digester = new ContentDigester(algorithm);
    digester.update(Unpooled.wrappedBuffer(bytes.toByteArray()));
    return new Content(bytes, digester.finishMd5(), digester.finishChecksum());
  }

  private final class Sink<T> implements UploadSink<T> {
    private final Function<Content, T> committer;
    private ByteString received = ByteString.EMPTY;

    Sink(Function<Content, T> committer) {
      this.committer = committer;
      openSinkCount.incrementAndGet();
    }

    @Override
    public CompletableFuture<Void> write(ByteBuf bytes) {
      writtenByteCount.addAndGet(bytes.readableBytes());
      received = received.concat(ByteString.copyFrom(bytes.nioBuffer()));
      bytes.release();
      return writeReadiness;
    }

    @Override
    public CompletableFuture<T> commit(ByteString md5, Checksum checksum) {
      openSinkCount.decrementAndGet();
      return completedFuture(committer.apply(new Content(received, md5, checksum)));
    }

    @Override
    public void abort() {
      openSinkCount.decrementAndGet();
    }
  }

  private final class Reader implements ObjectReader {
    private final ObjectInfo info;
    private final Optional<ByteSelection.Span> span;
    private final ByteString selected;
    private int offset;

    Reader(StoredObject object, ByteSelection selection) {
      info = object.info();
      span =
          selection instanceof ByteSelection.Part(int partNumber) && info.getPartCount() > 0
              ? findPartSpan(partNumber)
              : selection.resolve(info.getSize());
      selected =
          span.map(
                  found ->
                      object
                          .bytes()
                          .substring((int) found.offset(), (int) (found.offset() + found.length())))
              .orElse(ByteString.EMPTY);
      openReaderCount.incrementAndGet();
    }

    @Override
    public ObjectInfo getInfo() {
      return info;
    }

    @Override
    public Optional<ByteSelection.Span> getSpan() {
      return span;
    }

    @Override
    public Optional<PartInfo> getPart() {
      return Optional.empty();
    }

    @Override
    public CompletableFuture<ByteBuf> read() {
      if (offset >= unreadableOffset) {
        return fail(Reason.UNAVAILABLE);
      }
      ByteString next = selected.substring(offset, Math.min(selected.size(), offset + READ_BYTES));
      offset += next.size();
      readByteCount.addAndGet(next.size());
      CompletableFuture<Void> readiness =
          selected.size() > 1 << 20 ? largeReadReadiness : completedFuture(null);
      return readiness.thenApply(_ -> Unpooled.wrappedBuffer(next.toByteArray()));
    }

    @Override
    public void suspend(int byteCount) {
      offset -= byteCount;
    }

    @Override
    public void close() {
      openReaderCount.decrementAndGet();
    }
  }
}

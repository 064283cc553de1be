package io.homeward.gateway;

import io.homeward.cluster.ClusterException;
import io.homeward.cluster.access.AccessKeys;
import io.homeward.cluster.bucket.BucketClient;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.Cancellable;
import io.homeward.common.Deadlines;
import io.homeward.common.Futures;
import io.homeward.gateway.admission.PathDelays;
import io.homeward.gateway.admission.RequestAdmission;
import io.homeward.gateway.admission.SharedWriteLoad;
import io.homeward.gateway.common.Failures;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.gateway.common.GatewaySettings;
import io.homeward.gateway.common.IndexAccess;
import io.homeward.gateway.common.VersionAccess;
import io.homeward.gateway.multipart.MultipartService;
import io.homeward.gateway.placement.RegionSelector;
import io.homeward.gateway.read.ReadService;
import io.homeward.gateway.read.SourceReader;
import io.homeward.gateway.read.VersionLister;
import io.homeward.gateway.read.VersionReader;
import io.homeward.gateway.standby.StandbyCopiers;
import io.homeward.gateway.upload.Committers;
import io.homeward.gateway.upload.CopyService;
import io.homeward.gateway.upload.DeleteService;
import io.homeward.gateway.upload.TagService;
import io.homeward.gateway.upload.Upload.Committer;
import io.homeward.gateway.upload.UploadService;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.BucketChangeCaller;
import io.homeward.objectapi.ByteSelection;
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
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.ExpirationDate;
import io.homeward.protocol.index.ListPartsRequest;
import io.homeward.protocol.object.ChecksumAlgorithm;
import io.homeward.protocol.object.ListPage;
import io.homeward.protocol.object.ListQuery;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.ObjectMetadata;
import io.homeward.protocol.object.PartInfo;
import io.homeward.protocol.object.PartPage;
import io.homeward.protocol.object.Tag;
import io.homeward.protocol.object.UploadCompletion;
import io.homeward.protocol.object.UploadInfo;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.shard.api.BucketRef;
import io.homeward.shard.api.KeyHash;
import io.homeward.shard.api.LifecycleRules;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.shard.client.IndexClient;
import io.homeward.storage.ExtentReader;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The object store of one event loop. It holds no durable state: it writes bytes to nearby storage
 * nodes, commits them in the bucket's home index, and reads the nearest copy.
 */
public final class Gateway implements ObjectStore {

  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofMillis(1500);

  private final GatewayContext context;
  private final BucketClient buckets;
  private final IndexClient index;
  private final IndexAccess indexAccess;
  private final RegionSelector regions;
  private final UploadService uploads;
  private final ReadService reads;
  private final VersionAccess versions;
  private final CopyService copies;
  private final DeleteService deletes;
  private final MultipartService multipart;
  private final RequestAdmission admission;
  private final StandbyCopiers standbyCopiers;
  private Cancellable maintenanceTimer = () -> {};
  private volatile Readiness uploadReadiness = Readiness.NONE;
  private volatile Readiness readReadiness = Readiness.NONE;

  /** {@code index}, {@code catalog} and {@code reader} belong to the context's scheduler. */
  public Gateway(
      SharedWriteLoad sharedWriteLoad,
      GatewaySettings settings,
      GatewayContext context,
      BucketClient buckets,
      IndexClient index,
      ExtentCatalogClient catalog,
      ExtentReader reader) {
    this.context = context;
    this.buckets = buckets;
    this.index = index;
    indexAccess = new IndexAccess(context);
    versions = new VersionAccess(context);
    regions = new RegionSelector(context);
    var sources = new SourceReader(reader, catalog);
    uploads = new UploadService(settings, context, index, indexAccess, catalog, regions, sources);
    reads = new ReadService(settings, context, index, indexAccess, sources);
    multipart = new MultipartService(context, index, uploads);
    deletes = new DeleteService(context, index, uploads);
    copies = new CopyService(context, regions, uploads, sources);
    standbyCopiers = new StandbyCopiers(context, index, regions, uploads, sources);
    admission =
        new RequestAdmission(
            context.getScheduler(),
            context.random(),
            context.meters(),
            new PathDelays(index, uploads),
            sharedWriteLoad);
  }

  /** Starts opening sessions and registering extents. Any thread may call it. */
  public void start() {
    context
        .getScheduler()
        .execute(
            () -> {
              maintenanceTimer =
                  context
                      .getScheduler()
                      .scheduleRepeatedly(Deadlines.CHECK_INTERVAL, this::runMaintenance);
              runMaintenance();
            });
  }

  /**
   * Fails the uploads that still run, seals every extent and closes the sessions. Completes within
   * two seconds; recovery does what is left. Any thread may call it.
   */
  public CompletableFuture<Void> shutDown() {
    return Futures.startOn(
        context.getScheduler(),
        () -> {
          maintenanceTimer.cancel();
          standbyCopiers.stopCopiers();
          uploadReadiness = Readiness.NONE;
          readReadiness = Readiness.NONE;
          return uploads
              .closeSessions()
              .acceptEither(Futures.sleep(context.getScheduler(), SHUTDOWN_TIMEOUT), _ -> {});
        });
  }

  /**
   * Returns whether the selected home is reachable and the nearby disks have room. Any thread may
   * call it.
   *
   * @param homeSelector see {@link Readiness}
   */
  public boolean isReadyForUploads(String homeSelector) {
    return uploadReadiness.isReadyFor(homeSelector);
  }

  /** Returns whether the selected home is reachable. Any thread may call it. */
  public boolean isReadyForReads(String homeSelector) {
    return readReadiness.isReadyFor(homeSelector);
  }

  @Override
  public CompletableFuture<Optional<AccessKey>> findAccessKey(String accessKeyId) {
    return findInMap(snapshot -> snapshot.findAccessKey(accessKeyId))
        .thenApply(
            found ->
                found.filter(
                    key ->
                        !ClusterSnapshot.isExpired(key, context.getScheduler().getEpochMillis())));
  }

  @Override
  public CompletableFuture<RequestPermit> admitRequest(
      String accessKeyId, String bucketName, String key, RequestKind kind) {
    ClusterSnapshot snapshot = context.clusterView().getSnapshot();
    Bucket bucket = snapshot.findBucket(bucketName).orElse(null);
    boolean isWrite = kind == RequestKind.WRITE || kind == RequestKind.BULK_WRITE;
    if (!isWrite
        || key.isEmpty()
        || bucket == null
        || snapshot.getShards(bucket.getHomeRegion()).isEmpty()) {
      return admission.admitRequest(accessKeyId, findHomeRegion(bucketName), kind);
    }
    var reference = new BucketRef(bucket.getId(), bucket.getHomeRegion(), snapshot.getVersion());
    return admission.admitWrite(
        accessKeyId, bucket.getHomeRegion(), kind, KeyHash.getShardId(snapshot, reference, key));
  }

  @Override
  public boolean isShedding() {
    return admission.isShedding();
  }

  @Override
  public boolean tryShedRequest(String accessKeyId, String bucketName, RequestKind kind) {
    return admission.tryShedRequest(accessKeyId, findHomeRegion(bucketName), kind);
  }

  private String findHomeRegion(String bucketName) {
    return findCachedBucket(bucketName).map(Bucket::getHomeRegion).orElse("");
  }

  @Override
  public CompletableFuture<Bucket> findBucket(String name) {
    return findInMap(snapshot -> snapshot.findBucket(name))
        .thenApply(bucket -> bucket.orElseThrow(() -> IndexAccess.createNoSuchBucket(name)));
  }

  @Override
  public Optional<Bucket> findCachedBucket(String name) {
    return context.clusterView().getSnapshot().findBucket(name);
  }

  @Override
  public CompletableFuture<Void> confirmAccess(BucketAccess access) {
    return indexAccess.call(access, index::confirmAccess);
  }

  @Override
  public CompletableFuture<Bucket> confirmBucketDocuments(String name) {
    return adoptMapChange(buckets.confirmDocuments(name));
  }

  @Override
  public CompletableFuture<List<Bucket>> listBuckets() {
    return indexAccess.refreshMap().thenApply(ClusterSnapshot::getBuckets);
  }

  @Override
  public CompletableFuture<Bucket> createBucket(
      String name, String homeRegion, List<Tag> tags, BucketChangeCaller caller) {
    return changeBucket(
        caller,
        client ->
            client
                .createBucket(name, homeRegion, tags)
                .exceptionallyCompose(
                    failure ->
                        CompletableFuture.failedFuture(
                            Futures.unwrap(failure) instanceof ClusterException e
                                    && e.getReason() == ClusterException.Reason.INVALID_ARGUMENT
                                ? new ObjectStoreException(
                                    Reason.INVALID_HOME_REGION, String.valueOf(e.getMessage()))
                                : failure)));
  }

  @Override
  public CompletableFuture<Void> deleteBucket(Bucket bucket, BucketChangeCaller caller) {
    return changeBucket(caller, client -> client.deleteBucket(bucket.getName()));
  }

  @Override
  public CompletableFuture<Void> setBucketCors(
      Bucket bucket, String corsXml, BucketChangeCaller caller) {
    return changeBucket(caller, client -> client.setCors(bucket.getName(), corsXml));
  }

  @Override
  public CompletableFuture<Void> setBucketPolicy(
      Bucket bucket, String policyJson, BucketChangeCaller caller) {
    return changeBucket(caller, client -> client.setPolicy(bucket.getName(), policyJson));
  }

  @Override
  public Optional<ExpirationDate> findExpiration(Bucket bucket, String key, ObjectInfo info) {
    return getLifecycleRules(bucket).findExpiration(key, info);
  }

  @Override
  public Optional<ExpirationDate> findAbortDate(Bucket bucket, UploadInfo upload) {
    long limitMillis =
        context
            .clusterView()
            .getSnapshot()
            .findSharedSettings()
            .map(settings -> upload.getInitiatedMillis() + settings.getMultipartExpiryMillis())
            .orElse(Long.MAX_VALUE);
    return getLifecycleRules(bucket)
        .findAbortDate(upload)
        .map(
            date ->
                date.toBuilder().setDueMillis(Math.min(date.getDueMillis(), limitMillis)).build());
  }

  @Override
  public boolean encryptsByDefault(Bucket bucket) {
    return context.keys().encryptsByDefault(bucket);
  }

  @Override
  public CompletableFuture<Void> changeBucketSettings(
      Bucket bucket, Consumer<BucketSettings.Builder> change, BucketChangeCaller caller) {
    return changeBucket(caller, client -> client.changeSettings(bucket.getName(), change));
  }

  @Override
  public CompletableFuture<UploadSink<ObjectInfo>> beginObject(
      BucketAccess access,
      String key,
      long maxSize,
      ObjectMetadata metadata,
      WriteCondition condition) {
    return beginUpload(
        access,
        key,
        maxSize,
        /* isLaterPart= */ false,
        Committers.forObject(index, key, metadata, condition));
  }

  @Override
  public CompletableFuture<UploadSink<PartInfo>> beginPart(
      BucketAccess access, String key, String uploadId, int partNumber, long size) {
    return beginUpload(
        access,
        key,
        size,
        partNumber > 1,
        multipart.createPartCommitter(key, uploadId, partNumber));
  }

  @Override
  public CompletableFuture<ObjectReader> openObject(
      BucketAccess access,
      String key,
      String versionName,
      ByteSelection selection,
      ReadIntent intent) {
    return reads.openObject(access, key, versionName, selection, intent);
  }

  @Override
  public CompletableFuture<ObjectParts> findObjectParts(
      BucketAccess access, String key, String versionName, int afterPartNumber, int maxPartCount) {
    return reads.findObjectParts(access, key, versionName, afterPartNumber, maxPartCount);
  }

  @Override
  public CompletableFuture<ObjectInfo> setObjectTags(
      BucketAccess access, String key, String versionName, List<Tag> tags) {
    return new TagService(context, index, uploads).setTags(access, key, versionName, tags);
  }

  @Override
  public List<CompletableFuture<DeletionResult>> deleteObjects(
      BucketAccess access, List<Deletion> deletions) {
    return deletes.deleteObjects(access, deletions);
  }

  @Override
  public CompletableFuture<ObjectInfo> copyObject(
      ObjectReader source,
      BucketAccess access,
      String key,
      ObjectMetadata metadata,
      ChecksumAlgorithm checksumAlgorithm,
      WriteCondition condition) {
    return copies.copyBytes(
        (VersionReader) source,
        access,
        key,
        /* isLaterPart= */ false,
        checksumAlgorithm,
        Committers.forObject(index, key, metadata, versions.limitCondition(condition)));
  }

  @Override
  public CompletableFuture<PartInfo> copyPart(
      ObjectReader source,
      BucketAccess access,
      String key,
      String uploadId,
      int partNumber,
      ChecksumAlgorithm checksumAlgorithm) {
    return copies.copyBytes(
        (VersionReader) source,
        access,
        key,
        partNumber > 1,
        checksumAlgorithm,
        multipart.createPartCommitter(key, uploadId, partNumber));
  }

  @Override
  public CompletableFuture<ListPage> listObjects(BucketAccess access, ListQuery query) {
    return indexAccess.call(access, bucket -> index.listObjects(bucket, query));
  }

  @Override
  public CompletableFuture<ListPage> listVersions(
      BucketAccess access, ListQuery query, String versionMarker) {
    return new VersionLister(index, indexAccess).listVersions(access, query, versionMarker);
  }

  @Override
  public CompletableFuture<ListPage> listUploads(BucketAccess access, ListQuery query) {
    return indexAccess.call(access, bucket -> index.listUploads(bucket, query));
  }

  @Override
  public CompletableFuture<UploadInfo> createUpload(BucketAccess access, UploadInfo upload) {
    return uploads
        .checkIndexSpace(access)
        .thenCompose(
            _ ->
                uploads.callInSession(
                    access,
                    (sessionId, bucket) -> {
                      access.encryption().checkAllowedBy(bucket.mapEntry().getSettings());
                      return index.createUpload(sessionId, bucket, upload);
                    }));
  }

  @Override
  public CompletableFuture<PartPage> listParts(
      BucketAccess access, String key, String uploadId, int afterPartNumber, int maxPartCount) {
    ListPartsRequest request =
        ListPartsRequest.newBuilder()
            .setKey(key)
            .setUploadId(uploadId)
            .setPartNumberMarker(afterPartNumber)
            .setMaxPartCount(maxPartCount)
            .build();
    return indexAccess.call(access, bucket -> index.listParts(bucket, request));
  }

  @Override
  public CompletableFuture<ObjectInfo> completeUpload(
      BucketAccess access, String key, UploadCompletion completion) {
    return multipart.completeUpload(access, key, completion);
  }

  @Override
  public CompletableFuture<Void> abortUpload(BucketAccess access, String key, String uploadId) {
    return uploads.callInSession(
        access, (sessionId, bucket) -> index.abortUpload(sessionId, bucket, key, uploadId));
  }

  private <T> CompletableFuture<UploadSink<T>> beginUpload(
      BucketAccess access, String key, long maxSize, boolean isLaterPart, Committer<T> committer) {
    return uploads
        .beginUpload(
            access,
            key,
            () -> regions.selectRegion(access.bucket()),
            maxSize,
            isLaterPart,
            committer)
        .thenApply(upload -> upload);
  }

  /** This node's copy may lag, so only a linearizable read can show that an entry is absent. */
  private <T> CompletableFuture<Optional<T>> findInMap(
      Function<ClusterSnapshot, Optional<T>> findEntry) {
    Optional<T> entry = findEntry.apply(context.clusterView().getSnapshot());
    return entry.isPresent()
        ? CompletableFuture.completedFuture(entry)
        : indexAccess.refreshMap().thenApply(findEntry);
  }

  private <T> CompletableFuture<T> adoptMapChange(CompletableFuture<T> change) {
    return Failures.translate(Futures.completeOn(context.getScheduler(), change));
  }

  private LifecycleRules getLifecycleRules(Bucket bucket) {
    return new LifecycleRules(
        bucket.getSettings().getLifecycle().getRulesList(),
        LifecycleRules.getDayMillis(context.clusterView().getSnapshot()));
  }

  private <T> CompletableFuture<T> changeBucket(
      BucketChangeCaller caller, Function<BucketClient, CompletableFuture<T>> change) {
    return adoptMapChange(
        buckets
            .withPrecondition(_ -> caller.deadline().checkClientConnected())
            .withPrecondition(
                AccessKeys.requireValidKey(caller.accessKeyId(), context.getScheduler()))
            .runWithin(caller.deadline().startTimedWait(), change));
  }

  private void runMaintenance() {
    reads.maintainReads();
    ClusterSnapshot snapshot = context.clusterView().getSnapshot();
    standbyCopiers.maintainCopiers(snapshot);
    List<String> homeRegions =
        Stream.concat(
                Stream.of(snapshot.getMap().getDefaultHomeRegion()),
                snapshot.getBuckets().stream().map(Bucket::getHomeRegion))
            .distinct()
            .filter(region -> !snapshot.getShards(region).isEmpty())
            .toList();
    Readiness readiness = Readiness.assessReads(snapshot, homeRegions, index);
    List<String> writableHomes = uploads.maintainSessions(snapshot, homeRegions);
    readReadiness = readiness;
    uploadReadiness = readiness.restrictTo(writableHomes);
  }
}

package io.homeward.gateway.read;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.homeward.cluster.view.Standbys;
import io.homeward.common.Deadlines;
import io.homeward.common.Futures;
import io.homeward.gateway.common.Failures;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.gateway.common.GatewaySettings;
import io.homeward.gateway.common.IndexAccess;
import io.homeward.gateway.encryption.ReadKeys;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.ByteSelection;
import io.homeward.objectapi.ByteSelection.Span;
import io.homeward.objectapi.ObjectParts;
import io.homeward.objectapi.ObjectReader;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.objectapi.ReadIntent;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.LookupRequest;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.storage.Fragment;
import io.homeward.rpc.Envelope;
import io.homeward.shard.api.BucketRef;
import io.homeward.shard.api.KeyHash;
import io.homeward.shard.client.IndexClient;
import io.homeward.storage.Placements;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Opens objects. Every read asks the home index for the current version (I4). The first bytes come
 * with that reply and are kept. Those of a popular object also go to the region's cache, since the
 * index stops attaching them.
 */
public final class ReadService {
  private static final int MAX_INLINE_BYTES = 256 << 10;

  /** The response of a longer object starts only when the reply has arrived. */
  private static final int MAX_PARTIAL_INLINE_BYTES = 48 << 10;

  private static final int MAX_INLINE_SOURCE_BYTES = 1 << 20;
  private static final int CACHE_ENTRY_OVERHEAD_BYTES = 2048;

  private static final int MAX_OPEN_ATTEMPT_COUNT = 3;

  /** Together they outlast a failover. */
  private static final int MAX_MOVED_PAGE_ATTEMPT_COUNT = 10;

  private static final Duration MOVED_PAGE_DELAY = Duration.ofMillis(500);

  /** A page is large, so its lookup can time out on a busy link although home answers. */
  private static final int MAX_PAGE_ATTEMPT_COUNT = 5;

  private record CacheKey(long bucketId, String key, String versionName, ByteSelection selection) {}

  /**
   * The bytes of a fragment never change (I5), so {@code fragments} validate them. The version does
   * not: a promoted standby gives each part other fragments and another secret when it is copied.
   */
  private record FirstBytes(long version, List<Fragment> fragments, byte[] bytes) {
    /** Keeps as much of {@code bytes} as {@code leadingFragments} cover. */
    static FirstBytes copyOf(long version, List<Fragment> leadingFragments, ByteBuf bytes) {
      List<Fragment> fragments =
          new FragmentCursor(leadingFragments).takeBytes(bytes.readableBytes());
      int length = Math.toIntExact(FragmentCursor.sumLengths(fragments));
      return new FirstBytes(
          version, fragments, ByteBufUtil.getBytes(bytes, bytes.readerIndex(), length));
    }

    boolean belongsTo(LookupResult lookup) {
      return lookup.getInfo().getVersion() == version
          && new FragmentCursor(lookup.getFragmentsList())
              .takeBytes(bytes.length)
              .equals(fragments);
    }
  }

  private final GatewayContext context;
  private final IndexClient index;
  private final IndexAccess indexAccess;
  private final VersionLookup versions;
  private final SourceReader sources;
  private final DownloadAdmission admission;
  private final RangeRetention retention;
  private final Cache<CacheKey, FirstBytes> cache;

  /** The keys whose first bytes are on their way. */
  private final Set<CacheKey> fetchedKeys = new HashSet<>();

  public ReadService(
      GatewaySettings settings,
      GatewayContext context,
      IndexClient index,
      IndexAccess indexAccess,
      SourceReader sources) {
    this.context = context;
    this.index = index;
    this.indexAccess = indexAccess;
    this.sources = sources;
    versions = new VersionLookup(index);
    admission = new DownloadAdmission(context, sources.reader());
    retention = new RangeRetention(context, sources.catalog());
    cache =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(
                Math.min(settings.firstBytesCacheBytes(), Runtime.getRuntime().maxMemory() / 16)
                    / context.loopCount())
            .<CacheKey, FirstBytes>weigher(
                (_, entry) -> entry.bytes().length + CACHE_ENTRY_OVERHEAD_BYTES)
            .build();
  }

  public CompletableFuture<ObjectReader> openObject(
      BucketAccess access,
      String key,
      String versionName,
      ByteSelection selection,
      ReadIntent intent) {
    return attemptOpen(access, () -> lookUpVersion(access, key, versionName, selection, intent), 1);
  }

  /** Does the periodic work. */
  public void maintainReads() {
    retention.reportIfDue();
  }

  /** Starts again with the new version if the key is overwritten while its list is loaded. */
  private CompletableFuture<ObjectReader> attemptOpen(
      BucketAccess access,
      Supplier<CompletableFuture<VersionReader>> lookUpVersion,
      int attemptNumber) {
    return lookUpVersion
        .get()
        .thenCompose(reader -> loadPages(access, reader))
        .exceptionallyCompose(
            failure ->
                Failures.hasStatus(failure, IndexStatus.INDEX_STATUS_VERSION_CHANGED)
                        && attemptNumber < MAX_OPEN_ATTEMPT_COUNT
                    ? attemptOpen(access, lookUpVersion, attemptNumber + 1)
                    : CompletableFuture.failedFuture(Failures.translate(failure)));
  }

  private static CompletableFuture<ObjectReader> loadPages(
      BucketAccess access, VersionReader reader) {
    CompletableFuture<Void> load = reader.loadPages();
    if (load.state() == Future.State.SUCCESS) {
      return CompletableFuture.completedFuture(reader);
    }
    return load.whenComplete(
            (_, failure) -> {
              access.deadline().restart();
              if (failure != null) {
                reader.close();
              }
            })
        .thenApply(_ -> reader);
  }

  private CompletableFuture<VersionReader> lookUpVersion(
      BucketAccess access,
      String key,
      String versionName,
      ByteSelection selection,
      ReadIntent intent) {
    return indexAccess.call(
        access,
        bucket -> {
          var cacheKey = new CacheKey(bucket.bucketId(), key, versionName, selection);
          boolean isDistant = !bucket.homeRegion().equals(context.region());
          boolean allowsInlineBytes = admission.allowsInlineBytes(bucket.homeRegion());
          boolean isInlined = intent.isDownload() && isDistant;
          // A small source of a copy is read here, and a large one where it is.
          boolean isWholeInlined = intent == ReadIntent.LOCATE && isDistant && allowsInlineBytes;
          FirstBytes cached = isInlined ? cache.getIfPresent(cacheKey) : null;
          // The readers of a new, popular object would otherwise all fetch the same bytes.
          boolean isFetcher =
              isInlined && allowsInlineBytes && cached == null && fetchedKeys.add(cacheKey);
          int firstByteCount =
              isFetcher || (cached != null && allowsInlineBytes) ? MAX_INLINE_BYTES : 0;
          LookupRequest.Builder request =
              createRequest(key, selection)
                  .setIncludeFragments(intent != ReadIntent.INFO_ONLY)
                  .setIncludesSecrets(true)
                  .setMaxInlineBytes(isWholeInlined ? MAX_INLINE_SOURCE_BYTES : firstByteCount)
                  .setMaxPartialInlineBytes(isWholeInlined ? 0 : MAX_PARTIAL_INLINE_BYTES)
                  .setReaderRegion(context.region())
                  .setAcceptsPushes(
                      intent == ReadIntent.PREFETCH && isDistant && admission.allowsPushes())
                  .setCachedVersion(cached == null ? 0 : cached.version());
          long startNanos = context.getNanoTime();
          return versions
              .lookUpVersion(access, bucket, versionName, request)
              .whenComplete(
                  (response, failure) -> {
                    // A hedge may have overtaken the reply with the bytes.
                    if (isWholeInlined || firstByteCount > 0) {
                      admission.recordLatency(bucket.homeRegion(), startNanos);
                    }
                    if (isFetcher) {
                      fetchedKeys.remove(cacheKey);
                    }
                  })
              .thenApply(
                  response ->
                      createReader(
                          access,
                          bucket,
                          cacheKey,
                          intent,
                          isInlined && cached == null ? cache.getIfPresent(cacheKey) : cached,
                          response));
        });
  }

  public CompletableFuture<ObjectParts> findObjectParts(
      BucketAccess access, String key, String versionName, int afterPartNumber, int maxPartCount) {
    LookupRequest request =
        LookupRequest.newBuilder()
            .setKey(key)
            .setPartNumberMarker(afterPartNumber)
            .setMaxPartCount(maxPartCount)
            .setIncludesSecrets(access.encryption().hasCustomerKey())
            .build();
    return indexAccess
        .call(
            access,
            bucket -> versions.lookUpVersion(access, bucket, versionName, request.toBuilder()))
        .thenApply(Envelope::message)
        .thenApply(
            lookup -> {
              if (access.encryption().hasCustomerKey()) {
                context.keys().createReadKeys(access).checkCustomerKey(lookup);
              }
              return new ObjectParts(
                  lookup.getInfo(), lookup.getPartsList(), lookup.getHasMoreParts());
            });
  }

  private VersionReader createReader(
      BucketAccess access,
      BucketRef bucket,
      CacheKey cacheKey,
      ReadIntent intent,
      @Nullable FirstBytes cached,
      Envelope<LookupResult> response) {
    LookupResult lookup = response.message();
    long version = lookup.getInfo().getVersion();
    ByteBuf firstBytes = response.payload();
    ReadKeys keys = context.keys().createReadKeys(access);
    try {
      keys.checkCustomerKey(lookup);
      keys.checkMasterKeys(lookup);
    } catch (ObjectStoreException e) {
      firstBytes.release();
      throw e;
    }
    Optional<Span> selectedSpan = resolveSpan(cacheKey.selection(), lookup);
    Span listedSpan =
        selectedSpan.filter(_ -> lookup.getFragmentsCount() > 0).orElse(new Span(0, 0));
    // The source of a copy adds locations to its page, and so has its own.
    SharedFragmentList list =
        context
            .memory()
            .fragmentLists()
            .openList(access.getAccessKeyId(), listedSpan, lookup, intent != ReadIntent.LOCATE);
    // Keeping less of the list would need later lookups, which fail once the key is overwritten.
    if (!list.tryReservePage(lookup)) {
      list.close();
      firstBytes.release();
      throw Failures.createFragmentListBudgetFull();
    }
    // The callback lives as long as the reader, so it must not retain the whole lookup.
    List<Fragment> leadingFragments =
        firstBytes.isReadable() || lookup.getIsPopular()
            ? new FragmentCursor(lookup.getFragmentsList()).takeBytes(MAX_INLINE_SOURCE_BYTES)
            : List.of();
    Consumer<ByteBuf> keepBytes =
        bytes -> cache.put(cacheKey, FirstBytes.copyOf(version, leadingFragments, bytes));
    if (firstBytes.isReadable()) {
      keepBytes.accept(firstBytes);
      if (lookup.getIsPopular()) {
        loadRegionalCache(lookup, firstBytes.readableBytes());
      }
    } else if (cached != null && cached.belongsTo(lookup)) {
      firstBytes = Unpooled.wrappedBuffer(cached.bytes());
    } else if (cached != null) {
      // Its version would keep the index from attaching the present bytes.
      cache.invalidate(cacheKey);
    }
    var reader =
        new VersionReader(
            sources,
            admission.createDownload(access, selectedSpan.map(Span::length).orElse(0L)),
            new ReadRetryPolicy(context, bucket.homeRegion(), intent),
            list,
            list.internFirstPage(lookup),
            selectedSpan,
            firstBytes,
            lookup.getIsPopular() && !firstBytes.isReadable() ? keepBytes : _ -> {},
            new FragmentListLoader(
                context.getScheduler(),
                list,
                listedSpan,
                lookup,
                span ->
                    lookUpSpan(access.bucket().getName(), bucket, cacheKey.key(), version, span, 1)
                        .thenApply(
                            page -> {
                              keys.checkMasterKeys(page);
                              return page;
                            })),
            retention,
            keys);
    if (lookup.getFragmentsCount() > 0) {
      retention.addReader(reader);
    }
    return reader;
  }

  /** A failure only leaves the fetch to the next reader. */
  private void loadRegionalCache(LookupResult lookup, int byteCount) {
    List<Fragment> fragments = new FragmentCursor(lookup.getFragmentsList()).takeBytes(byteCount);
    sources.consumeBytes(fragments, lookup.getLocationsList(), _ -> {});
  }

  /** The read was authorized when it began, so a later revocation does not cut it off. */
  private CompletableFuture<LookupResult> lookUpSpan(
      String bucketName, BucketRef bucket, String key, long version, Span span, int attemptNumber) {
    long mapVersion = Long.MAX_VALUE;
    LookupRequest request =
        LookupRequest.newBuilder()
            .setKey(key)
            .setRange(Placements.createRange(span.offset(), span.length()))
            .setIncludeFragments(true)
            .setIncludesSecrets(true)
            .setRequiredVersion(version)
            .build();
    return index
        .lookUpObject(new BucketRef(bucket.bucketId(), bucket.homeRegion(), mapVersion), request)
        .thenApply(Envelope::message)
        .exceptionallyCompose(
            failure ->
                Failures.hasStatus(failure, IndexStatus.INDEX_STATUS_BUCKET_CLOSED)
                        && attemptNumber < MAX_MOVED_PAGE_ATTEMPT_COUNT
                    ? Futures.sleep(context.getScheduler(), MOVED_PAGE_DELAY)
                        .thenCompose(
                            _ ->
                                lookUpSpan(
                                    bucketName,
                                    followFailover(bucketName, bucket),
                                    key,
                                    version,
                                    span,
                                    attemptNumber + 1))
                    : Failures.hasStatus(failure, IndexStatus.INDEX_STATUS_UNAVAILABLE)
                            && attemptNumber < MAX_PAGE_ATTEMPT_COUNT
                            && index.isReachable(bucket.homeRegion())
                            && index.hasAnsweredWithin(
                                KeyHash.getShardId(
                                    context.clusterView().getSnapshot(), bucket, key),
                                Deadlines.MAX_START_WAIT)
                        ? lookUpSpan(bucketName, bucket, key, version, span, attemptNumber + 1)
                        : CompletableFuture.failedFuture(failure));
  }

  /** A version has the same number in a bucket's new home. */
  private BucketRef followFailover(String bucketName, BucketRef bucket) {
    return context
        .clusterView()
        .getSnapshot()
        .findBucket(bucketName)
        .filter(each -> Standbys.isSameBucket(each.getId(), bucket.bucketId()))
        .map(each -> new BucketRef(each.getId(), each.getHomeRegion(), bucket.mapVersion()))
        .orElse(bucket);
  }

  private static LookupRequest.Builder createRequest(String key, ByteSelection selection) {
    LookupRequest.Builder request = LookupRequest.newBuilder().setKey(key);
    return switch (selection) {
      case ByteSelection.All _ -> request;
      case ByteSelection.Range(long first, long last) ->
          request.setRange(
              Placements.createRange(first, Math.min(last, Long.MAX_VALUE - 1) - first + 1));
      case ByteSelection.Suffix(long length) -> request.setSuffixLength(length);
      case ByteSelection.Part(int partNumber) -> request.setPartNumber(partNumber);
    };
  }

  private static Optional<Span> resolveSpan(ByteSelection selection, LookupResult lookup) {
    if (!(selection instanceof ByteSelection.Part(int partNumber))
        || lookup.getInfo().getPartCount() == 0) {
      return selection.resolve(lookup.getInfo().getSize());
    }
    if (lookup.hasRange()) {
      return Optional.of(new Span(lookup.getRange().getOffset(), lookup.getRange().getLength()));
    }
    // Only the last part can be empty.
    return partNumber == lookup.getInfo().getPartCount()
        ? Optional.of(new Span(lookup.getInfo().getSize(), 0))
        : Optional.empty();
  }
}

package io.homeward.gateway.upload;

import static io.homeward.gateway.common.NearbyInspection.MAX_UNVERIFIED_AGE_NANOS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import io.homeward.gateway.common.AsyncLoops;
import io.homeward.gateway.common.Failures;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.gateway.common.GatewayMetrics;
import io.homeward.gateway.common.IndexAccess;
import io.homeward.gateway.common.NearbyInspection;
import io.homeward.gateway.session.Session;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.UploadSink;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.encryption.ContentSecret;
import io.homeward.protocol.object.Checksum;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.protocol.storage.ReplicaInfo;
import io.homeward.shard.api.BucketRef;
import io.homeward.shard.client.PendingWrite;
import io.homeward.shard.client.PendingWrite.Resolution;
import io.homeward.storage.ExtentStream;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An admitted upload of an object or a part: it stores the body, and then commits it (I1). */
public final class Upload<T> implements UploadSink<T> {
  private static final Logger LOG = LoggerFactory.getLogger(Upload.class);

  /** The allowance for the time that the end of a body above one chunk waits in socket buffers. */
  private static final Duration SOCKET_BUFFER_DELAY = Duration.ofMillis(1500);

  /** What an upload has stored. {@code inspectedReplicas} are evidence for its old bytes. */
  public record Content(
      long size,
      ByteString md5,
      Checksum checksum,
      List<Fragment> fragments,
      Supplier<List<ExtentLocation>> listNearbyExtents,
      boolean isOld,
      List<ReplicaInfo> inspectedReplicas,
      Duration sinceLastByte,
      @Nullable ContentSecret secret) {
    /** Omits the secret. */
    @Override
    public String toString() {
      return "Content[size=" + size + "]";
    }
  }

  /** Sends the index write that hands over an upload's ranges. */
  @FunctionalInterface
  public interface Committer<T> {
    PendingWrite<T> submitWrite(long sessionId, BucketRef bucket, Content content);

    /** Fails if {@code bucket} would refuse any content, which then need not be moved there. */
    default CompletableFuture<Void> checkTarget(BucketRef bucket) {
      return CompletableFuture.completedFuture(null);
    }
  }

  private final GatewayContext context;
  private final GatewayMetrics metrics;
  private final IndexAccess indexAccess;
  private final Session session;
  private final BucketAccess access;
  private final String key;
  private final UploadBody body;
  private final Committer<T> committer;
  private final UploadMover mover;

  private long lastByteNanos;
  private @Nullable ContentSecret inheritedSecret;

  /** Of the latest write. A write is repeated only after the one before it was rejected. */
  private CompletableFuture<Resolution> resolution =
      CompletableFuture.completedFuture(Resolution.REJECTED);

  Upload(
      GatewayContext context,
      GatewayMetrics metrics,
      IndexAccess indexAccess,
      Session session,
      BucketAccess access,
      String key,
      UploadBody body,
      Committer<T> committer,
      UploadMover mover) {
    this.mover = mover;
    this.context = context;
    this.metrics = metrics;
    this.indexAccess = indexAccess;
    this.session = session;
    this.access = access;
    this.key = key;
    this.body = body;
    this.committer = committer;
  }

  /** Records that the body is ciphertext already. */
  void inheritSecret(@Nullable ContentSecret secret) {
    inheritedSecret = secret;
  }

  UploadBody getBody() {
    return body;
  }

  @Override
  public CompletableFuture<Void> write(ByteBuf bytes) {
    access.deadline().recordBodyProgress();
    return body.writeBytes(bytes);
  }

  /** Writes all of {@code stream} and closes it. A failure or a disconnect aborts the upload. */
  public CompletableFuture<Void> writeStream(ExtentStream stream) {
    return AsyncLoops.repeatWhile(
            stream::hasNext,
            () ->
                stream
                    .readNext()
                    .thenCompose(this::write)
                    .thenRun(access.deadline()::checkClientConnected))
        .whenComplete(
            (_, failure) -> {
              stream.close();
              if (failure != null) {
                abort();
              }
            });
  }

  @Override
  public CompletableFuture<T> commit(ByteString md5, Checksum checksum) {
    lastByteNanos = context.getNanoTime();
    access.deadline().endBody();
    ByteString entityTag =
        inheritedSecret == null ? context.keys().deriveEntityTag(access, md5) : md5;
    return body.finish().thenCompose(_ -> commitStoredBody(entityTag, checksum));
  }

  @Override
  public void abort() {
    body.abort();
  }

  private CompletableFuture<T> commitStoredBody(ByteString md5, Checksum checksum) {
    long syncedNanos = context.getNanoTime();
    metrics.syncWait().record(syncedNanos - lastByteNanos, NANOSECONDS);
    return inspectOldReplicas(syncedNanos)
        .thenCompose(
            replicas ->
                indexAccess.call(
                    access, bucket -> submitWrite(bucket, md5, checksum, replicas, syncedNanos)))
        .whenComplete(
            (_, failure) -> {
              resolution.thenAccept(this::resolveRanges);
              if (failure == null) {
                metrics.commitWait().record(context.getNanoTime() - syncedNanos, NANOSECONDS);
                body.recordSuccess(context.getNanoTime());
                metrics.uploadedBytes().increment((double) body.getSize());
              }
            });
  }

  private CompletableFuture<List<ReplicaInfo>> inspectOldReplicas(long nowNanos) {
    if (!body.hasBytesSentBefore(nowNanos - MAX_UNVERIFIED_AGE_NANOS)) {
      return CompletableFuture.completedFuture(List.of());
    }
    return NearbyInspection.findReplicas(context.rpc(), context.health(), listNearbyExtents());
  }

  private Duration estimateTimeSinceLastByte() {
    Duration sinceRead = access.deadline().getTimeSinceLastByte();
    return body.getSize() > UploadBody.CHUNK_BYTES
        ? sinceRead.plus(SOCKET_BUFFER_DELAY)
        : sinceRead;
  }

  private List<ExtentLocation> listNearbyExtents() {
    return body.listExtents().stream()
        .filter(extent -> extent.getRegion().equals(context.region()))
        .toList();
  }

  private CompletableFuture<T> submitWrite(
      BucketRef bucket,
      ByteString md5,
      Checksum checksum,
      List<ReplicaInfo> inspectedReplicas,
      long inspectedNanos) {
    access.encryption().checkAllowedBy(bucket.mapEntry().getSettings());
    if (!session.acceptsUploads()) {
      return CompletableFuture.failedFuture(Failures.createSessionEnded());
    }
    long limitNanos = context.getNanoTime() - MAX_UNVERIFIED_AGE_NANOS;
    var content =
        new Content(
            body.getSize(),
            md5,
            checksum,
            body.listFragments(),
            this::listNearbyExtents,
            body.hasBytesSentBefore(limitNanos),
            inspectedNanos - limitNanos >= 0 ? inspectedReplicas : List.of(),
            estimateTimeSinceLastByte(),
            inheritedSecret != null ? inheritedSecret : body.getSecret());
    if (!bucket.homeRegion().equals(access.bucket().getHomeRegion())
        || violatesSettings(bucket.mapEntry(), content)) {
      return mover.moveUpload(access, key, bucket, content, body.listExtents(), committer);
    }
    PendingWrite<T> write = committer.submitWrite(session.getId(), bucket, content);
    if (LOG.isDebugEnabled()) {
      LOG.debug("Sent the commit of an upload with size={}", content.size());
    }
    resolution = write.resolution();
    return session.watchForExpiry(write.answer());
  }

  /** Returns whether the body was stored before {@code current} required more of it. */
  private boolean violatesSettings(Bucket current, Content content) {
    if (access.accessKey() == null) {
      // A standby's copier, which writes at home, and whose ciphertext comes without a secret.
      return false;
    }
    return (content.secret() == null && current.getSettings().hasEncryption())
        || (current.getShipHomeFirst()
            && body.listExtents().stream()
                .anyMatch(extent -> !extent.getRegion().equals(current.getHomeRegion())));
  }

  /** An unknown resolution leaves the extents unsettled, so that recovery decides (I7). */
  private void resolveRanges(Resolution outcome) {
    if (outcome == Resolution.ACCEPTED) {
      body.commitRanges();
    } else if (outcome == Resolution.REJECTED) {
      body.releaseRanges();
    }
  }
}

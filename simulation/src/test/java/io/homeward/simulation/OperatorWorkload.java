package io.homeward.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.common.Futures;
import io.homeward.objectapi.ByteSelection;
import io.homeward.objectapi.Deletion;
import io.homeward.objectapi.ObjectReader;
import io.homeward.objectapi.ReadIntent;
import io.homeward.objectapi.VersionNames;
import io.homeward.protocol.cluster.LifecycleRule;
import io.homeward.protocol.cluster.VersioningState;
import io.homeward.protocol.object.ListPage;
import io.homeward.protocol.object.ListQuery;
import io.homeward.protocol.object.ListedObject;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.ObjectMetadata;
import io.homeward.protocol.object.UploadCompletion;
import io.homeward.protocol.object.UploadInfo;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.simulation.BucketModel.Kind;
import io.homeward.simulation.BucketModel.Write;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The clients beside an operator. They record each write in its bucket's {@link BucketModel}. */
final class OperatorWorkload {
  /** Exceeds the deadline of a request, and the delay of a crashed gateway's last message. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(45);

  private static final WriteCondition NO_CONDITION = WriteCondition.getDefaultInstance();
  private static final List<String> BUSY_KEYS =
      List.of(
          "key0",
          "key1",
          "key2",
          BucketModel.EXPIRING_PREFIX + "key",
          BucketModel.PRUNED_PREFIX + "key");

  private static final List<LifecycleRule> RULES =
      List.of(
          LifecycleRule.newBuilder()
              .setIsEnabled(true)
              .setPrefix(BucketModel.EXPIRING_PREFIX)
              .setExpirationDays(10)
              .setNoncurrentDays(10)
              .build(),
          LifecycleRule.newBuilder()
              .setIsEnabled(true)
              .setPrefix(BucketModel.PRUNED_PREFIX)
              .setNoncurrentDays(1)
              .setExpiresLoneMarkers(true)
              .build());

  private final SimulatedCluster cluster;

  /** The clients that check and repair use no gateway of these. */
  private final Set<String> unreachableRegions;

  private final Set<List<String>> keysInUse = new HashSet<>();
  private final List<CompletableFuture<?>> runningWrites = new ArrayList<>();
  private int writeCount;

  OperatorWorkload(SimulatedCluster cluster, Set<String> unreachableRegions) {
    this.cluster = cluster;
    this.unreachableRegions = unreachableRegions;
  }

  void enableVersioning(BucketModel bucket) {
    repeatUntilSuccess(
        bucket,
        client ->
            client
                .getStore()
                .setBucketVersioning(
                    client.bucket(),
                    VersioningState.VERSIONING_STATE_ENABLED,
                    CheckedClient.createCaller(client.process())));
  }

  void deleteBucket(BucketModel bucket) {
    repeatUntilSuccess(
        bucket,
        client ->
            client
                .getStore()
                .deleteBucket(client.bucket(), CheckedClient.createCaller(client.process())));
  }

  void setRules(BucketModel bucket, boolean hasRules) {
    bucket.rulesEndNanos = Long.MAX_VALUE;
    repeatUntilSuccess(
        bucket,
        client ->
            client
                .getStore()
                .changeBucketSettings(
                    client.bucket(),
                    settings -> {
                      settings.clearLifecycle();
                      if (hasRules) {
                        settings.getLifecycleBuilder().addAllRules(RULES);
                      }
                    },
                    CheckedClient.createCaller(client.process())));
    if (!hasRules) {
      bucket.rulesEndNanos = cluster.timeline.getNanoTime();
    }
  }

  /**
   * Starts {@code count} writes at random times within {@code period}, mostly in {@code region}.
   */
  void startWrites(BucketModel bucket, String region, int count, Duration period) {
    for (int index = 0; index < count; index++) {
      boolean isAnywhere = cluster.random.nextInt(4) == 0;
      runningWrites.add(
          Futures.sleep(
                  cluster.timeline, Duration.ofNanos(cluster.random.nextLong(period.toNanos())))
              .thenCompose(
                  _ -> sendRandomWrite(bucket, each -> isAnywhere || each.equals(region))));
    }
  }

  /** Writes one after another in {@code region}, with no other region's help. */
  void writeLocally(BucketModel bucket, String region, int count) {
    for (int index = 0; index < count; index++) {
      cluster.await(sendRandomWrite(bucket, region::equals));
    }
  }

  /** Returns once no write can take effect any more. */
  void awaitWrites() {
    cluster.await(
        Futures.collectAll(runningWrites.stream().map(w -> w.thenRun(() -> {})).toList()));
    runningWrites.clear();
  }

  /** {@code versionName} is ignored in an unversioned bucket. */
  void deleteVersion(BucketModel bucket, String key, @Nullable String versionName) {
    cluster.waitUntil(
        "the delete of key=" + key,
        () ->
            cluster.await(
                bucket.isVersioned
                    ? sendWrite(bucket, Kind.DELETE_VERSION, key, versionName, this::isReachable)
                    : sendWrite(bucket, Kind.DELETE, key, null, this::isReachable)));
  }

  List<ListedObject> listVersions(BucketModel bucket) {
    ListQuery query = ListQuery.newBuilder().setMaxEntryCount(1000).build();
    ListPage page =
        repeatUntilSuccess(
            bucket,
            client ->
                client
                    .getStore()
                    .listVersions(client.createAccess(), query, /* versionMarker= */ ""));
    assertThat(page.getTruncated()).isFalse();
    return page.getObjectsList();
  }

  /** Returns whether the version can be read. Wrong bytes are a violation. */
  CompletableFuture<Boolean> readVersion(BucketModel bucket, Write write) {
    String versionName = bucket.isVersioned ? write.versionName : VersionNames.CURRENT;
    return send(
            bucket,
            this::isReachable,
            client ->
                client
                    .getStore()
                    .openObject(
                        client.createAccess(),
                        write.key,
                        versionName,
                        new ByteSelection.All(),
                        ReadIntent.PREFETCH)
                    .thenCompose(
                        reader ->
                            readBytes(reader, new ByteArrayOutputStream())
                                .whenComplete((_, _) -> reader.close())))
        .handle(
            (content, failure) -> {
              cluster.violations.check(
                  failure != null || Arrays.equals(content, write.createContent()),
                  "P4: in bucket=%s, %s has wrong bytes",
                  bucket.name,
                  write);
              return failure == null;
            });
  }

  private static CompletableFuture<byte[]> readBytes(
      ObjectReader reader, ByteArrayOutputStream content) {
    if (content.size() >= reader.getInfo().getSize()) {
      return completedFuture(content.toByteArray());
    }
    return reader
        .read()
        .thenCompose(
            buffer -> {
              content.writeBytes(ByteBufUtil.getBytes(buffer));
              buffer.release();
              return readBytes(reader, content);
            });
  }

  private CompletableFuture<Boolean> sendRandomWrite(
      BucketModel bucket, Predicate<String> isAllowedRegion) {
    int choice = cluster.random.nextInt(10);
    List<Write> versions = bucket.listNamedVersions();
    if (choice < 2 && !versions.isEmpty()) {
      // The latest versions are those that another copy may lack.
      Write target =
          cluster.choose(versions.subList(Math.max(0, versions.size() - 8), versions.size()));
      return sendWrite(
          bucket, Kind.DELETE_VERSION, target.key, target.versionName, isAllowedRegion);
    }
    String key = choice >= 8 ? "new" + writeCount : cluster.choose(BUSY_KEYS);
    return sendWrite(bucket, choice < 4 ? Kind.DELETE : Kind.PUT, key, null, isAllowedRegion);
  }

  /** Returns whether it was acknowledged. It is not sent while another write has the key. */
  private CompletableFuture<Boolean> sendWrite(
      BucketModel bucket,
      Kind kind,
      String key,
      @Nullable String versionName,
      Predicate<String> isAllowedRegion) {
    List<String> lockName = List.of(bucket.name, key);
    if (!keysInUse.add(lockName)) {
      return completedFuture(false);
    }
    var write = new Write(writeCount++, kind, key, cluster.timeline.getNanoTime());
    write.versionName = versionName;
    bucket.addWrite(write);
    return send(bucket, isAllowedRegion, client -> applyWrite(client, write))
        .handle(
            (answeredName, failure) -> {
              keysInUse.remove(lockName);
              if (failure == null) {
                write.confirm(cluster.timeline.getNanoTime());
                if (bucket.isVersioned && kind != Kind.DELETE_VERSION) {
                  write.versionName = answeredName;
                }
              }
              return failure == null;
            });
  }

  /** Returns the version id in the answer. */
  private static CompletableFuture<String> applyWrite(CheckedClient client, Write write) {
    if (write.kind == Kind.PUT && write.id % 5 == 0) {
      return uploadAsPart(client, write).thenApply(VersionNames::getName);
    }
    if (write.kind == Kind.PUT) {
      byte[] content = write.createContent();
      return client
          .getStore()
          .beginObject(
              client.createAccess(),
              write.key,
              content.length,
              ObjectMetadata.getDefaultInstance(),
              NO_CONDITION)
          .thenCompose(sink -> client.sendBody(sink, content, 0, Duration.ZERO))
          .thenApply(VersionNames::getName);
    }
    var deletion =
        new Deletion(
            write.key,
            write.kind == Kind.DELETE ? VersionNames.CURRENT : write.versionName,
            /* requiresUnversionedBucket= */ false,
            NO_CONDITION);
    return client
        .getStore()
        .deleteObjects(client.createAccess(), List.of(deletion))
        .getFirst()
        .thenApply(result -> result.versionName());
  }

  private static CompletableFuture<ObjectInfo> uploadAsPart(CheckedClient client, Write write) {
    byte[] content = write.createContent();
    return client
        .getStore()
        .createUpload(client.createAccess(), UploadInfo.newBuilder().setKey(write.key).build())
        .thenApply(UploadInfo::getUploadId)
        .thenCompose(
            uploadId ->
                client
                    .putPart(write.key, uploadId, 1, content)
                    .thenCompose(
                        part -> {
                          var completion = UploadCompletion.newBuilder().setUploadId(uploadId);
                          completion.addPartsBuilder().setPartNumber(1).setMd5(part.getMd5());
                          return client
                              .getStore()
                              .completeUpload(client.createAccess(), write.key, completion.build());
                        }));
  }

  private <T> T repeatUntilSuccess(
      BucketModel bucket, Function<CheckedClient, CompletableFuture<T>> request) {
    long endNanos = cluster.timeline.getNanoTime() + SimulatedCli.LONG_TIMEOUT.toNanos();
    while (true) {
      CompletableFuture<T> result = send(bucket, this::isReachable, request);
      if (cluster.await(result.handle((_, failure) -> failure == null))
          || cluster.timeline.getNanoTime() >= endNanos) {
        return result.join();
      }
      cluster.runFor(Duration.ofSeconds(1));
    }
  }

  private <T> CompletableFuture<T> send(
      BucketModel bucket,
      Predicate<String> isAllowedRegion,
      Function<CheckedClient, CompletableFuture<T>> request) {
    List<SimulatedNode> gateways =
        cluster.nodes.stream()
            .filter(node -> node.findProcess() != null && !node.isPaused())
            .filter(node -> isAllowedRegion.test(node.self.getRegion()))
            .toList();
    if (gateways.isEmpty()) {
      return CompletableFuture.failedFuture(new IllegalStateException("No gateway runs"));
    }
    var result = new CompletableFuture<T>();
    CheckedClient.connect(cluster, cluster.choose(gateways).findProcess(), bucket.name)
        .thenCompose(request)
        .whenComplete(
            (value, failure) -> {
              if (failure == null) {
                result.complete(value);
              } else {
                result.completeExceptionally(failure);
              }
            });
    cluster.timeline.schedule(
        REQUEST_TIMEOUT, () -> result.completeExceptionally(new TimeoutException()));
    return result;
  }

  private boolean isReachable(String region) {
    return !unreachableRegions.contains(region);
  }
}

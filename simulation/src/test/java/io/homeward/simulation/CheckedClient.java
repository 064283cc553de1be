package io.homeward.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.common.Futures;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.BucketChangeCaller;
import io.homeward.objectapi.ByteSelection;
import io.homeward.objectapi.ObjectReader;
import io.homeward.objectapi.ObjectStore;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.objectapi.ObjectStoreException.Reason;
import io.homeward.objectapi.ReadIntent;
import io.homeward.objectapi.RequestDeadline;
import io.homeward.objectapi.UploadSink;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.object.Checksum;
import io.homeward.protocol.object.ChecksumAlgorithm;
import io.homeward.protocol.object.ListQuery;
import io.homeward.protocol.object.PartInfo;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.simulation.KeyHistories.ObjectKey;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Sends requests for one bucket to one gateway, and checks every answer. */
record CheckedClient(
    SimulatedCluster cluster,
    SimulatedNode.NodeProcess process,
    Bucket bucket,
    ClientConnection connection) {
  private static final int WRITE_SIZE = 64 << 10;

  CheckedClient(SimulatedCluster cluster, SimulatedNode.NodeProcess process, Bucket bucket) {
    this(cluster, process, bucket, new ClientConnection(RemovedFence.NONE));
  }

  static CompletableFuture<CheckedClient> connect(
      SimulatedCluster cluster, SimulatedNode.NodeProcess process, String bucketName) {
    return process
        .gateway()
        .findBucket(bucketName)
        .thenApply(bucket -> new CheckedClient(cluster, process, bucket));
  }

  static boolean hasReason(Throwable failure, Reason reason) {
    return Futures.unwrap(failure) instanceof ObjectStoreException e && e.getReason() == reason;
  }

  CheckedClient withConnection(ClientConnection newConnection) {
    return new CheckedClient(cluster, process, bucket, newConnection);
  }

  ObjectStore getStore() {
    return process.gateway();
  }

  /** {@code stall} passes between the last byte and the commit, as with a slow trailer. */
  CompletableFuture<Void> putObject(
      String key, int size, WriteCondition condition, Duration stall) {
    ClientWrite write = cluster.histories.startWrite(size);
    return checkAnswer(
        write,
        getStore()
            .beginObject(createAccess(), key, size, write.createMetadata(), condition)
            .thenCompose(sink -> sendBody(sink, write.createContent(), 0, stall)));
  }

  CompletableFuture<Void> abortPut(String key, int size) {
    ClientWrite write = cluster.histories.startWrite(size);
    write.isRejected = true;
    return getStore()
        .beginObject(
            createAccess(), key, size, write.createMetadata(), WriteCondition.getDefaultInstance())
        .thenCompose(
            sink ->
                sink.write(Unpooled.wrappedBuffer(write.createContent(), 0, size / 2))
                    .thenCompose(_ -> Futures.sleep(process.scheduler(), Duration.ofMillis(20)))
                    .whenComplete((_, _) -> sink.abort()));
  }

  CompletableFuture<PartInfo> putPart(String key, String uploadId, int partNumber, byte[] content) {
    return getStore()
        .beginPart(createAccess(), key, uploadId, partNumber, content.length)
        .thenCompose(sink -> sendBody(sink, content, 0, Duration.ZERO));
  }

  CompletableFuture<Void> deleteObject(String key) {
    ClientWrite write = cluster.histories.startWrite(0);
    return checkAnswer(
        write, getStore().deleteObject(createAccess(), key, write.createDeleteCondition()));
  }

  CompletableFuture<Void> copyObject(String sourceKey, String key) {
    return openObject(sourceKey, new ByteSelection.All(), ReadIntent.LOCATE)
        .thenCompose(
            source -> {
              ClientWrite original = getWrite(source);
              ClientWrite write = cluster.histories.startWrite(original.size);
              write.contentSeed = original.contentSeed;
              var copy =
                  getStore()
                      .copyObject(
                          source,
                          createAccess(),
                          key,
                          write.createMetadata(),
                          ChecksumAlgorithm.CHECKSUM_ALGORITHM_NONE,
                          WriteCondition.getDefaultInstance());
              return checkAnswer(write, copy).whenComplete((_, _) -> source.close());
            });
  }

  CompletableFuture<Void> readObject(String key, ByteSelection selection) {
    return openObject(key, selection, ReadIntent.PREFETCH)
        .thenCompose(
            reader -> {
              byte[] content = getWrite(reader).createContent();
              var span = selection.resolve(content.length);
              cluster.violations.check(
                  span.equals(reader.getSpan()), "P4: key=%s has span=%s", key, reader.getSpan());
              int start = span.map(each -> (int) each.offset()).orElse(0);
              int end = span.map(each -> start + (int) each.length()).orElse(0);
              return readBytes(reader, content, start, end).whenComplete((_, _) -> reader.close());
            });
  }

  CompletableFuture<Void> listObjects() {
    long startedNanos = cluster.timeline.getNanoTime();
    return getStore()
        .listObjects(createAccess(), ListQuery.newBuilder().setMaxEntryCount(1000).build())
        .thenAccept(
            page -> {
              Map<String, Long> versions = new HashMap<>();
              page.getObjectsList()
                  .forEach(object -> versions.put(object.getKey(), object.getInfo().getVersion()));
              for (ObjectKey key :
                  cluster.histories.listKeys(KeyHistories.getOriginId(bucket.getId()))) {
                cluster.histories.checkRead(
                    key, versions.getOrDefault(key.name(), KeyHistories.ABSENT), startedNanos);
              }
            });
  }

  /** Records the answer to {@code write}, and checks it against the write's effect. */
  CompletableFuture<Void> checkAnswer(ClientWrite write, CompletableFuture<?> answer) {
    write.answeredNanos = ClientWrite.UNANSWERED;
    write.connection = connection;
    return answer
        .thenAccept(_ -> {})
        .whenComplete(
            (_, failure) -> {
              write.answeredNanos = cluster.timeline.getNanoTime();
              if (failure == null) {
                cluster.violations.check(
                    write.isApplied, "P1: %s succeeded without effect", write.tag);
              } else if (hasReason(failure, Reason.PRECONDITION_FAILED)
                  || hasReason(failure, Reason.NO_SUCH_KEY)
                  || hasReason(failure, Reason.CLIENT_DISCONNECTED)) {
                write.isRejected = true;
                cluster.violations.check(
                    !write.isApplied, "I3: %s was applied but rejected", write.tag);
              }
            });
  }

  private CompletableFuture<ObjectReader> openObject(
      String name, ByteSelection selection, ReadIntent intent) {
    long startedNanos = cluster.timeline.getNanoTime();
    var key = new ObjectKey(KeyHistories.getOriginId(bucket.getId()), name);
    return getStore()
        .openObject(createAccess(), name, selection, intent)
        .whenComplete(
            (reader, failure) -> {
              if (failure == null) {
                cluster.histories.checkRead(key, reader.getInfo().getVersion(), startedNanos);
              } else if (hasReason(failure, Reason.NO_SUCH_KEY)) {
                cluster.histories.checkRead(key, KeyHistories.ABSENT, startedNanos);
              }
            });
  }

  private ClientWrite getWrite(ObjectReader reader) {
    return cluster.histories.getWrite(reader.getInfo().getMetadata().getContentType());
  }

  CompletableFuture<Void> readBytes(ObjectReader reader, byte[] expected, int start, int end) {
    if (start >= end) {
      return completedFuture(null);
    }
    return reader
        .read()
        .thenCompose(
            buffer -> {
              byte[] actual = ByteBufUtil.getBytes(buffer);
              buffer.release();
              int next = start + actual.length;
              cluster.violations.check(
                  next <= end && Arrays.equals(actual, 0, actual.length, expected, start, next),
                  "P4: %s has wrong bytes after offset=%d",
                  getWrite(reader).tag,
                  start);
              return readBytes(reader, expected, next, end);
            });
  }

  <T> CompletableFuture<T> sendBody(
      UploadSink<T> sink, byte[] content, int offset, Duration stall) {
    if (offset == content.length) {
      var md5 = ByteString.copyFrom(Arrays.copyOf(content, 16));
      return Futures.sleep(process.scheduler(), stall)
          .thenCompose(_ -> sink.commit(md5, Checksum.getDefaultInstance()));
    }
    int length = Math.min(WRITE_SIZE, content.length - offset);
    return sink.write(Unpooled.wrappedBuffer(content, offset, length))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                sink.abort();
              }
            })
        .thenCompose(_ -> sendBody(sink, content, offset + length, stall));
  }

  static BucketChangeCaller createCaller(SimulatedNode.NodeProcess process) {
    return new BucketChangeCaller(
        TestMaps.ADMIN_KEY.getId(), new RequestDeadline(process.scheduler()));
  }

  BucketAccess createAccess() {
    return new BucketAccess(
        bucket,
        TestMaps.ADMIN_KEY,
        new RequestDeadline(process.scheduler(), connection::checkConnected));
  }
}

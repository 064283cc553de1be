package io.homeward.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Throwables;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.common.Futures;
import io.homeward.objectapi.ByteSelection;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.object.CompletedPart;
import io.homeward.protocol.object.PartInfo;
import io.homeward.protocol.object.UploadCompletion;
import io.homeward.protocol.object.UploadInfo;
import io.homeward.protocol.object.WriteCondition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Starts random requests at random gateways, on a few busy keys and many quiet ones. */
final class Workload {

  private static final WriteCondition NO_CONDITION = WriteCondition.getDefaultInstance();

  private record Request(SimulatedNode.NodeProcess process, CompletableFuture<?> answer) {}

  private final SimulatedCluster cluster;
  private final Random random;
  private final Bucket bucket;

  /** A bucket with the same home that is created, written to and deleted all the time. */
  private final String scratchBucketName;

  private final List<Request> requests = new ArrayList<>();
  private int successCount;

  Workload(SimulatedCluster cluster, Bucket bucket) {
    this.bucket = bucket;
    scratchBucketName = bucket.getName().replace(TestMaps.BUCKET_NAME, "scratch");
    this.cluster = cluster;
    random = cluster.random;
  }

  void startRandomRequest() {
    String key = chooseKey();
    int size = chooseSize();
    int choice = random.nextInt(100);
    if (choice < 35) {
      var condition = WriteCondition.newBuilder().setIfAbsent(choice < 4).build();
      Duration stall = Duration.ofMillis(choice > 30 ? random.nextInt(12_000) : 0);
      send(client -> client.putObject(key, size, condition, stall));
    } else if (choice < 38) {
      send(client -> client.abortPut(key, size));
    } else if (choice < 48) {
      send(client -> client.deleteObject(key));
    } else if (choice < 52) {
      send(client -> client.copyObject(chooseKey(), key));
    } else if (choice < 58) {
      uploadInParts(TestMaps.BUCKET_NAME, key, size);
    } else if (choice < 80) {
      long first = random.nextBoolean() ? 0 : random.nextInt(size + 1);
      send(client -> client.readObject(key, new ByteSelection.Range(first, Long.MAX_VALUE)));
    } else if (choice < 84) {
      send(CheckedClient::listObjects);
    } else {
      useScratchBucket();
    }
  }

  /** Sends a request through any running gateway. It never ends if that gateway crashes. */
  <T> CompletableFuture<T> send(
      String bucketName, Function<CheckedClient, CompletableFuture<T>> request) {
    return sendToProcess(
        process -> CheckedClient.connect(cluster, process, bucketName).thenCompose(request));
  }

  /** Returns whether every request to a gateway that still runs has been answered. */
  boolean isIdle() {
    List<SimulatedNode.NodeProcess> running = cluster.listProcesses();
    requests.removeIf(request -> request.answer().isDone() || !running.contains(request.process()));
    return requests.isEmpty();
  }

  Bucket getBucket() {
    return bucket;
  }

  int getSuccessCount() {
    return successCount;
  }

  private <T> CompletableFuture<T> send(Function<CheckedClient, CompletableFuture<T>> request) {
    return send(bucket.getName(), request);
  }

  private <T> CompletableFuture<T> sendToProcess(
      Function<SimulatedNode.NodeProcess, CompletableFuture<T>> request) {
    List<SimulatedNode.NodeProcess> processes = cluster.listProcesses();
    if (processes.isEmpty()) {
      return new CompletableFuture<>();
    }
    SimulatedNode.NodeProcess process = cluster.choose(processes);
    CompletableFuture<T> answer =
        Futures.sleep(process.scheduler(), Duration.ZERO).thenCompose(_ -> request.apply(process));
    requests.add(new Request(process, answer));
    return answer.whenComplete(
        (_, failure) -> {
          if (failure == null) {
            successCount++;
          } else if (!(Futures.unwrap(failure) instanceof ObjectStoreException)) {
            cluster.violations.check(
                false, "A request failed with %s", Throwables.getStackTraceAsString(failure));
          }
        });
  }

  /** Each step goes to another gateway. Part 2 is omitted, and part 1 replaced. */
  void uploadInParts(String bucketName, String key, int size) {
    ClientWrite write = cluster.histories.startWrite(size);
    var upload = UploadInfo.newBuilder().setKey(key).setMetadata(write.createMetadata()).build();
    send(bucketName, client -> client.getStore().createUpload(client.createAccess(), upload))
        .thenApply(UploadInfo::getUploadId)
        .thenAccept(
            uploadId -> {
              send(bucketName, client -> client.putPart(key, uploadId, 2, new byte[1000]));
              send(bucketName, client -> client.putPart(key, uploadId, 1, new byte[2000]))
                  .thenCompose(
                      _ ->
                          send(
                              bucketName,
                              client -> client.putPart(key, uploadId, 1, write.createContent())))
                  .thenAccept(part -> finishUpload(bucketName, write, key, uploadId, part));
            });
  }

  private void finishUpload(
      String bucketName, ClientWrite write, String key, String uploadId, PartInfo part) {
    var completion =
        UploadCompletion.newBuilder()
            .setUploadId(uploadId)
            .addParts(CompletedPart.newBuilder().setPartNumber(1).setMd5(part.getMd5()))
            .build();
    Function<CheckedClient, CompletableFuture<Void>> complete =
        client ->
            client.checkAnswer(
                write, client.getStore().completeUpload(client.createAccess(), key, completion));
    if (random.nextInt(5) == 0) {
      send(
          bucketName,
          client -> client.getStore().abortUpload(client.createAccess(), key, uploadId));
      return;
    }
    Futures.sleep(cluster.timeline, Duration.ofMillis(random.nextInt(15_000)))
        .thenCompose(_ -> send(bucketName, complete))
        .handle(
            (_, _) -> random.nextBoolean() ? send(bucketName, complete) : completedFuture(null));
  }

  private void useScratchBucket() {
    switch (random.nextInt(5)) {
      case 0 ->
          sendToProcess(
              process ->
                  process
                      .gateway()
                      .createBucket(
                          scratchBucketName,
                          bucket.getHomeRegion(),
                          List.of(),
                          CheckedClient.createCaller(process)));
      case 1 -> send(scratchBucketName, client -> client.deleteObject("key"));
      case 2 -> putIntoScratchBucket();
      default -> {
        send(
            scratchBucketName,
            client ->
                client
                    .getStore()
                    .deleteBucket(client.bucket(), CheckedClient.createCaller(client.process())));
        cluster.timeline.schedule(
            Duration.ofMillis(random.nextInt(1500)), this::putIntoScratchBucket);
      }
    }
  }

  /** The object is deleted soon, so that the bucket is mostly empty. */
  private void putIntoScratchBucket() {
    send(
        scratchBucketName,
        client ->
            client
                .putObject("key", 100, NO_CONDITION, Duration.ZERO)
                .thenCompose(_ -> client.deleteObject("key")));
  }

  private String chooseKey() {
    return random.nextBoolean() ? "busy/" + random.nextInt(3) : "quiet/" + random.nextInt(40);
  }

  private int chooseSize() {
    int choice = random.nextInt(50);
    return random.nextInt(
        choice == 0 ? 3_000_000 : choice < 10 ? 200_000 : choice < 47 ? 20_000 : 2);
  }
}

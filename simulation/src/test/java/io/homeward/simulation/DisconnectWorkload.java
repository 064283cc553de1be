package io.homeward.simulation;

import io.homeward.common.Futures;
import io.homeward.protocol.object.CompletedPart;
import io.homeward.protocol.object.UploadCompletion;
import io.homeward.protocol.object.UploadInfo;
import io.homeward.protocol.object.WriteCondition;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Clients that time out, close their connection, and write the same key through any gateway. */
final class DisconnectWorkload {
  private static final int SIZE = 1000;

  private final SimulatedCluster cluster;
  private final Workload workload;
  int disconnectCount;

  DisconnectWorkload(SimulatedCluster cluster, Workload workload) {
    this.cluster = cluster;
    this.workload = workload;
  }

  void startRandomRequest() {
    // The other clients of a busy key make a write wait at the leader when its client leaves.
    String key =
        cluster.random.nextInt(4) == 0 ? "busy/0" : "abandoned/" + cluster.random.nextInt(60);
    switch (cluster.random.nextInt(10)) {
      case 0, 1 -> abandonWrite(key, client -> putObject(client, key));
      case 2 -> abandonWrite(key, client -> client.deleteObject(key));
      case 3 -> abandonWrite(key, client -> client.copyObject("busy/1", key));
      case 4 -> abandonCompletion(key);
      default -> {}
    }
  }

  private void abandonCompletion(String key) {
    ClientWrite write = cluster.histories.startWrite(SIZE);
    var upload = UploadInfo.newBuilder().setKey(key).setMetadata(write.createMetadata()).build();
    send(client -> client.getStore().createUpload(client.createAccess(), upload))
        .thenApply(UploadInfo::getUploadId)
        .thenCompose(
            uploadId ->
                send(client -> client.putPart(key, uploadId, 1, write.createContent()))
                    .thenApply(
                        part ->
                            UploadCompletion.newBuilder()
                                .setUploadId(uploadId)
                                .addParts(
                                    CompletedPart.newBuilder()
                                        .setPartNumber(1)
                                        .setMd5(part.getMd5()))
                                .build()))
        .thenAccept(
            completion ->
                abandonWrite(
                    key,
                    client ->
                        client.checkAnswer(
                            write,
                            client
                                .getStore()
                                .completeUpload(client.createAccess(), key, completion))));
  }

  private void abandonWrite(String key, Function<CheckedClient, CompletableFuture<Void>> write) {
    var connection = new ClientConnection(cluster.removedFence);
    CompletableFuture<Void> answer = send(client -> write.apply(client.withConnection(connection)));
    int timeoutMillis = cluster.random.nextInt(cluster.random.nextBoolean() ? 200 : 3000);
    Futures.sleep(cluster.timeline, Duration.ofMillis(timeoutMillis))
        .thenRun(
            () -> {
              if (!answer.isDone()) {
                disconnectCount++;
                connection.closedNanos = cluster.timeline.getNanoTime();
                cluster.timeline.schedule(Duration.ofMillis(1), () -> writeAgain(key));
              }
            });
  }

  private void writeAgain(String key) {
    boolean deletesKey = cluster.random.nextInt(4) == 0;
    send(client -> deletesKey ? client.deleteObject(key) : putObject(client, key));
  }

  private static CompletableFuture<Void> putObject(CheckedClient client, String key) {
    return client.putObject(key, SIZE, WriteCondition.getDefaultInstance(), Duration.ZERO);
  }

  private <T> CompletableFuture<T> send(Function<CheckedClient, CompletableFuture<T>> request) {
    return workload.send(workload.getBucket().getName(), request);
  }
}

package io.homeward.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.objectapi.ByteSelection;
import io.homeward.operations.api.Erasure;
import io.homeward.operations.erase.ErasureRun;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.object.WriteCondition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Writes, reads and deletes objects with unique names and bytes, and runs {@code homeward erase}. A
 * complete receipt promises that no row has a name (E3), and no disk the bytes (E4), of an object
 * that was deleted before its start.
 */
final class ErasureWorkload {
  private static final int SAMPLE_BYTES = 24;

  private record DeletedObject(String key, ClientWrite write) {}

  private final SimulatedCluster cluster;
  private final Workload workload;
  private final List<DeletedObject> deletedObjects = new ArrayList<>();
  private int keyCount;
  private int requestCount;
  int checkedObjectCount;

  ErasureWorkload(SimulatedCluster cluster, Workload workload) {
    this.cluster = cluster;
    this.workload = workload;
  }

  void startRandomRequest() {
    if (++requestCount % 20 == 0) {
      var _ = writeAndDeleteObject();
    }
    if (requestCount % 200 == 0) {
      var _ = runErasure();
    }
  }

  /** The read fills a cache, and a large object leaves a file for reuse. */
  CompletableFuture<Void> writeAndDeleteObject() {
    String key = "erased/%d.".formatted(keyCount++);
    int size = cluster.random.nextInt(10) == 0 ? 1_500_000 : 1000;
    var objectKey = new KeyHistories.ObjectKey(TestMaps.BUCKET_ID, key);
    return workload
        .send(
            TestMaps.BUCKET_NAME,
            client ->
                client.putObject(key, size, WriteCondition.getDefaultInstance(), Duration.ZERO))
        .thenCompose(
            _ ->
                workload.send(
                    TestMaps.BUCKET_NAME,
                    client -> client.readObject(key, new ByteSelection.All())))
        .thenCompose(
            _ -> {
              String tag =
                  cluster.invariants.lookUp(objectKey).getInfo().getMetadata().getContentType();
              var object = new DeletedObject(key, cluster.histories.getWrite(tag));
              return workload
                  .send(TestMaps.BUCKET_NAME, client -> client.deleteObject(key))
                  .thenRun(() -> deletedObjects.add(object));
            });
  }

  /** Runs on any index node. It never ends if that node crashes. */
  CompletableFuture<Erasure> runErasure() {
    List<SimulatedNode> indexNodes =
        cluster.nodes.stream()
            .filter(node -> node.self.getRolesList().contains(Role.ROLE_INDEX))
            .toList();
    SimulatedNode.NodeProcess process = cluster.choose(indexNodes).findProcess();
    if (process == null) {
      return new CompletableFuture<>();
    }
    List<DeletedObject> covered = List.copyOf(deletedObjects);
    return new ErasureRun(process.rpc(), process.router(), "erasure")
        .eraseAll()
        .whenComplete(
            (receipt, _) -> {
              if (receipt.isComplete()) {
                covered.stream().filter(deletedObjects::remove).forEach(this::checkErased);
              }
            });
  }

  private void checkErased(DeletedObject object) {
    checkedObjectCount++;
    cluster.violations.check(
        !cluster.invariants.hasRowContaining(object.key().getBytes(UTF_8)),
        "E3: a row has key=%s after its erasure",
        object.key());
    byte[] content = object.write().createContent();
    for (int offset : new int[] {0, content.length - SAMPLE_BYTES}) {
      byte[] sample = Arrays.copyOfRange(content, offset, offset + SAMPLE_BYTES);
      for (SimulatedNode node : cluster.nodes) {
        // An old disk may have been put in after the node's answer.
        if (!cluster.damagedNodeIds.contains(node.self.getId())) {
          List<String> fileNames = node.getDisk().listFilesContaining(sample);
          cluster.violations.check(
              fileNames.isEmpty(),
              "E4: %s of node=%s hold offset=%d of key=%s after its erasure",
              fileNames,
              node.self.getName(),
              offset,
              object.key());
        }
      }
    }
  }
}

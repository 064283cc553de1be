package io.homeward.shard.leader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.homeward.cluster.testing.InMemoryClusterHealth;
import io.homeward.cluster.testing.InMemoryClusterView;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.common.Futures;
import io.homeward.consensus.testing.InMemoryConsensus;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.extents.ExtentSpec;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.LookupRequest;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.index.PutObject;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.storage.Fragment;
import io.homeward.protocol.storage.InspectReplicasResponse;
import io.homeward.shard.api.BucketRef;
import io.homeward.shard.api.EventPublisher;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.api.IndexException;
import io.homeward.shard.api.KeyHash;
import io.homeward.shard.api.SessionIds;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.shard.client.IndexClient;
import io.homeward.shard.client.PendingWrite;
import io.homeward.shard.client.ShardedIndexClient;
import io.homeward.shard.client.routing.IndexRouter;
import io.homeward.shard.leader.catalog.LeaderEnvironment;
import io.homeward.shard.leader.read.ReadLoops;
import io.homeward.shard.state.catalog.CatalogReader;
import io.homeward.storage.StorageMethods;
import io.homeward.testkit.SimulatedNetwork;
import io.homeward.testkit.SimulatedScheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Five index nodes in sin, and gateways in usw, 180 ms away, in virtual time. */
final class SimulatedIndex {
  static final int SHARD_COUNT = 4;
  static final Duration ROUND_TRIP = Duration.ofMillis(180);
  static final Duration MULTIPART_EXPIRY = Duration.ofMinutes(5);
  static final long CHANGE_LOG_LIMIT = 1 << 20;
  static final BucketRef BUCKET = new BucketRef(TestMaps.BUCKET_ID, "sin", 1);
  static final List<Integer> HOME_NODE_IDS = List.of(1, 2, 3, 4, 5);
  static final List<Integer> STORAGE_NODE_IDS = List.of(8, 9, 10);

  final SimulatedScheduler scheduler = new SimulatedScheduler();
  final Random random = new Random(1);
  final SimulatedNetwork network = new SimulatedNetwork(scheduler, random);
  final InMemoryConsensus consensus;
  final InMemoryClusterHealth health = new InMemoryClusterHealth();
  final InMemoryClusterView view;
  final Map<Integer, SimulatedScheduler> processes = new HashMap<>();
  EventPublisher eventPublisher = (_, _) -> new CompletableFuture<>();
  private long registrationCount;
  private int keyCount;

  SimulatedIndex() {
    this(_ -> {});
  }

  /** {@code adjustMap} changes the first map, before any node starts. */
  SimulatedIndex(Consumer<ClusterMap.Builder> adjustMap) {
    this(adjustMap, InMemoryConsensus::new);
  }

  SimulatedIndex(
      Consumer<ClusterMap.Builder> adjustMap,
      Function<SimulatedScheduler, InMemoryConsensus> createConsensus) {
    consensus = createConsensus.apply(scheduler);
    ClusterMap.Builder map = TestMaps.createMap(5, SHARD_COUNT, "sin", "usw").toBuilder();
    adjustMap.accept(map);
    view = new InMemoryClusterView(map.build());
    network.setDelay(
        (source, target) ->
            (source <= 5) == (target <= 5) ? Duration.ofNanos(200_000) : ROUND_TRIP.dividedBy(2));
    HOME_NODE_IDS.forEach(this::startIndexNode);
    STORAGE_NODE_IDS.forEach(this::startStorageNode);
    scheduler.runFor(Duration.ofSeconds(1));
    for (int shardId = 1; shardId <= SHARD_COUNT; shardId++) {
      consensus.electLeader(shardId, shardId);
    }
  }

  void startIndexNode(int nodeId) {
    SimulatedScheduler process = scheduler.createProcess(Duration.ofMinutes(nodeId));
    processes.put(nodeId, process);
    var endpoint = network.addNode(nodeId, process);
    var router = new IndexRouter(endpoint, view, health);
    var environment =
        new LeaderEnvironment(
            endpoint,
            router,
            view,
            health,
            random,
            ExtentSettings.DEFAULTS,
            new SimpleMeterRegistry());
    var readLoops =
        ReadLoops.createShared(
            router,
            (fragments, _) ->
                CompletableFuture.completedFuture(
                    Unpooled.wrappedBuffer(new byte[(int) fragments.getFirst().getLength()])));
    new IndexNode(
            nodeId,
            consensus.createHost(nodeId),
            (_, _, _) -> () -> {},
            List.of(
                new ShardLoop(
                    router,
                    environment,
                    (target, events) -> eventPublisher.publishEvents(target, events))),
            readLoops,
            new IndexSettings(MULTIPART_EXPIRY, CHANGE_LOG_LIMIT))
        .start(endpoint);
  }

  /** Stands in for a storage node that has every replica. */
  private void startStorageNode(int nodeId) {
    network
        .addNode(nodeId, scheduler)
        .register(
            StorageMethods.INSPECT,
            scheduler,
            (_, request) -> {
              var response = InspectReplicasResponse.newBuilder();
              request
                  .getKeysList()
                  .forEach(
                      key -> response.addReplicasBuilder().setKey(key).setLength(Long.MAX_VALUE));
              return CompletableFuture.completedFuture(response.build());
            });
  }

  void killIndexNode(int nodeId) {
    processes.get(nodeId).stop();
    network.removeNode(nodeId);
    consensus.stopNode(nodeId);
  }

  int getShardId(String key) {
    return KeyHash.getShardId(view.getSnapshot(), BUCKET, key);
  }

  /** Returns a key that no earlier call has returned. */
  String createKeyOfShard(int shardId) {
    String key;
    do {
      key = "unique/" + keyCount++;
    } while (getShardId(key) != shardId);
    return key;
  }

  void assertStatus(CompletableFuture<?> future, IndexStatus expected) {
    Throwable failure = catchThrowable(() -> scheduler.await(future));
    assertThat(failure).as("failure with status %s", expected).isNotNull();
    assertThat(Futures.unwrap(failure))
        .isInstanceOfSatisfying(
            IndexException.class, e -> assertThat(e.getStatus()).isEqualTo(expected));
  }

  static ByteString hash(String text) {
    return ByteString.copyFrom(Hashing.sha256().hashString(text, UTF_8).asBytes(), 0, 16);
  }

  /** A gateway's client with a session and one open extent. */
  final class Client {
    final int nodeId;
    final IndexRouter router;
    final IndexClient index;
    final ExtentCatalogClient catalog;
    final long sessionId;
    final long extentId;
    private long nextOffset;

    Client(int nodeId) {
      this(nodeId, "usw", STORAGE_NODE_IDS);
    }

    Client(int nodeId, String extentRegion, List<Integer> storageNodeIds) {
      this.nodeId = nodeId;
      SimulatedScheduler process = scheduler.createProcess(Duration.ofMinutes(-nodeId));
      router = new IndexRouter(network.addNode(nodeId, process), view, health);
      index = new ShardedIndexClient(router, new SimpleMeterRegistry());
      catalog = new ExtentCatalogClient(router, view, random);
      sessionId = scheduler.await(catalog.openSession("sin", SessionIds.createSlot(nodeId, 0)));
      var spec = ExtentSpec.newBuilder().setRegion(extentRegion).addAllNodeIds(storageNodeIds);
      extentId =
          scheduler
              .await(
                  catalog.registerExtents(
                      "sin", sessionId, ++registrationCount, List.of(spec.build())))
              .getFirst()
              .getExtentId();
      process.scheduleRepeatedly(
          ExtentCatalogClient.RENEWAL_INTERVAL, () -> catalog.renewSession("sin", sessionId));
      scheduler.runFor(Duration.ofSeconds(3));
    }

    Fragment allocateFragment(long length) {
      nextOffset += length;
      return Fragment.newBuilder()
          .setExtentId(extentId)
          .setOffset(nextOffset - length)
          .setLength(length)
          .build();
    }

    /** The object's size is the length of {@code content}, and its MD5 depends on it. */
    PutObject.Builder createPut(String key, String content) {
      return PutObject.newBuilder()
          .setKey(key)
          .setInfo(ObjectInfo.newBuilder().setSize(content.length()).setMd5(hash(content)))
          .addFragments(allocateFragment(content.length()));
    }

    PendingWrite<ObjectInfo> startPut(PutObject.Builder put) {
      return index.putObject(sessionId, BUCKET, put.build());
    }

    ObjectInfo put(String key, String content) {
      return scheduler.await(startPut(createPut(key, content)).answer());
    }

    CompletableFuture<LookupResult> startLookup(String key) {
      return index
          .lookUpObject(BUCKET, LookupRequest.newBuilder().setKey(key).build())
          .thenApply(response -> response.message());
    }

    LookupResult lookUp(LookupRequest.Builder request) {
      return scheduler.await(index.lookUpObject(BUCKET, request.build())).message();
    }

    ByteString getMd5(String key) {
      return scheduler.await(startLookup(key)).getInfo().getMd5();
    }

    long countOwnedBytes() {
      long byteCount = 0;
      for (int shardId = 1; shardId <= SHARD_COUNT; shardId++) {
        for (var range : scheduler.await(router.listOwnedRanges(shardId, extentId))) {
          byteCount += range.getLength();
        }
      }
      return byteCount;
    }

    /** Lets the releases arrive, and returns how many bytes of the extent they cover. */
    long awaitReleasedBytes() {
      scheduler.runFor(Duration.ofSeconds(5));
      return new CatalogReader(consensus.getLatestState(ExtentIds.getShardId(extentId)))
          .findExtent(extentId)
          .orElseThrow()
          .getReleasedBytes();
    }
  }
}

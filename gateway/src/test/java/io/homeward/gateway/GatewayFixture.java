package io.homeward.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.homeward.cluster.testing.InMemoryClusterHealth;
import io.homeward.cluster.testing.InMemoryClusterView;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.DiskUsage;
import io.homeward.cluster.view.NodeHealth;
import io.homeward.cluster.view.NodeHealth.Liveness;
import io.homeward.common.Futures;
import io.homeward.gateway.admission.SharedWriteLoad;
import io.homeward.gateway.common.AsyncLoops;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.gateway.common.GatewaySettings;
import io.homeward.gateway.common.MemoryBudgets;
import io.homeward.gateway.common.SharedLinkState;
import io.homeward.gateway.encryption.ContentKeys;
import io.homeward.gateway.encryption.MasterKeys;
import io.homeward.gateway.read.FragmentCursor;
import io.homeward.gateway.relay.Relay;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.ByteSelection;
import io.homeward.objectapi.Digests;
import io.homeward.objectapi.ObjectReader;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.objectapi.ReadIntent;
import io.homeward.objectapi.RequestDeadline;
import io.homeward.objectapi.UploadSink;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.object.Checksum;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.ObjectMetadata;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Replica;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.storage.ClusterStorageTopology;
import io.homeward.storage.StorageSettings;
import io.homeward.storage.node.StorageNode;
import io.homeward.storage.testing.InMemoryDisk;
import io.homeward.testkit.SimulatedNetwork;
import io.homeward.testkit.SimulatedScheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * One gateway in {@code usw}, with real storage nodes and a fake index, in virtual time. Nodes 1 to
 * 8 are in the home region {@code sin}, and nodes 9 to 16 in {@code usw}.
 */
final class GatewayFixture {
  static final int GATEWAY_NODE_ID = 9;
  static final int LAST_NODE_ID = 16;
  private static final int WRITE_SIZE = 60_000;

  final SimulatedScheduler scheduler = new SimulatedScheduler();
  final Random random;
  final SimulatedNetwork network;
  final InMemoryClusterView view = new InMemoryClusterView(TestMaps.createMap(8, 1, "sin", "usw"));
  final InMemoryClusterHealth health = new InMemoryClusterHealth();
  final FakeCatalog catalog = new FakeCatalog(scheduler);
  final FakeIndex index = new FakeIndex(scheduler, catalog);
  final Map<Integer, SimulatedScheduler> processes = new HashMap<>();
  final Map<Integer, InMemoryDisk> disks = new HashMap<>();
  final SimpleMeterRegistry meters = new SimpleMeterRegistry();
  final SharedLinkState linkState = new SharedLinkState();
  final Gateway gateway;

  /** Shares the node's budgets. It has no session, so it only reads and refuses. */
  final Gateway secondLoopGateway;

  GatewayFixture(GatewaySettings settings, long seed) {
    this(settings, MemoryBudgets.create(settings), seed);
  }

  GatewayFixture(GatewaySettings settings, MemoryBudgets memory, long seed) {
    this(
        settings,
        memory,
        seed,
        view -> new ContentKeys(view, /* encryptsByDefault= */ true, MasterKeys.NONE));
  }

  GatewayFixture(
      GatewaySettings settings,
      MemoryBudgets memory,
      long seed,
      Function<ClusterView, ContentKeys> createKeys) {
    random = new Random(seed);
    network = new SimulatedNetwork(scheduler, random);
    network.setDelay((from, to) -> Duration.ofMillis(isHome(from) == isHome(to) ? 1 : 90));
    var catalogClient = new ExtentCatalogClient(catalog, view, random);
    List<Gateway> gateways = new ArrayList<>();
    for (Node node : view.getSnapshot().getNodes()) {
      SimulatedScheduler process = scheduler.createProcess(Duration.ZERO);
      var endpoint = network.addNode(node.getId(), process);
      var disk = new InMemoryDisk(process, random);
      processes.put(node.getId(), process);
      disks.put(node.getId(), disk);
      StorageNode storage =
          scheduler.await(
              StorageNode.start(
                  disk,
                  endpoint,
                  endpoint,
                  new ClusterStorageTopology(node.getId(), view, health),
                  StorageSettings.DEFAULTS.withCapacityBytes(1L << 30),
                  meters));
      Relay.register(endpoint, endpoint, storage.getReader(), catalogClient);
      if (node.getId() == GATEWAY_NODE_ID) {
        var sharedWriteLoad = new SharedWriteLoad();
        for (int loopIndex = 0; loopIndex < 2; loopIndex++) {
          var context =
              new GatewayContext(
                  node.getId(),
                  "usw",
                  loopIndex,
                  1,
                  endpoint,
                  view,
                  health,
                  random,
                  meters,
                  linkState,
                  memory,
                  createKeys.apply(view));
          gateways.add(
              new Gateway(
                  sharedWriteLoad,
                  settings,
                  context,
                  null,
                  index,
                  catalogClient,
                  storage.getReader()));
        }
      }
    }
    gateway = gateways.getFirst();
    secondLoopGateway = gateways.getLast();
    gateway.start();
    scheduler.runUntil(() -> gateway.isReadyForUploads(Readiness.ANY_HOME), Duration.ofSeconds(5));
    // Coded extents are registered one round trip after the first replicated ones.
    scheduler.runFor(FakeCatalog.ROUND_TRIP_TIME);
  }

  static boolean isHome(int nodeId) {
    return nodeId < GATEWAY_NODE_ID;
  }

  BucketAccess getAccess() {
    return getAccess(() -> true);
  }

  BucketAccess getAccess(BooleanSupplier isClientConnected) {
    return new BucketAccess(
        view.getSnapshot().getBuckets().getFirst(),
        TestMaps.ADMIN_KEY,
        new RequestDeadline(processes.get(GATEWAY_NODE_ID), isClientConnected));
  }

  /** Adds a second access key to the map, and returns its access. */
  BucketAccess createOtherAccess(BooleanSupplier isClientConnected) {
    AccessKey key = TestMaps.ADMIN_KEY.toBuilder().setId("other").build();
    if (view.getSnapshot().findAccessKey(key.getId()).isEmpty()) {
      view.update(map -> map.addAccessKeys(key));
    }
    BucketAccess access = getAccess(isClientConnected);
    return new BucketAccess(access.bucket(), key, access.deadline());
  }

  byte[] createContent(int length) {
    byte[] content = new byte[length];
    random.nextBytes(content);
    return content;
  }

  CompletableFuture<UploadSink<ObjectInfo>> beginUpload(String key, long size) {
    return beginUpload(getAccess(), key, size);
  }

  CompletableFuture<UploadSink<ObjectInfo>> beginUpload(
      BucketAccess access, String key, long size) {
    return gateway.beginObject(
        access,
        key,
        size,
        ObjectMetadata.getDefaultInstance(),
        WriteCondition.getDefaultInstance());
  }

  static CompletableFuture<Void> writeContent(UploadSink<?> sink, byte[] content) {
    ByteBuf remaining = Unpooled.wrappedBuffer(content);
    return AsyncLoops.repeatWhile(
        remaining::isReadable,
        () ->
            sink.write(
                remaining.readRetainedSlice(Math.min(WRITE_SIZE, remaining.readableBytes()))));
  }

  static ByteString computeMd5(byte[] content) {
    return ByteString.copyFrom(Digests.MD5.create().digest(content));
  }

  static CompletableFuture<ObjectInfo> commitContent(UploadSink<ObjectInfo> sink, byte[] content) {
    return sink.commit(computeMd5(content), Checksum.getDefaultInstance());
  }

  CompletableFuture<ObjectInfo> startPut(String key, byte[] content) {
    return startPut(getAccess(), key, content);
  }

  CompletableFuture<ObjectInfo> startPut(BucketAccess access, String key, byte[] content) {
    return beginUpload(access, key, content.length)
        .thenCompose(
            sink -> writeContent(sink, content).thenCompose(_ -> commitContent(sink, content)));
  }

  /** Returns how long the upload took. */
  Duration putObject(String key, byte[] content) {
    long startNanos = scheduler.getNanoTime();
    scheduler.await(startPut(key, content));
    return Duration.ofNanos(scheduler.getNanoTime() - startNanos);
  }

  /** Stores an object whose fragments have one byte each, and returns its content. */
  byte[] putFragmentedObject(String key, int fragmentCount) {
    byte[] content = createContent(fragmentCount);
    putObject(key, content);
    var object = index.objects.get(key).toBuilder();
    var cursor = new FragmentCursor(object.getFragmentsList());
    object.clearFragments();
    for (int i = 0; i < fragmentCount; i++) {
      object.addAllFragments(cursor.takeBytes(1));
    }
    index.objects.put(key, object.build());
    return content;
  }

  /** Reads until at least {@code byteCount} bytes have arrived. */
  byte[] readBytes(ObjectReader reader, int byteCount) {
    var received = new ByteArrayOutputStream();
    while (received.size() < byteCount) {
      ByteBuf bytes = scheduler.await(reader.read());
      received.writeBytes(ByteBufUtil.getBytes(bytes));
      bytes.release();
    }
    return received.toByteArray();
  }

  ObjectReader openObject(String key, ByteSelection selection) {
    return scheduler.await(gateway.openObject(getAccess(), key, selection, ReadIntent.PREFETCH));
  }

  byte[] getObject(String key, ByteSelection selection) {
    var content = new ByteArrayOutputStream();
    try (ObjectReader reader = openObject(key, selection)) {
      while (content.size() < reader.getSpan().orElseThrow().length()) {
        ByteBuf bytes = scheduler.await(reader.read());
        content.writeBytes(ByteBufUtil.getBytes(bytes));
        bytes.release();
      }
    }
    return content.toByteArray();
  }

  byte[] getObject(String key) {
    return getObject(key, new ByteSelection.All());
  }

  ObjectStoreException.Reason awaitFailure(CompletableFuture<?> operation) {
    Throwable failure = catchThrowable(() -> scheduler.await(operation));
    assertThat(failure).as("the operation's failure").isNotNull();
    return ((ObjectStoreException) Futures.unwrap(failure)).getReason();
  }

  static long countSuccesses(List<CompletableFuture<?>> requests) {
    return requests.stream().filter(request -> request.state() == Future.State.SUCCESS).count();
  }

  static boolean isSlowDown(CompletableFuture<?> request) {
    return request.isCompletedExceptionally()
        && Futures.unwrap(request.exceptionNow()) instanceof ObjectStoreException failure
        && failure.getReason() == ObjectStoreException.Reason.SLOW_DOWN;
  }

  ExtentLocation locateFirstExtent(String key) {
    return catalog.rows.get(index.objects.get(key).getFragments(0).getExtentId()).location;
  }

  List<Integer> listNodeIds(String key) {
    return locateFirstExtent(key).getPlacement().getReplicasList().stream()
        .map(Replica::getNodeId)
        .toList();
  }

  /** Returns a node other than the gateway's that holds the first bytes of {@code key}. */
  int findOtherNodeId(String key) {
    return listNodeIds(key).stream().filter(id -> id != GATEWAY_NODE_ID).findFirst().orElseThrow();
  }

  /** Reports every nearby disk as this full, and waits until the gateway relies on the reports. */
  void setFillRatio(double fillRatio) {
    long capacityBytes = 1L << 30;
    var disk = new DiskUsage(capacityBytes, (long) (capacityBytes * (1 - fillRatio)), 0);
    for (int nodeId = GATEWAY_NODE_ID; nodeId <= LAST_NODE_ID; nodeId++) {
      health.setHealth(nodeId, new NodeHealth(Liveness.ALIVE, 1, Duration.ZERO, disk));
    }
    scheduler.runFor(Duration.ofSeconds(2));
  }

  void assertNoByteIsLeaked() {
    scheduler.runFor(Duration.ofSeconds(40));
    catalog.assertEveryByteIsAccountedFor();
  }
}

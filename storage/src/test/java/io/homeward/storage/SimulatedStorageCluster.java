package io.homeward.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.common.Futures;
import io.homeward.protocol.storage.AppendResponse;
import io.homeward.protocol.storage.AppendStatus;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.protocol.storage.Layout;
import io.homeward.protocol.storage.Placement;
import io.homeward.protocol.storage.ReadRequest;
import io.homeward.protocol.storage.ReadResponse;
import io.homeward.protocol.storage.Replica;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.TrafficClass;
import io.homeward.storage.node.StorageNode;
import io.homeward.storage.read.ClusterExtentReader;
import io.homeward.storage.read.SharedReadState;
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
import java.util.stream.IntStream;

/**
 * Storage nodes in virtual time. Nodes 1 to 10 are the home region and 11 to 16 the nearby region,
 * 180 ms away. Each region has one more node that only runs clients.
 */
public final class SimulatedStorageCluster {
  public static final int HOME_CLIENT = 100;
  public static final int NEARBY_CLIENT = 101;
  private static final int LAST_HOME_NODE = 10;
  private static final int LAST_NODE = 16;
  private static final CallOptions APPEND_OPTIONS =
      new CallOptions(TrafficClass.WRITE, Duration.ofSeconds(5));

  public final SimulatedScheduler scheduler = new SimulatedScheduler();
  public final Random random;
  public final SimulatedNetwork network;
  public final StorageClient client;
  private final StorageSettings settings;
  private final Map<Integer, SimulatedScheduler> processes = new HashMap<>();
  private final Map<Integer, InMemoryDisk> disks = new HashMap<>();
  private final Map<Integer, StorageNode> nodes = new HashMap<>();
  private final Map<Integer, ExtentReader> readers = new HashMap<>();
  private final List<Integer> readNodeIds = new ArrayList<>();
  private long crossRegionBytes;
  private long nextId = 1;
  private boolean isPartitioned;
  private boolean isSendingReadResponse;
  private Duration readTransmissionTime = Duration.ZERO;
  private long linkIdleNanos;

  public SimulatedStorageCluster(long seed) {
    this(seed, StorageSettings.DEFAULTS.withCapacityBytes(1L << 30));
  }

  public SimulatedStorageCluster(long seed, StorageSettings settings) {
    this.settings = settings;
    random = new Random(seed);
    network = new SimulatedNetwork(scheduler, random);
    network.setDelay(this::getDelay);
    network.setDropFilter(this::recordMessage);
    IntStream.rangeClosed(1, LAST_NODE).forEach(this::restartWithEmptyDisk);
    RpcClient nearbyRpc = network.addNode(NEARBY_CLIENT, scheduler);
    client = new StorageClient(nearbyRpc);
    readers.put(NEARBY_CLIENT, new ClusterExtentReader(nearbyRpc, createTopology(NEARBY_CLIENT)));
    readers.put(
        HOME_CLIENT,
        new ClusterExtentReader(
            network.addNode(HOME_CLIENT, scheduler), createTopology(HOME_CLIENT)));
  }

  /** The network asks for the delay of the message that it has just shown to the drop filter. */
  private Duration getDelay(int from, int to) {
    if (isHome(from) == isHome(to)) {
      return Duration.ofMillis(1);
    }
    long queueNanos = 0;
    if (isSendingReadResponse) {
      linkIdleNanos =
          Math.max(linkIdleNanos, scheduler.getNanoTime()) + readTransmissionTime.toNanos();
      queueNanos = linkIdleNanos - scheduler.getNanoTime();
    }
    return Duration.ofMillis(90).plusNanos(queueNanos);
  }

  /** Makes the responses to reads cross the link one at a time. */
  public void setReadTransmissionTime(Duration time) {
    readTransmissionTime = time;
  }

  private boolean recordMessage(SimulatedNetwork.Message message) {
    isSendingReadResponse = !message.isRequest() && message.body() instanceof ReadResponse;
    if (message.isRequest() && message.body() instanceof ReadRequest request) {
      readNodeIds.add(message.targetNodeId());
      if (isHome(message.sourceNodeId()) != isHome(message.targetNodeId())) {
        crossRegionBytes += Placements.sumLengths(request.getRangesList());
      }
    }
    return isPartitioned && isHome(message.sourceNodeId()) != isHome(message.targetNodeId());
  }

  private static boolean isHome(int nodeId) {
    return nodeId <= LAST_HOME_NODE || nodeId == HOME_CLIENT;
  }

  private StorageTopology createTopology(int localNodeId) {
    return new StorageTopology() {
      @Override
      public int getLocalNodeId() {
        return localNodeId;
      }

      @Override
      public boolean isInLocalRegion(int nodeId) {
        return isHome(nodeId) == isHome(localNodeId);
      }

      @Override
      public boolean isLive(int nodeId) {
        return true;
      }

      @Override
      public boolean isRegionReachable(String region) {
        return !isPartitioned;
      }

      @Override
      public List<Integer> listCacheNodes() {
        return IntStream.rangeClosed(1, LAST_NODE).filter(this::isInLocalRegion).boxed().toList();
      }

      @Override
      public List<Integer> listRemoteNodes() {
        return IntStream.rangeClosed(1, LAST_NODE)
            .filter(id -> !isInLocalRegion(id))
            .boxed()
            .toList();
      }
    };
  }

  public void partitionRegions() {
    isPartitioned = true;
  }

  public void stopNode(int nodeId) {
    network.removeNode(nodeId);
    if (processes.containsKey(nodeId)) {
      processes.get(nodeId).stop();
    }
  }

  public void pauseNode(int nodeId, Duration duration) {
    processes.get(nodeId).pause(duration);
  }

  /** Makes the node's disk fast, and appends until the node has noticed it. */
  public void startDirectWrites(int nodeId) {
    getDisk(nodeId).setLatency(InMemoryDisk.FAST_LATENCY);
    ExtentLocation extent =
        withReplicas(createNearbyExtent(Placements.REPLICATED), List.of(createReplica(nodeId, 0)));
    for (int offset = 0; offset < 64; offset++) {
      append(extent, offset, new byte[1]);
    }
  }

  public void restartWithEmptyDisk(int nodeId) {
    restartFromSnapshot(nodeId, new InMemoryDisk(scheduler, random));
  }

  public void restartAfterPowerLoss(int nodeId) {
    restartFromSnapshot(nodeId, getDisk(nodeId).losePower(scheduler));
  }

  public void restartFromSnapshot(int nodeId, InMemoryDisk snapshot) {
    stopNode(nodeId);
    SimulatedScheduler process = scheduler.createProcess(Duration.ZERO);
    InMemoryDisk disk = snapshot.takeSnapshot(process);
    SimulatedNetwork.Endpoint endpoint = network.addNode(nodeId, process);
    processes.put(nodeId, process);
    disks.put(nodeId, disk);
    nodes.put(
        nodeId,
        scheduler.await(
            StorageNode.start(
                disk,
                endpoint,
                endpoint,
                createTopology(nodeId),
                settings,
                new SimpleMeterRegistry())));
  }

  public InMemoryDisk getDisk(int nodeId) {
    return disks.get(nodeId);
  }

  public StorageNode getNode(int nodeId) {
    return nodes.get(nodeId);
  }

  /** Replaces the reader of {@code clientNodeId} by one that uses {@code sharedState}. */
  public void replaceReader(int clientNodeId, SharedReadState sharedState) {
    RpcClient rpc = network.addNode(clientNodeId, scheduler);
    readers.put(
        clientNodeId, new ClusterExtentReader(rpc, createTopology(clientNodeId), sharedState));
  }

  public ExtentReader getReader(int clientNodeId) {
    return readers.get(clientNodeId);
  }

  /** Returns the name of the only replica file of {@code nodeId}. */
  public String getReplicaFileName(int nodeId) {
    List<String> names =
        getDisk(nodeId).getFileNames().stream()
            .filter(name -> name.startsWith("replica-"))
            .toList();
    assertThat(names).hasSize(1);
    return names.getFirst();
  }

  /** Returns the bytes that replica reads have requested from the other region. */
  public long getCrossRegionBytes() {
    return crossRegionBytes;
  }

  /** Returns the target of every replica read since the last call. */
  public List<Integer> takeReadNodeIds() {
    List<Integer> taken = List.copyOf(readNodeIds);
    readNodeIds.clear();
    return taken;
  }

  public byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  public Replica createReplica(int nodeId, int codeIndex) {
    return Replica.newBuilder()
        .setNodeId(nodeId)
        .setReplicaId(nextId++)
        .setCodeIndex(codeIndex)
        .build();
  }

  /** Returns replicas on consecutive nodes: three full copies, or one per code index. */
  public List<Replica> createReplicas(Layout layout, int firstNodeId) {
    boolean isCoded = Placements.isCoded(layout);
    return IntStream.range(0, isCoded ? layout.getDataCount() + layout.getParityCount() : 3)
        .mapToObj(i -> createReplica(firstNodeId + i, isCoded ? i : 0))
        .toList();
  }

  /** Returns an unwritten extent on nodes 11 and up. */
  public ExtentLocation createNearbyExtent(Layout layout) {
    return ExtentLocation.newBuilder()
        .setExtentId(nextId++)
        .setRegion("nearby")
        .setPlacement(
            Placement.newBuilder().setLayout(layout).addAllReplicas(createReplicas(layout, 11)))
        .build();
  }

  public CompletableFuture<List<AppendStatus>> startAppend(
      ExtentLocation extent, long offset, byte[] data) {
    return Futures.collectAll(
            client.append(extent, offset, Unpooled.wrappedBuffer(data), APPEND_OPTIONS))
        .thenApply(responses -> responses.stream().map(AppendResponse::getStatus).toList());
  }

  public List<AppendStatus> append(ExtentLocation extent, long offset, byte[] data) {
    return scheduler.await(startAppend(extent, offset, data));
  }

  /** Writes {@code data} as a sealed nearby extent. */
  public ExtentLocation writeExtent(Layout layout, byte[] data) {
    ExtentLocation extent = createNearbyExtent(layout);
    assertThat(append(extent, 0, data)).containsOnly(AppendStatus.APPEND_STATUS_OK);
    client.seal(extent);
    scheduler.runFor(Duration.ofSeconds(1));
    return extent;
  }

  public static Fragment createFragment(ExtentLocation extent, long offset, long length) {
    return Fragment.newBuilder()
        .setExtentId(extent.getExtentId())
        .setOffset(offset)
        .setLength(length)
        .build();
  }

  public static ExtentLocation withReplicas(ExtentLocation extent, List<Replica> replicas) {
    return extent.toBuilder()
        .setPlacement(extent.getPlacement().toBuilder().clearReplicas().addAllReplicas(replicas))
        .build();
  }

  public ExtentStream openStream(
      int clientNodeId, ExtentLocation extent, long offset, long length) {
    return getReader(clientNodeId)
        .openStream(
            List.of(createFragment(extent, offset, length)),
            List.of(extent),
            _ -> CompletableFuture.completedFuture(extent));
  }

  public byte[] read(int clientNodeId, ExtentLocation extent, long offset, long length) {
    return readToEnd(openStream(clientNodeId, extent, offset, length));
  }

  public byte[] readToEnd(ExtentStream stream) {
    try (stream) {
      var output = new ByteArrayOutputStream();
      while (stream.hasNext()) {
        ByteBuf chunk = scheduler.await(stream.readNext());
        output.writeBytes(ByteBufUtil.getBytes(chunk));
        chunk.release();
      }
      return output.toByteArray();
    }
  }
}

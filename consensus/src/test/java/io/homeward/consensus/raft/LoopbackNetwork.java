package io.homeward.consensus.raft;

import com.google.protobuf.MessageLite;
import io.homeward.common.EventLoops;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.common.WallClock;
import io.homeward.consensus.ConsensusSettings;
import io.homeward.consensus.jraft.LogThread;
import io.homeward.protocol.consensus.RaftRequest;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.Peer;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcException;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.tls.CertificateAuthority;
import io.homeward.rpc.tls.NodeTls;
import io.homeward.rpc.transport.RpcNode;
import io.homeward.rpc.transport.RpcNodeOptions;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** Connects hosts in this process through real sockets, and can partition them. */
final class LoopbackNetwork {
  /** A host with two event loops, of which the first carries its messages. */
  record Node(
      int nodeId,
      EventLoops loops,
      EventLoops consensusLoop,
      EventLoops logLoop,
      RpcNode rpc,
      RaftHost host) {}

  private static final CertificateAuthority AUTHORITY = CertificateAuthority.create();

  private final Map<Integer, Peer> peers = new ConcurrentHashMap<>();
  private final Map<Integer, WallClock> wallClocks = new ConcurrentHashMap<>();
  private volatile Set<Integer> isolatedNodeIds = Set.of();
  private final Map<RaftRequest.Kind, Duration> responseDelays = new ConcurrentHashMap<>();

  Node startNode(
      int nodeId, Path directory, ConsensusSettings settings, Consumer<Throwable> onFatalError) {
    var loops = new EventLoops("node" + nodeId, 2, getWallClock(nodeId));
    var meters = new SimpleMeterRegistry();
    var rpc =
        new RpcNode(
            new RpcNodeOptions(
                nodeId,
                "sin",
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                Optional.empty(),
                new NodeTls(
                    AUTHORITY.getCredentials().certificate(),
                    AUTHORITY.issueNodeCertificate(nodeId, List.of("localhost")))),
            id -> Optional.ofNullable(peers.get(id)),
            loops,
            meters);
    var consensusLoop = new EventLoops("consensus" + nodeId, 1);
    rpc.setServingLoop(TrafficClass.CONSENSUS, consensusLoop.getScheduler(0));
    var logLoop = new EventLoops("raft-log" + nodeId, 1);
    rpc.setServingLoop(TrafficClass.LOG_ENTRIES, logLoop.getScheduler(0));
    // Node 5 sends its entries as before feature version 5.
    var logThread = new LogThread(logLoop.getScheduler(0), () -> nodeId != 5);
    InetSocketAddress address = rpc.start();
    peers.put(nodeId, new Peer(nodeId, "sin", address.getHostString(), address.getPort()));
    var client = new PartitionedClient(nodeId, rpc.getClient(consensusLoop.getScheduler(0)));
    var host =
        new RaftHost(
            "cluster",
            nodeId,
            directory,
            List.of(),
            settings,
            client,
            rpc,
            logThread,
            meters,
            onFatalError);
    return new Node(nodeId, loops, consensusLoop, logLoop, rpc, host);
  }

  /** Returns the clock of every process of {@code nodeId}. */
  WallClock getWallClock(int nodeId) {
    return wallClocks.computeIfAbsent(nodeId, _ -> WallClock.createSystemClock(Duration.ZERO));
  }

  /** Closes the network first, so that the node cannot hand over its leadership. */
  void stopNode(Node node) {
    peers.remove(node.nodeId());
    node.rpc().close();
    node.host().close();
    node.loops().close();
    node.consensusLoop().close();
    node.logLoop().close();
  }

  /** Cuts {@code nodeIds} off from all other nodes, in place of any earlier partition. */
  void isolate(Set<Integer> nodeIds) {
    isolatedNodeIds = nodeIds;
  }

  void delayResponses(RaftRequest.Kind kind, Duration delay) {
    responseDelays.put(kind, delay);
  }

  boolean isIsolated(int nodeId) {
    return isolatedNodeIds.contains(nodeId);
  }

  private final class PartitionedClient implements RpcClient {
    private final int nodeId;
    private final RpcClient client;

    PartitionedClient(int nodeId, RpcClient client) {
      this.nodeId = nodeId;
      this.client = client;
    }

    @Override
    public Scheduler getScheduler() {
      return client.getScheduler();
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite>
        CompletableFuture<Envelope<R>> callWithPayload(
            int targetNodeId, RpcMethod<Q, R> method, Envelope<Q> request, CallOptions options) {
      Set<Integer> isolated = isolatedNodeIds;
      if (isolated.contains(nodeId) == isolated.contains(targetNodeId)) {
        Duration delay =
            request.message() instanceof RaftRequest raft
                ? responseDelays.get(raft.getKind())
                : null;
        var response = client.callWithPayload(targetNodeId, method, request, options);
        return delay == null
            ? response
            : response.thenCompose(
                envelope -> Futures.sleep(getScheduler(), delay).thenApply(_ -> envelope));
      }
      return CompletableFuture.supplyAsync(
          () -> {
            throw new RpcException(RpcException.Reason.NOT_SENT, "partitioned");
          },
          getScheduler());
    }

    @Override
    public void keepConnected(int targetNodeId, TrafficClass trafficClass) {
      client.keepConnected(targetNodeId, trafficClass);
    }

    @Override
    public void addCloseListener(IntConsumer listener) {
      client.addCloseListener(listener);
    }
  }
}

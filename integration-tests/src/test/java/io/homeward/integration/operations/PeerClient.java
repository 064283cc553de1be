package io.homeward.integration.operations;

import com.google.protobuf.MessageLite;
import io.homeward.cli.topology.ClusterGenerator;
import io.homeward.cluster.map.FileMapStore;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.common.EventLoops;
import io.homeward.integration.harness.TestCluster;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.index.LookupRequest;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.rpc.Refusal;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.HistoryGuard;
import io.homeward.rpc.RpcException;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.tls.NodeTls;
import io.homeward.rpc.transport.RpcNode;
import io.homeward.rpc.transport.RpcNodeOptions;
import io.homeward.server.config.NodeConfig;
import io.homeward.shard.api.BucketRef;
import io.homeward.shard.api.IndexMethods;
import io.homeward.shard.api.KeyHash;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;

/** Makes internal calls to a test cluster with the current certificate of one of its nodes. */
public final class PeerClient implements AutoCloseable {
  private final TestCluster cluster;
  private final EventLoops eventLoops = new EventLoops("peer", 1);
  private final RpcNode rpc;

  public PeerClient(TestCluster cluster, String nodeName) throws IOException {
    this.cluster = cluster;
    NodeConfig config =
        NodeConfig.read(ClusterGenerator.getConfigFile(cluster.getDirectory(), nodeName));
    ClusterMap map = readStoredMap(cluster, nodeName);
    var options =
        new RpcNodeOptions(
            config.node().id(),
            config.node().region(),
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            Optional.empty(),
            new NodeTls(
                Files.readString(config.cluster().caCertificateFile()), config.tls().read()));
    rpc = new RpcNode(options, new ClusterSnapshot(map), eventLoops, new SimpleMeterRegistry());
    rpc.setHistoryGuard(new HistoryGuard(map::getHistoryId, Set.of()));
  }

  public static ClusterMap readStoredMap(TestCluster cluster, String nodeName) {
    return new FileMapStore(cluster.getDataDirectory(nodeName).resolve(FileMapStore.FILE_NAME))
        .loadMap()
        .orElseThrow();
  }

  /** Returns {@code REFUSAL_NONE} after a response, and throws if the call fails otherwise. */
  <Q extends MessageLite> Refusal getRefusal(String nodeName, RpcMethod<Q, ?> method, Q request) {
    try {
      call(nodeName, method, request);
      return Refusal.REFUSAL_NONE;
    } catch (CompletionException e) {
      if (e.getCause() instanceof RpcException failure
          && failure.getRefusal() != Refusal.REFUSAL_NONE) {
        return failure.getRefusal();
      }
      throw e;
    }
  }

  /**
   * Returns the secrets of an object's current version, as an index node gives them to a gateway.
   */
  public List<byte[]> lookUpSecrets(String bucketName, String key) {
    var snapshot = new ClusterSnapshot(readStoredMap(cluster, "sin-1"));
    Bucket bucket = snapshot.findBucket(bucketName).orElseThrow();
    var reference = new BucketRef(bucket.getId(), bucket.getHomeRegion(), Long.MAX_VALUE);
    var request =
        ShardRequest.newBuilder().setShardId(KeyHash.getShardId(snapshot, reference, key));
    request
        .getQueryBuilder()
        .setBucketId(bucket.getId())
        .setMapVersion(Long.MAX_VALUE)
        .setLookup(
            LookupRequest.newBuilder()
                .setKey(key)
                .setIncludeFragments(true)
                .setIncludesSecrets(true));
    return call("sin-1", IndexMethods.CALL_SHARD, request.build())
        .getQueryResult()
        .getLookup()
        .getSecretRangesList()
        .stream()
        .map(range -> range.getSecret().getValue().toByteArray())
        .toList();
  }

  private <Q extends MessageLite, R extends MessageLite> R call(
      String nodeName, RpcMethod<Q, R> method, Q request) {
    var options = new CallOptions(TrafficClass.CONTROL, TestCluster.TIMEOUT);
    return rpc.getClient(eventLoops.getScheduler(0))
        .call(cluster.getNode(nodeName).id(), method, request, options)
        .join();
  }

  @Override
  public void close() {
    rpc.close();
    eventLoops.close();
  }
}

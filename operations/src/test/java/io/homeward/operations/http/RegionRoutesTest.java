package io.homeward.operations.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.homeward.cluster.ClusterNode;
import io.homeward.cluster.ClusterSettings;
import io.homeward.cluster.map.MapCopy;
import io.homeward.cluster.map.MapVersionCollector;
import io.homeward.cluster.testing.InMemoryClusterView;
import io.homeward.cluster.testing.InMemoryMapStore;
import io.homeward.cluster.testing.TestEnvironments;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.consensus.GroupHost;
import io.homeward.operations.OperationsContext;
import io.homeward.operations.api.AdminJson;
import io.homeward.operations.api.AdminMessages.LostRemoval;
import io.homeward.operations.api.AdminMessages.NewRegion;
import io.homeward.operations.api.AdminMethod;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.online.RegionOperations;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.NodeState;
import io.homeward.protocol.cluster.RegionState;
import io.homeward.protocol.cluster.Shard;
import io.homeward.rpc.RpcClient;
import io.homeward.testkit.SimulatedNetwork;
import io.homeward.testkit.SimulatedScheduler;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.Base64;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The homes fra and syd are destroyed. The map has removed fra, which syd cannot confirm. */
class RegionRoutesTest {
  @Test
  void namesTheHomeThatDelaysARemoval() throws IOException {
    HttpReply reply =
        callMethod(AdminMethods.FENCE_LOST_REGION, new LostRemoval("fra", true, true));

    assertThat(reply.statusCode()).isEqualTo(HttpReply.OK);
    assertThat(new String(reply.body(), UTF_8))
        .contains("Fencing")
        .as("region that the removal awaits")
        .contains("syd");
  }

  @Test
  void refusesToAddARemovedRegion() throws IOException {
    HttpReply reply = callMethod(AdminMethods.ADD_REGION, new NewRegion("fra", 1));

    assertThat(reply.statusCode()).as("body=%s", new String(reply.body(), UTF_8)).isEqualTo(400);
  }

  private static <Q> HttpReply callMethod(AdminMethod<Q, ?> method, Q parameters)
      throws IOException {
    String credentials = TestMaps.ADMIN_KEY.getId() + ":" + TestMaps.ADMIN_KEY.getSecret();
    var headers =
        new DefaultHttpHeaders()
            .set(HttpHeaderNames.CONTENT_TYPE, "application/json")
            .set(
                HttpHeaderNames.AUTHORIZATION,
                "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8)));
    byte[] body = AdminJson.MAPPER.writeValueAsBytes(parameters);
    return createRouter(createMap())
        .handleRequest(
            new AdminRequest(HttpMethod.POST, method.path(), headers, body, /* lacksTls= */ false));
  }

  private static ClusterMap createMap() {
    ClusterMap.Builder map =
        TestMaps.createMap(1, 1, "sin", "fra", "syd").toBuilder()
            .addShards(Shard.newBuilder().setId(2).setHomeRegion("fra"))
            .addShards(Shard.newBuilder().setId(3).setHomeRegion("syd"));
    map.getNodesBuilder(1).setState(NodeState.NODE_STATE_REMOVED);
    map.getRegionsBuilderList().stream()
        .filter(region -> region.getName().equals("fra"))
        .forEach(region -> region.setState(RegionState.REGION_STATE_LOST));
    long version = map.getVersion() + 1;
    return map.setVersion(version).setRequiredVersion(version).build();
  }

  /** The node's scheduler never runs, and each call of a survey fails at once. */
  private static AdminRouter createRouter(ClusterMap map) {
    var scheduler = new SimulatedScheduler();
    var random = new SplittableRandom(1);
    var endpoint = new SimulatedNetwork(scheduler, random).addNode(1, scheduler);
    var node =
        new ClusterNode(
            map.getNodes(0),
            new MapCopy(new InMemoryMapStore(), map),
            endpoint,
            endpoint,
            Reflection.newProxy(GroupHost.class, (_, _, _) -> new CompletableFuture<>()),
            ClusterSettings.DEFAULTS,
            TestEnvironments.createEnvironment(1),
            random);
    RpcClient rpc =
        Reflection.newProxy(
            RpcClient.class,
            (_, _, _) -> CompletableFuture.failedFuture(new IOException("unreachable")));
    var router =
        new AdminRouter(
            new InMemoryClusterView(map),
            new MapVersionCollector(null, null, null, null, null),
            () -> 0,
            new AdminForwarder(node, rpc));
    new RegionOperations(new OperationsContext(node, null, rpc, null, null)).registerRoutes(router);
    return router;
  }
}

package io.homeward.integration.operations;

import static io.homeward.integration.harness.TestCluster.BUCKET;
import static io.homeward.integration.harness.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import io.homeward.cli.ClusterFile;
import io.homeward.cluster.ClusterMethods;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.consensus.membership.MembershipMethods;
import io.homeward.integration.harness.Shell;
import io.homeward.integration.harness.TestCluster;
import io.homeward.operations.OperationsMethods;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.MapCopyRequest;
import io.homeward.protocol.consensus.ReportRequest;
import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.operations.ForceResumeRequest;
import io.homeward.protocol.rpc.Refusal;
import io.homeward.protocol.storage.DeleteReplicasRequest;
import io.homeward.shard.api.IndexMethods;
import io.homeward.storage.StorageMethods;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a nearby node's certificate and disk are worth, before and after its removal. */
class NodeAuthorizationIT {
  private static final MapCopyRequest MAP_REQUEST = MapCopyRequest.getDefaultInstance();
  private static final byte[] CONTENT = "content".getBytes(UTF_8);

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--regions=sin,usw", "--home-nodes=5", "--nodes-per-region=5");

  private final Operator operator = new Operator(CLUSTER);

  @Test
  void limitsWarningsAboutInvalidHandshakes() throws IOException {
    int port =
        new ClusterSnapshot(PeerClient.readStoredMap(CLUSTER, "sin-1"))
            .findPeer(CLUSTER.getNode("sin-1").id())
            .orElseThrow()
            .port();
    long startNanos = System.nanoTime();
    int logLength = CLUSTER.readLog("sin-1").length();

    for (int i = 0; i < 200; i++) {
      try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
        socket.getOutputStream().write("no TLS record".getBytes(UTF_8));
        socket.getInputStream().readAllBytes();
      }
    }

    long warningCount =
        CLUSTER
            .readLog("sin-1")
            .substring(logLength)
            .lines()
            .filter(line -> line.contains("Closing connection from"))
            .count();
    long elapsedSeconds = Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
    assertThat(warningCount).isLessThanOrEqualTo(elapsedSeconds + 3);
  }

  @Test
  void refusesCallsOutsideTheRolesAndEveryCallAfterTheRemoval() throws Exception {
    String name = "usw-4";
    try (var peer = new PeerClient(CLUSTER, name)) {
      var dropExtent =
          Command.newBuilder().setCatalog(CatalogCommand.newBuilder().setDropExtentId(1));
      assertThat(
              List.of(
                  peer.getRefusal(
                      "sin-1", StorageMethods.DELETE, DeleteReplicasRequest.getDefaultInstance()),
                  peer.getRefusal(
                      "sin-1", MembershipMethods.INSPECT, ReportRequest.getDefaultInstance()),
                  peer.getRefusal(
                      "sin-1",
                      OperationsMethods.FORCE_RESUME,
                      ForceResumeRequest.getDefaultInstance()),
                  peer.getRefusal(
                      "sin-1",
                      IndexMethods.CALL_SHARD,
                      ShardRequest.newBuilder().setShardId(1).setCommand(dropExtent).build())))
          .containsOnly(Refusal.REFUSAL_NOT_PERMITTED);
      List<String> others = List.of("sin-1", "sin-5", "usw-1");
      for (String other : others) {
        assertThat(peer.getRefusal(other, ClusterMethods.GET_MAP_COPY, MAP_REQUEST))
            .isEqualTo(Refusal.REFUSAL_NONE);
      }

      operator.runOperation("node", "remove-lost", name, "--force");

      // These calls use the connections from before the removal.
      for (String other : others) {
        waitUntil(
            other + " to refuse the removed node",
            () ->
                assertThat(peer.getRefusal(other, ClusterMethods.GET_MAP_COPY, MAP_REQUEST))
                    .isEqualTo(Refusal.REFUSAL_NODE_REMOVED));
      }
    }
    CLUSTER.run("key", "create", "--bucket", BUCKET).assertSuccess();
    waitForRemovalWithoutKeys(name);

    CLUSTER.wipe(name);
    CLUSTER.run("dev", "start", name);
    waitForRemovalWithoutKeys(name);
    CLUSTER.destroyNodes(name);
  }

  @Test
  void refusesACertificateOnceItsSuccessorRuns() throws Exception {
    String name = "usw-2";
    try (var peer = new PeerClient(CLUSTER, name)) {
      assertThat(peer.getRefusal("sin-1", ClusterMethods.GET_MAP_COPY, MAP_REQUEST))
          .isEqualTo(Refusal.REFUSAL_NONE);

      Files.delete(CLUSTER.getDirectory().resolve("nodes").resolve(name).resolve("node.crt"));
      // A setting makes the command generate the node's files again.
      CLUSTER.restart(name, "--set", "log.level=info");

      waitUntil(
          "the old certificate to be refused",
          () ->
              assertThat(peer.getRefusal("sin-1", ClusterMethods.GET_MAP_COPY, MAP_REQUEST))
                  .isEqualTo(Refusal.REFUSAL_CERTIFICATE_REPLACED));
    }
    CLUSTER.putObject(name, "new-certificate", CONTENT);
  }

  @Test
  void nodesWithOneRoleDoTheirWorkAndAnswerTheAdminApi() throws Exception {
    CLUSTER.run("dev", "add", "usw", "--roles=gateway").assertSuccess();
    CLUSTER.run("dev", "add", "usw", "--roles=storage").assertSuccess();
    String gateway = "usw-6";
    String storageNode = "usw-7";

    CLUSTER.getClient(gateway).createBucket(request -> request.bucket("other"));
    CLUSTER.getClient(gateway).deleteBucketPolicy(request -> request.bucket("other"));
    CLUSTER.getClient(gateway).deleteBucket(request -> request.bucket("other"));
    CLUSTER.putObject(gateway, "one-role", CONTENT);
    CLUSTER.waitForDrain();

    assertThat(CLUSTER.getObject(gateway, "one-role")).isEqualTo(CONTENT);
    for (String name : List.of(gateway, storageNode)) {
      String endpoint = "--admin-endpoint=" + CLUSTER.getNode(name).adminEndpoint();
      JsonNode key = CLUSTER.run("key", "create", "--admin", "--json", endpoint).parseJson();
      assertSecretIsOnNoNode(key.required("secret_key").asText());
      CLUSTER.run("key", "revoke", key.required("access_key").asText(), endpoint).assertSuccess();
      assertThat(CLUSTER.run("key", "revoke", "ABSENT", endpoint).errors()).contains("key=ABSENT");
      operator.runOperation("rebalance", endpoint);
      CLUSTER.run("locate", BUCKET, "one-role", endpoint).assertSuccess();
      CLUSTER.run("lost-keys", endpoint).assertSuccess();
      waitUntil("fsck at " + name, () -> CLUSTER.run("fsck", "--verify", endpoint).assertSuccess());
      assertThat(
              CLUSTER.run("status", "--json", endpoint).parseJson().required("lost_extent_count"))
          .hasToString("0");
    }
    assertSecretsGoOnlyToGateways(gateway, storageNode);
    assertThat(readMap(storageNode).getAccessKeysList())
        .isNotEmpty()
        .allMatch(key -> key.getSecret().isEmpty() && key.getSignatureV4Key().isEmpty());
  }

  @Test
  @SuppressWarnings("deprecation") // SigV2 is defined over SHA-1.
  void verifiesBothSignatureVersionsWithoutTheAdminSecret() throws Exception {
    ClusterFile cluster = CLUSTER.readClusterFile();
    CLUSTER.putObject("usw", "signed", CONTENT);
    long expires = Instant.now().getEpochSecond() + 3600;
    String path = "/" + BUCKET + "/signed";
    byte[] signature =
        Hashing.hmacSha1(cluster.secretKey().getBytes(UTF_8))
            .hashString("GET\n\n\n" + expires + "\n" + path, ISO_8859_1)
            .asBytes();
    URI url =
        CLUSTER
            .getEndpoint("usw")
            .resolve(
                "%s?AWSAccessKeyId=%s&Expires=%d&Signature=%s"
                    .formatted(
                        path,
                        cluster.accessKey(),
                        expires,
                        URLEncoder.encode(Base64.getEncoder().encodeToString(signature), UTF_8)));

    try (InputStream body = url.toURL().openStream()) {
      assertThat(body).hasBinaryContent(CONTENT);
    }
    assertSecretIsOnNoNode(cluster.secretKey());
  }

  private static void waitForRemovalWithoutKeys(String name) {
    int nodeId = CLUSTER.getNode(name).id();
    waitUntil(
        name + " to learn of its removal",
        () -> {
          ClusterMap map = readMap(name);
          assertThat(new ClusterSnapshot(map).isRemoved(nodeId)).isTrue();
          assertThat(map.getAccessKeysList()).isEmpty();
        });
  }

  private static void assertSecretsGoOnlyToGateways(String gateway, String storageNode)
      throws IOException {
    var request = ShardRequest.newBuilder().setShardId(1);
    request.getQueryBuilder().getLookupBuilder().setKey("one-role").setIncludesSecrets(true);
    try (var permitted = new PeerClient(CLUSTER, gateway);
        var refused = new PeerClient(CLUSTER, storageNode)) {
      assertThat(permitted.getRefusal("sin-1", IndexMethods.CALL_SHARD, request.build()))
          .isEqualTo(Refusal.REFUSAL_NONE);
      assertThat(refused.getRefusal("sin-1", IndexMethods.CALL_SHARD, request.build()))
          .isEqualTo(Refusal.REFUSAL_NOT_PERMITTED);
    }
  }

  private static void assertSecretIsOnNoNode(String secret)
      throws IOException, InterruptedException {
    // Extent files are skipped for their size. Files of running nodes may vanish.
    String script =
        "grep -rlsF --exclude-dir=extents -e %s cluster.json data nodes logs || true"
            .formatted(secret);
    assertThat(Shell.run(CLUSTER.getDirectory(), script).output().lines())
        .isSubsetOf("cluster.json");
  }

  private static ClusterMap readMap(String name) {
    return PeerClient.readStoredMap(CLUSTER, name);
  }
}

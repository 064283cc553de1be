package io.homeward.integration.operations;

import static io.homeward.integration.harness.TestCluster.BUCKET;
import static io.homeward.integration.harness.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.homeward.cli.ClusterFile;
import io.homeward.integration.events.EventReceiver;
import io.homeward.integration.harness.CommandResult;
import io.homeward.integration.harness.TestCluster;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Status, access keys and the admin port of a running cluster. */
class AdminIT {
  private static final byte[] CONTENT = new byte[100_000];

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster("--regions", "sin,usw");

  @Test
  void locatesAKeyWithSpecialCharacters() {
    String key = "a b+c;d&e=%20/🎬";
    CLUSTER.putObject("usw", key, CONTENT);
    CLUSTER.putObject("usw", "empty", new byte[0]);

    assertThat(CLUSTER.locate("empty").required("state").asText()).isEqualTo("HOME");
    CLUSTER.waitForDrain();
    JsonNode location = CLUSTER.locate(key);
    assertThat(location.required("state").asText()).isEqualTo("HOME");
    assertThat(location.at("/extents/0/region").asText()).isEqualTo("sin");
    assertThat(location.at("/extents/0/nodes/0").asText()).startsWith("sin-");
    assertFailure(CLUSTER.run("locate", BUCKET, "absent"), "key=absent does not exist");
  }

  @Test
  void reportsUsageInTheCommandTheApiAndTheMetrics() throws Exception {
    S3Client client = CLUSTER.getClient("usw");
    client.createBucket(request -> request.bucket("counted"));
    for (String key : List.of("replaced", "deleted", "kept", "replaced")) {
      client.putObject(request -> request.bucket("counted").key(key), RequestBody.fromString(key));
    }
    client.deleteObject(request -> request.bucket("counted").key("deleted"));

    JsonNode usage = CLUSTER.run("bucket", "usage", "counted", "--json").parseJson();
    assertThat(usage.toString()).contains("\"object_count\":2,\"version_count\":2,\"bytes\":12,");
    assertThat(CLUSTER.run("bucket", "usage", "counted").output())
        .containsPattern("counted +2 +2 +0 +12 ?B");
    assertThat(send(createAdminRequest("/api/usage")).body()).contains(usage.toString());
    assertThat(send(createAdminRequest("/metrics/cluster")).body())
        .contains("homeward_cluster_bucket_bytes{bucket=\"counted\"} 12");
    assertFailure(CLUSTER.run("bucket", "usage", "absent"), "bucket=absent does not exist");
  }

  @Test
  void locatesAndCountsNoncurrentVersions() {
    S3Client client = CLUSTER.getClient("usw");
    client.createBucket(request -> request.bucket("versioned"));
    client.putBucketVersioning(
        request -> request.bucket("versioned").versioningConfiguration(it -> it.status("Enabled")));
    String versionId =
        client
            .putObject(
                request -> request.bucket("versioned").key("key"), RequestBody.fromString("abc"))
            .versionId();
    String markerId =
        client.deleteObject(request -> request.bucket("versioned").key("key")).versionId();

    assertThat(CLUSTER.run("bucket", "usage", "versioned").output())
        .containsPattern("versioned +0 +1 +1 +3 ?B");
    JsonNode location =
        CLUSTER.run("locate", "versioned", "key", "--version-id", versionId, "--json").parseJson();
    assertThat(location.required("size").asLong()).isEqualTo(3);
    assertFailure(CLUSTER.run("locate", "versioned", "key"), "is a delete marker. Earlier");
    assertFailure(
        CLUSTER.run("locate", "versioned", "key", "--version-id", markerId),
        "is a delete marker, which");
    assertFailure(
        CLUSTER.run("locate", "versioned", "key", "--version-id", "null"),
        "versionId=null does not exist");
    assertFailure(CLUSTER.run("locate", "versioned", "key", "--version-id", "7"), "versionId=7");
  }

  @Test
  void reportsNullAndUnreadinessInAPartition() {
    CLUSTER.partition("sin", "usw");

    JsonNode regions = CLUSTER.getStatus().required("regions");
    assertThat(regions.at("/usw/stored_bytes").isNull()).isTrue();
    assertThat(regions.at("/usw/is_reachable").asBoolean(true)).isFalse();
    waitUntil(
        "usw to be unready",
        () -> assertThat(send(createRequest("usw", "/ready/uploads")).statusCode()).isEqualTo(503));
    CLUSTER.heal();
    waitUntil(
        "usw to be ready",
        () -> assertThat(send(createRequest("usw", "/ready/uploads")).statusCode()).isEqualTo(200));
  }

  @Test
  void limitsAKeyToItsPrefixAndActions() {
    JsonNode key = createKey("--bucket", BUCKET, "--prefix", "alice/", "--actions", "write");

    try (S3Client client = createClient("usw", key)) {
      putObject(client, "alice/clip");
      assertForbidden(() -> putObject(client, "bob/clip"));
      assertForbidden(() -> client.getObject(request -> request.bucket(BUCKET).key("alice/clip")));
    }
  }

  @Test
  void refusesARevokedKeyAtAGatewayThatMissedTheRevocation() {
    JsonNode key = createKey("--bucket", BUCKET);
    try (S3Client client = createClient("usw-5", key)) {
      putObject(client, "before-revocation");
      CLUSTER.partition("sin", "usw");
      CLUSTER.run("key", "revoke", getId(key)).assertSuccess();

      CLUSTER.heal();

      assertThatThrownBy(() -> putObject(client, "after-revocation"))
          .isInstanceOf(S3Exception.class);
      waitUntil(
          "a definite refusal", () -> assertForbidden(() -> putObject(client, "after-revocation")));
    }
    assertFailure(CLUSTER.run("locate", BUCKET, "after-revocation"), "does not exist");
  }

  @Test
  void rotatesAKeyWithoutLoggingSecrets() throws IOException {
    JsonNode oldKey = createKey("--bucket", BUCKET);

    JsonNode newKey =
        CLUSTER.run("key", "rotate", getId(oldKey), "--grace-period", "1s", "--json").parseJson();

    try (S3Client oldClient = createClient("usw", oldKey);
        S3Client newClient = createClient("usw", newKey)) {
      waitUntil("the old key to end", () -> assertForbidden(() -> putObject(oldClient, "rotated")));
      putObject(newClient, "rotated");
    }
    String[] secrets = {
      getSecret(oldKey), getSecret(newKey), CLUSTER.readClusterFile().secretKey()
    };
    assertThat(CLUSTER.run("key", "list", "--json").output())
        .contains(getId(newKey))
        .doesNotContain(secrets);
    for (ClusterFile.Node node : CLUSTER.readClusterFile().nodes()) {
      assertThat(CLUSTER.readLog(node.name())).doesNotContain(secrets);
    }
  }

  @Test
  void servesTheApiAndMetricsOnlyToAdminKeys() throws Exception {
    JsonNode scopedKey = createKey("--bucket", "*");
    ClusterFile cluster = CLUSTER.readClusterFile();
    for (String path : new String[] {"/api/status", "/api/keys", "/metrics", "/metrics/cluster"}) {
      assertThat(send(createRequest("sin", path)).statusCode()).isEqualTo(401);
      assertThat(send(createRequest(path, cluster.accessKey(), "wrong")).statusCode())
          .isEqualTo(401);
      assertThat(send(createRequest(path, getId(scopedKey), getSecret(scopedKey))).statusCode())
          .isEqualTo(401);
    }
    assertThat(send(createAdminRequest("/metrics")).body()).contains("homeward_storage_free_bytes");
    assertThat(send(createAdminRequest("/metrics/cluster")).body())
        .contains("homeward_cluster_node_alive{node=\"sin-1\",region=\"sin\"} 1");
  }

  @Test
  void exportsEveryMetricThatTheAlertsUse() throws Exception {
    try (var receiver = new EventReceiver()) {
      CLUSTER.getClient("sin").createBucket(request -> request.bucket("subscribed"));
      receiver.subscribe(CLUSTER, "subscribed", "alerts");
    }
    List<String> names =
        Pattern.compile("(?<![:\\w])(homeward|process)_\\w+")
            .matcher(Files.readString(Path.of("../packaging/alerts.yml")))
            .results()
            .map(MatchResult::group)
            // This cluster has no standby. StandbyGaugesTest covers these.
            .filter(name -> !name.startsWith("homeward_cluster_standby_"))
            .toList();
    // A gauge is absent while its figure is unknown, as after another test's partition.
    waitUntil(
        "every metric to be exported",
        () ->
            assertThat(
                    send(createAdminRequest("/metrics")).body()
                        + send(createAdminRequest("/metrics/cluster")).body())
                .contains(names));
  }

  @Test
  void givesEveryMetricAHelpText() throws Exception {
    CLUSTER.putObject("usw", "measured", new byte[1000]);
    CLUSTER.waitForDrain();

    for (String path : new String[] {"/metrics", "/metrics/cluster"}) {
      assertThat(send(createAdminRequest(path)).body().lines())
          .filteredOn(line -> line.startsWith("# HELP "))
          .isNotEmpty()
          .allSatisfy(line -> assertThat(line).matches("# HELP \\S+ +\\S.*"));
    }
  }

  @Test
  void refusesMalformedAndCrossOriginChanges() throws Exception {
    String newAdminKey = "{\"is_admin\": true, \"scopes\": [], \"description\": \"\"}";

    assertThat(postNewKey("text/plain", newAdminKey).statusCode()).isEqualTo(400);
    assertThat(send(createAdminRequest("/api/keys/create")).statusCode()).isEqualTo(405);
    for (String body : new String[] {"", "null", "[1]", "{", "{}", "{\"scopes\": 3}"}) {
      assertThat(postNewKey("application/json", body).statusCode()).as(body).isEqualTo(400);
    }
    assertFailure(
        CLUSTER.run("key", "create", "--bucket", BUCKET, "--actions", "fly"), "action=fly");
    assertFailure(CLUSTER.run("node", "decommission", "sin-1"), "add a node first");
    assertFailure(CLUSTER.run("region", "remove", "sin"), "home region");
    assertFailure(CLUSTER.run("region", "remove-lost", "usw"), "--accept-data-loss");
  }

  @Test
  void refusesANullScopeAndARotationWithoutAGracePeriod() throws Exception {
    assertThat(
            postNewKey("application/json", "{\"scopes\": [null], \"description\": \"\"}")
                .statusCode())
        .isEqualTo(400);
    assertThat(postBody("/api/keys/rotate", "application/json", "{\"access_key\": \"any\"}").body())
        .contains("lacks parameter=graceMillis");
  }

  @Test
  void refusesToExpireTheOnlyAdminKeyBeforeItsSuccessorIsKnown() throws Exception {
    String body =
        "{\"access_key\": \"%s\", \"grace_millis\": 0}"
            .formatted(CLUSTER.readClusterFile().accessKey());

    assertThat(postBody("/api/keys/rotate", "application/json", body).body())
        .contains("is the last permanent admin key");
    CLUSTER.run("status").assertSuccess();
  }

  @Test
  void claimsNoMoveOfANodeThatIsNoVoter() {
    assertThat(CLUSTER.run("shard", "move", "1", "usw-1", "sin-1").output())
        .contains("Nothing is left to move: sin-1 is a voter of shard 1, and usw-1 is not.");
  }

  @Test
  void refusesRequestsThatAnotherSiteCauses() throws Exception {
    String fsck = "/api/fsck?verify_blocks=true";
    assertThat(send(createAdminRequest(fsck)).statusCode()).isEqualTo(403);
    assertThat(send(createAdminRequest(fsck).header("X-Requested-With", "test")).statusCode())
        .isEqualTo(200);
    assertThat(
            send(createAdminRequest("/api/status").header("Origin", "http://example.com"))
                .statusCode())
        .isEqualTo(403);
    Map.of("cross-site", 403, "same-site", 403, "same-origin", 200)
        .forEach(
            (site, expectedStatus) ->
                assertThat(
                        getStatusCode(
                            createAdminRequest("/api/status").header("Sec-Fetch-Site", site)))
                    .as(site)
                    .isEqualTo(expectedStatus));
    assertThat(send(createAdminRequest("/").header("Sec-Fetch-Site", "cross-site")).statusCode())
        .isEqualTo(200);
  }

  @Test
  void answersHealthChecksBesideIdleConnections() throws Exception {
    URI endpoint = CLUSTER.getNode("sin").adminEndpoint();
    List<Socket> idleSockets = new ArrayList<>();
    try {
      for (int count = 0; count < 1000; count++) {
        idleSockets.add(new Socket(endpoint.getHost(), endpoint.getPort()));
      }

      assertThat(send(createRequest("sin", "/live")).statusCode()).isEqualTo(200);
      assertThat(send(createAdminRequest("/api/status")).statusCode()).isEqualTo(200);
    } finally {
      for (Socket socket : idleSockets) {
        socket.close();
      }
    }
  }

  @Test
  void limitsAMonitoringKeyToReadingTheState() {
    JsonNode key = createKey("--monitoring");
    CLUSTER.putObject("usw", "monitored", CONTENT);
    for (String path :
        List.of(
            "/",
            "/metrics",
            "/metrics/cluster",
            "/api/status",
            "/api/uploads",
            "/api/usage",
            "/api/locate?bucket=clips&key=monitored")) {
      assertThat(getStatusCode(createRequest(path, getId(key), getSecret(key))))
          .as(path)
          .isEqualTo(200);
    }
    for (String path :
        List.of("/api/keys", "/api/keys/create", "/api/demo", "/api/groups/force-resume")) {
      assertThat(getStatusCode(createRequest(path, getId(key), getSecret(key))))
          .as(path)
          .isEqualTo(403);
    }
    try (S3Client client = createClient("usw", key)) {
      assertForbidden(() -> client.getObject(request -> request.bucket(BUCKET).key("monitored")));
    }
  }

  @Test
  void namesScopesThatMatchNothing() {
    assertFailure(CLUSTER.run("key", "create", "--bucket", "s3://clips"), "bucket=s3://clips");
    assertFailure(
        CLUSTER.run("key", "create", "--bucket", BUCKET, "--prefix", "alice/*"), "prefix=alice/*");
    assertFailure(
        CLUSTER.run("key", "create", "--bucket", BUCKET, "--prefix", "a".repeat(1025)),
        "1024 bytes");
    assertFailure(
        CLUSTER.run("key", "create", "--bucket", BUCKET, "--prefix", "a/", "--actions", "manage"),
        "whole buckets");
    assertThat(
            CLUSTER
                .run("key", "create", "--bucket", "clisp", "--prefix", "/alice")
                .assertSuccess()
                .errors())
        .contains("bucket=clisp does not exist", "prefix=/alice");
    assertThat(
            CLUSTER
                .run("key", "create", "--bucket", BUCKET, "--prefix", "alice/")
                .assertSuccess()
                .errors())
        .isEmpty();
  }

  @Test
  void keepsClusterJsonUsableAfterARotationOfItsKey() throws Exception {
    ClusterFile original = CLUSTER.readClusterFile();

    CLUSTER.run("key", "rotate", original.accessKey(), "--grace-period", "0s").assertSuccess();

    CLUSTER.closeClients();
    assertThat(
            send(createRequest("/api/status", original.accessKey(), original.secretKey()))
                .statusCode())
        .isEqualTo(401);
    CLUSTER.run("status").assertSuccess();
  }

  @Test
  void keepsEveryFilePrivate() throws IOException {
    try (Stream<Path> paths = Files.walk(CLUSTER.getDataDirectory("sin-1").resolve("consensus"))) {
      assertThat(paths.toList())
          .hasSizeGreaterThan(10)
          .allSatisfy(
              path ->
                  assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                      .as("%s", path)
                      .endsWith("------"));
    }
  }

  private static int getStatusCode(HttpRequest.Builder request) {
    try {
      return send(request).statusCode();
    } catch (Exception e) {
      throw new AssertionError(e);
    }
  }

  private static JsonNode createKey(String... options) {
    return CLUSTER
        .run(
            Stream.concat(Stream.of("key", "create", "--json"), Stream.of(options))
                .toArray(String[]::new))
        .parseJson();
  }

  private static String getId(JsonNode key) {
    return key.required("access_key").asText();
  }

  private static String getSecret(JsonNode key) {
    return key.required("secret_key").asText();
  }

  private static S3Client createClient(String location, JsonNode key) {
    return CLUSTER
        .createClientBuilder(location)
        .credentialsProvider(
            StaticCredentialsProvider.create(
                AwsBasicCredentials.create(getId(key), getSecret(key))))
        .build();
  }

  private static void putObject(S3Client client, String key) {
    client.putObject(request -> request.bucket(BUCKET).key(key), RequestBody.fromBytes(CONTENT));
  }

  private static void assertForbidden(ThrowingCallable request) {
    assertThatThrownBy(request)
        .isInstanceOfSatisfying(S3Exception.class, e -> assertThat(e.statusCode()).isEqualTo(403));
  }

  private static void assertFailure(CommandResult result, String expectedMessage) {
    assertThat(result.exitCode()).isNotZero();
    assertThat(result.errors()).contains(expectedMessage);
  }

  private static HttpResponse<String> postNewKey(String contentType, String body) throws Exception {
    return postBody("/api/keys/create", contentType, body);
  }

  private static HttpResponse<String> postBody(String path, String contentType, String body)
      throws Exception {
    return send(
        createAdminRequest(path)
            .header("Content-Type", contentType)
            .POST(BodyPublishers.ofString(body)));
  }

  private static HttpRequest.Builder createAdminRequest(String path) {
    ClusterFile cluster = CLUSTER.readClusterFile();
    return createRequest(path, cluster.accessKey(), cluster.secretKey());
  }

  private static HttpRequest.Builder createRequest(String path, String accessKey, String secret) {
    byte[] credentials = (accessKey + ":" + secret).getBytes(UTF_8);
    return createRequest("sin", path)
        .header("Authorization", "Basic " + Base64.getEncoder().encodeToString(credentials));
  }

  private static HttpRequest.Builder createRequest(String location, String path) {
    return HttpRequest.newBuilder(CLUSTER.getNode(location).adminEndpoint().resolve(path));
  }

  private static HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
    try (var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return client.send(request.timeout(TestCluster.TIMEOUT).build(), BodyHandlers.ofString());
    }
  }
}

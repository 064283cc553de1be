package io.homeward.integration.upload;

import static io.homeward.integration.harness.TestCluster.BUCKET;
import static io.homeward.integration.harness.TestCluster.waitUntil;
import static io.homeward.integration.upload.Contents.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.homeward.bench.BenchTarget;
import io.homeward.bench.workload.CheckedWorkload;
import io.homeward.bench.workload.WorkloadOptions;
import io.homeward.integration.harness.TestCluster;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;

/** A creator uploads far from home, and viewers everywhere fetch and list the object at once. */
class MainJobIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private static final List<String> REGIONS = List.of("fra", "sin", "usw");

  @Test
  void uploadIsVisibleEverywhereAtOnceAndThenMovesHome() {
    Map<String, byte[]> contents = new TreeMap<>();
    for (int size : new int[] {0, 20_000, 750_000, 5_000_000}) {
      String key = "main/" + size;
      contents.put(key, createContent(key, size));

      CLUSTER.putObject("usw", key, contents.get(key));

      assertThat(CLUSTER.getObject("fra", key)).isEqualTo(contents.get(key));
      assertThat(listKeys("fra", "main/")).containsExactlyElementsOf(contents.keySet());
    }

    CLUSTER.waitForDrain();
    waitUntil(
        "the nearby copies to disappear",
        () -> assertThat(CLUSTER.getStatus().at("/regions/usw/stored_bytes")).hasToString("0"));
    contents.forEach(
        (key, content) -> {
          assertThat(CLUSTER.locate(key).required("state").asText()).isEqualTo("HOME");
          REGIONS.forEach(region -> assertThat(CLUSTER.getObject(region, key)).isEqualTo(content));
        });
  }

  @Test
  void uploadIsAcknowledgedWhileItsBytesAreNearby() {
    // At this rate the bytes need more than a quarter of an hour to get home.
    CLUSTER.setBandwidth("usw", "sin", "1Mbps");
    try {
      byte[] content = createContent("nearby", 120_000_000);

      CLUSTER.putObject("usw", "nearby", content);

      JsonNode location = CLUSTER.locate("nearby");
      assertThat(location.required("state").asText()).isEqualTo("PENDING");
      assertThat(location.findValuesAsText("region")).contains("usw");
      assertThat(Arrays.equals(CLUSTER.getObject("fra", "nearby"), content)).isTrue();
    } finally {
      CLUSTER.setBandwidth("usw", "sin", "1Gbps");
    }
  }

  @Test
  void copyOfHomeBytesIsMadeAtHome() {
    byte[] content = createContent("source", 12_000_000);
    CLUSTER.putObject("sin", "source", content);

    CLUSTER
        .getClient("usw")
        .copyObject(
            copy ->
                copy.sourceBucket(BUCKET)
                    .sourceKey("source")
                    .destinationBucket(BUCKET)
                    .destinationKey("copy"));

    assertThat(CLUSTER.locate("copy").findValuesAsText("region")).containsOnly("sin");
    assertThat(CLUSTER.getObject("fra", "copy")).isEqualTo(content);
  }

  @Test
  void shipHomeFirstStoresBytesAtHomeBeforeReply() {
    S3Client client = CLUSTER.getClient("usw");
    client.createBucket(request -> request.bucket("shipped"));
    CLUSTER.run("bucket", "set", "shipped", "--ship-home-first", "true").assertSuccess();
    byte[] content = createContent("shipped", 5_000_000);

    // The setting reaches the gateway's copy of the map a moment later.
    waitUntil(
        "an upload to go straight home",
        () -> {
          client.putObject(put -> put.bucket("shipped").key("key"), RequestBody.fromBytes(content));
          JsonNode location =
              CLUSTER.run("locate", "shipped", "key", "--json").assertSuccess().parseJson();
          assertThat(location.findValuesAsText("region")).containsOnly("sin");
        });

    assertThat(client.getObjectAsBytes(get -> get.bucket("shipped").key("key")).asByteArray())
        .isEqualTo(content);
  }

  @Test
  void mixedRequestsFromAllRegionsAreLinearizable() {
    var target = BenchTarget.readClusterFile(CLUSTER.getDirectory().resolve("cluster.json"));
    try (var load = CheckedWorkload.start(target, WorkloadOptions.DEFAULTS)) {
      load.awaitAcknowledgedWrites(150);

      load.finish().assertConsistent();
    }
  }

  private static List<String> listKeys(String region, String prefix) {
    return CLUSTER
        .getClient(region)
        .listObjectsV2(request -> request.bucket(BUCKET).prefix(prefix))
        .contents()
        .stream()
        .map(S3Object::key)
        .toList();
  }
}

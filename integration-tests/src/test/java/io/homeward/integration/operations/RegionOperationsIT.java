package io.homeward.integration.operations;

import static io.homeward.integration.harness.TestCluster.BUCKET;
import static io.homeward.integration.harness.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.integration.harness.TestCluster;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Regions that join, drain and are lost. Each test adds its own region beside the home. */
class RegionOperationsIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster("--regions", "sin");

  private final Operator operator = new Operator(CLUSTER);

  @Test
  void drainsARegionBeforeItRemovesIt() {
    byte[] expected = createContent(4 << 20);

    operator.runUnderLoad(
        "sin",
        () -> {
          List<String> names = addRegion("fra");
          CLUSTER.setBandwidth("sin", "fra", "10Mbps");
          CLUSTER.putObject("fra", "drained", expected);

          operator.runOperation("region", "remove", "fra");

          assertThatThrownBy(() -> CLUSTER.putObject("fra", "late", expected))
              .isInstanceOf(SdkException.class);
          CLUSTER.destroyNodes(names.toArray(String[]::new));
        });

    CLUSTER.killAll();
    CLUSTER.startAll();
    assertThat(CLUSTER.getObject("sin", "drained")).isEqualTo(expected);
    assertThat(operator.getStatus().regions()).doesNotContainKey("fra");
    CLUSTER.waitForCleanFsck();
  }

  @Test
  void listsTheKeysOfALostRegionAndIgnoresItsReturn() {
    List<String> names = addRegion("usw");
    byte[] reuploaded = "uploaded again".getBytes(UTF_8);
    CLUSTER.putObject("sin", "lost", "older version".getBytes(UTF_8));
    // The copy home would take more than ten minutes.
    CLUSTER.setBandwidth("sin", "usw", "400Kbps");
    CLUSTER.putObject("usw", "lost", createContent(32 << 20));
    CLUSTER.partition("sin", "usw");

    String output = operator.runOperation("region", "remove-lost", "usw", "--accept-data-loss");

    assertThat(output.lines().filter(line -> line.startsWith("{")))
        .containsExactly("{\"bucket\":\"clips\",\"key\":\"lost\"}");
    assertThatThrownBy(
            () ->
                CLUSTER
                    .getClientWithoutRetries("sin")
                    .getObjectAsBytes(request -> request.bucket(BUCKET).key("lost")))
        .isInstanceOf(SdkException.class)
        .isNotInstanceOf(NoSuchKeyException.class);
    CLUSTER.putObject("sin", "lost", reuploaded);
    CLUSTER.setBandwidth("sin", "usw", "1Gbps");
    CLUSTER.heal();
    assertThatThrownBy(() -> CLUSTER.putObject("usw", "lost", new byte[1]))
        .isInstanceOf(S3Exception.class);
    waitUntil(
        "the lost extents to be dropped",
        () -> assertThat(CLUSTER.run("lost-keys").assertSuccess().output()).isEmpty());
    assertThat(CLUSTER.getObject("sin", "lost")).isEqualTo(reuploaded);
    CLUSTER.destroyNodes(names.toArray(String[]::new));
  }

  @Test
  void makesANewRegionAHome() {
    CLUSTER
        .run("dev", "add", "syd", "--count", "5", "--roles", "gateway,storage,index")
        .assertSuccess();
    CLUSTER.run("dev", "add", "syd", "--count", "1", "--roles", "gateway").assertSuccess();
    CLUSTER.kill("syd-6");
    assertThat(operator.runOperation("region", "add", "syd", "--shards", "2"))
        .contains("Region syd accepts uploads. These gateways are down:", "syd-6");
    CLUSTER.start("syd-6");
    var mismatch = CLUSTER.run("region", "add", "syd", "--shards", "3");
    assertThat(mismatch.exitCode()).isEqualTo(1);
    assertThat(mismatch.errors()).contains("region=syd already has 2 shards");
    byte[] expected = createContent(100_000);
    String bucket = BUCKET + "-syd";

    CLUSTER
        .getClient("sin")
        .createBucket(
            request ->
                request
                    .bucket(bucket)
                    .createBucketConfiguration(options -> options.locationConstraint("syd")));
    CLUSTER
        .getClient("sin")
        .putObject(request -> request.bucket(bucket).key("clip"), RequestBody.fromBytes(expected));

    CLUSTER.waitForDrain();
    assertThat(
            CLUSTER
                .run("locate", bucket, "clip", "--json")
                .parseJson()
                .at("/extents/0/region")
                .asText())
        .isEqualTo("syd");
    assertThat(
            CLUSTER
                .getClient("syd")
                .getObjectAsBytes(request -> request.bucket(bucket).key("clip"))
                .asByteArray())
        .isEqualTo(expected);
  }

  private List<String> addRegion(String name) {
    List<String> names = CLUSTER.addNodes(name, 3);
    operator.runOperation("region", "add", name);
    return names;
  }

  private static byte[] createContent(int size) {
    byte[] content = new byte[size];
    new Random(size).nextBytes(content);
    return content;
  }
}

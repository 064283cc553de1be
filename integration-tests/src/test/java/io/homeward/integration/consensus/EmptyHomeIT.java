package io.homeward.integration.consensus;

import static io.homeward.integration.harness.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.integration.harness.TestCluster;
import io.homeward.integration.operations.PeerClient;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;

/** All nodes of the second home start without their disks, as if the backup predated that home. */
class EmptyHomeIT {
  private static final String BUCKET = "second";

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--regions=sin,usw", "--index-regions=usw", "--nodes-per-region=5", "--shards=2");

  @Test
  void startsItsShardsEmptyOnlyWithoutBucketsOrWithConsent() {
    CLUSTER.waitForHealthyGroups();
    wipeSecondHome();
    CLUSTER.run("shard", "force-resume", "--accept-data-loss", "--timeout=3min").assertSuccess();
    CLUSTER.waitForHealthyGroups();
    CLUSTER
        .getClient("sin")
        .createBucket(
            r -> r.bucket(BUCKET).createBucketConfiguration(c -> c.locationConstraint("usw")));
    putObject("lost");

    wipeSecondHome();
    assertThat(
            CLUSTER.run("shard", "force-resume", "--accept-data-loss", "--timeout=3min").errors())
        .contains("No voter of shard=", "shard import", "--without-import");
    for (int shardIndex = 0; shardIndex < 2; shardIndex++) {
      Matcher refusal =
          Pattern.compile("No voter of shard=(\\d+)")
              .matcher(
                  CLUSTER
                      .run(
                          "shard",
                          "force-resume",
                          "--accept-data-loss",
                          "--without-import",
                          "--timeout=3min")
                      .errors());
      assertThat(refusal.find()).as("refusal of an unnamed shard").isTrue();
      CLUSTER
          .run(
              "shard",
              "force-resume",
              refusal.group(1),
              "--accept-data-loss",
              "--without-import",
              "--timeout=3min")
          .assertSuccess();
    }

    putObject("later");
    assertThat(readObject("later")).isEqualTo("later");
    assertThatThrownBy(() -> readObject("lost")).isInstanceOf(NoSuchKeyException.class);
    CLUSTER.waitForHealthyGroups();
    CLUSTER.waitForDrain();
    CLUSTER.waitForCleanFsck();
  }

  private static void wipeSecondHome() {
    // Until the map records a shard's first leader, that shard may start empty by itself.
    waitUntil(
        "the record of every shard's first leader",
        () ->
            assertThat(PeerClient.readStoredMap(CLUSTER, "sin-1").getShardsList())
                .hasSize(4)
                .allMatch(shard -> shard.getPlacement().getIsEstablished()));
    CLUSTER.kill("usw");
    CLUSTER.listNodeNames("usw").forEach(CLUSTER::wipe);
    CLUSTER.start("usw");
    waitUntil(
        "both shards to be reported without a log",
        () ->
            assertThat(CLUSTER.getStatus().required("warnings"))
                .filteredOn(warning -> warning.asText().contains("although all its voters run"))
                .hasSize(2));
  }

  private static void putObject(String key) {
    waitUntil(
        "an upload",
        () ->
            CLUSTER
                .getClient("sin")
                .putObject(r -> r.bucket(BUCKET).key(key), RequestBody.fromString(key)));
  }

  private static String readObject(String key) {
    return CLUSTER.getClient("sin").getObjectAsBytes(r -> r.bucket(BUCKET).key(key)).asUtf8String();
  }
}

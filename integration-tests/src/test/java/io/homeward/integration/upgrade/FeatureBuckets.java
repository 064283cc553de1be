package io.homeward.integration.upgrade;

import static io.homeward.integration.harness.TestCluster.BUCKET;
import static io.homeward.integration.harness.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.homeward.integration.events.EventReceiver;
import io.homeward.integration.harness.TestCluster;
import java.io.IOException;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;

/**
 * Two buckets with a webhook and a standby in each other's home, so that each release is the source
 * of the other's standby. With one home they have no standby. The webhook refuses events until
 * {@link #acceptEvents}.
 */
final class FeatureBuckets implements AutoCloseable {
  static final String VERSIONED_BUCKET = "versions";
  private static final List<String> BUCKETS = List.of(BUCKET, VERSIONED_BUCKET);

  private final TestCluster cluster;
  private final String secondHome;
  private final List<String> bucketsWithStandby;
  private final EventReceiver receiver = new EventReceiver();

  FeatureBuckets(TestCluster cluster, boolean hasTwoHomes) throws IOException {
    this.cluster = cluster;
    secondHome = hasTwoHomes ? "usw" : "sin";
    bucketsWithStandby = hasTwoHomes ? BUCKETS : List.of();
  }

  void configureBuckets() {
    S3Client client = cluster.getClient("usw");
    client.createBucket(
        r ->
            r.bucket(VERSIONED_BUCKET)
                .createBucketConfiguration(c -> c.locationConstraint(secondHome)));
    client.putBucketVersioning(
        r ->
            r.bucket(VERSIONED_BUCKET)
                .versioningConfiguration(c -> c.status(BucketVersioningStatus.ENABLED)));
    for (String bucket : bucketsWithStandby) {
      String region = bucket.equals(BUCKET) ? "usw" : "sin";
      cluster.run("bucket", "standby", "add", bucket, "--region=" + region).assertSuccess();
    }
    refuseEvents();
    BUCKETS.forEach(bucket -> receiver.subscribe(cluster, bucket, "receiver"));
  }

  void refuseEvents() {
    receiver.statusCode = 503;
  }

  void acceptEvents() {
    receiver.statusCode = 204;
  }

  void failOverBuckets() {
    waitForStandbys();
    bucketsWithStandby.forEach(bucket -> cluster.run("bucket", "failover", bucket).assertSuccess());
  }

  /** Waits until each standby has the rows that its primary had at this call. */
  void waitForStandbys() {
    Instant start = Instant.now();
    for (String bucket : bucketsWithStandby) {
      waitUntil(
          "the standby of bucket=%s to catch up".formatted(bucket),
          () -> {
            JsonNode status =
                cluster.run("bucket", "standby", "status", bucket, "--json").parseJson();
            assertThat(status.required("state").asText()).isEqualTo("FOLLOWING");
            assertThat(Instant.parse(status.required("rows_complete_until").asText()))
                .isAfter(start);
          });
    }
  }

  void waitForPutEvents(Collection<String> keys) {
    List<String> expected = keys.stream().map(key -> "ObjectCreated:Put " + key).toList();
    waitUntil("the events", () -> assertThat(receiver.describeEvents()).containsAll(expected));
  }

  @Override
  public void close() {
    receiver.close();
  }
}

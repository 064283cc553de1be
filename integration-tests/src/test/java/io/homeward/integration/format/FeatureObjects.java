package io.homeward.integration.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ObjectArrays;
import io.homeward.objectapi.Digests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.Event;
import software.amazon.awssdk.services.s3.model.ExpirationStatus;
import software.amazon.awssdk.services.s3.model.LifecycleRule;
import software.amazon.awssdk.services.s3.model.PublicAccessBlockConfiguration;
import software.amazon.awssdk.services.s3.model.Tag;

/**
 * What the fixture of feature version 4 holds. Changing anything here invalidates it. Ciphertext
 * does not compress, so the objects are small.
 */
final class FeatureObjects {
  static final String ARCHIVE_PATH = "integration-tests/fixtures/format-4-features.tar.gz";

  /** The index nodes of three homes spread the cluster map. Queued changes last for 17 years. */
  private static final String[] DEV_OPTIONS = {
    "--index-regions=usw,fra",
    "--shards=2",
    "--https",
    "--set=index.multipart_expiry=13000d",
    "--set=extents.erase_deadline=13000d",
    "--set=simulation.lifecycle_day=5s"
  };

  /** The path is relative to a node's configuration file. */
  static final String MASTER_KEY_SETTING = "encryption.master_key_file=../../master.key";

  static final String CUSTOMER_KEY = Base64.getEncoder().encodeToString(createCustomerKey());
  static final String CUSTOMER_KEY_MD5 =
      Base64.getEncoder().encodeToString(Digests.MD5.create().digest(createCustomerKey()));

  /** Its former primary, sin, is frozen, and has {@link #LOST_KEY}. */
  static final String FROZEN_BUCKET = "frozen";

  static final String LOST_KEY = "lost write";
  static final String UNFINISHED_KEY = "unfinished";
  static final String TARGET_NAME = "thumbnails";

  /** Has the result of {@link #describeVersions} from before the crash. */
  static final String VERSIONS_FILE_NAME = "versions.expected.txt";

  static final int SMALL_SIZE = 3000;
  static final int CODED_SIZE = 80_000;
  static final int PENDING_SIZE = 150_000;

  /** The size of each version is {@link #SMALL_SIZE} plus its position, from the oldest. */
  static final String VERSIONED_KEY = "versioned 🎬";

  static final Tag TAG = Tag.builder().key("Größe").value("a b").build();
  static final Tag EXPIRY_TAG = Tag.builder().key("expires").value("true").build();
  static final List<Event> EVENTS =
      List.of(
          Event.S3_OBJECT_CREATED,
          Event.S3_OBJECT_REMOVED,
          Event.S3_LIFECYCLE_EXPIRATION,
          Event.S3_OBJECT_TAGGING);
  static final List<LifecycleRule> LIFECYCLE_RULES =
      List.of(
          LifecycleRule.builder()
              .id("tagged")
              .status(ExpirationStatus.ENABLED)
              .filter(filter -> filter.tag(EXPIRY_TAG))
              .expiration(expiration -> expiration.date(Instant.parse("2020-01-01T00:00:00Z")))
              .build(),
          LifecycleRule.builder()
              .id("disabled")
              .status(ExpirationStatus.DISABLED)
              .filter(filter -> filter.prefix("versioned"))
              .noncurrentVersionExpiration(
                  expiration -> expiration.noncurrentDays(1).newerNoncurrentVersions(1))
              .abortIncompleteMultipartUpload(abort -> abort.daysAfterInitiation(2))
              .build());
  static final PublicAccessBlockConfiguration PUBLIC_ACCESS_BLOCK =
      PublicAccessBlockConfiguration.builder()
          .blockPublicAcls(true)
          .ignorePublicAcls(false)
          .blockPublicPolicy(true)
          .restrictPublicBuckets(false)
          .build();

  private FeatureObjects() {}

  static String[] createDevOptions(String... furtherOptions) {
    return ObjectArrays.concat(DEV_OPTIONS, furtherOptions, String.class);
  }

  static void writeMasterKey(Path directory) throws IOException {
    Files.writeString(directory.resolve("master.key"), "0123456789abcdef".repeat(4) + "\n");
  }

  /** Returns a line for each version and delete marker. */
  static List<String> describeVersions(S3Client client, String bucket) {
    var listing = client.listObjectVersions(request -> request.bucket(bucket));
    return Stream.concat(
            listing.versions().stream()
                .map(
                    version ->
                        describeVersion(
                            version.key(),
                            version.versionId(),
                            version.isLatest(),
                            version.lastModified(),
                            version.eTag() + " " + version.size())),
            listing.deleteMarkers().stream()
                .map(
                    marker ->
                        describeVersion(
                            marker.key(),
                            marker.versionId(),
                            marker.isLatest(),
                            marker.lastModified(),
                            "marker")))
        .toList();
  }

  private static String describeVersion(
      String key, String versionId, boolean isLatest, Instant date, String content) {
    return "%s %s %s %s %s".formatted(key, versionId, isLatest, date, content);
  }

  private static byte[] createCustomerKey() {
    return "customer".repeat(4).getBytes(UTF_8);
  }
}

package io.homeward.integration.s3;

import static io.homeward.integration.harness.TestCluster.waitUntil;
import static io.homeward.integration.s3.VersionedBucket.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static software.amazon.awssdk.services.s3.model.BucketVersioningStatus.ENABLED;
import static software.amazon.awssdk.services.s3.model.BucketVersioningStatus.SUSPENDED;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import io.homeward.bench.BenchTarget;
import io.homeward.bench.workload.CheckedWorkload;
import io.homeward.bench.workload.WorkloadOptions;
import io.homeward.bench.workload.WorkloadResult;
import io.homeward.cli.ClusterFile;
import io.homeward.cli.HomewardCommand;
import io.homeward.integration.harness.CommandResult;
import io.homeward.integration.harness.TestCluster;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.s3.auth.Presigner;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeletedObject;
import software.amazon.awssdk.services.s3.model.MFADelete;
import software.amazon.awssdk.services.s3.model.ObjectAttributes;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Versioned buckets and {@code homeward undelete}, through the AWS SDK. */
class VersioningIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--regions", "sin,usw", "--set", "extents.grace_period=2s");

  private final S3Client client = CLUSTER.getClient("usw");

  @Test
  void keepsVersionsAndMarkersThroughEveryState() {
    VersionedBucket bucket = VersionedBucket.createBucket(CLUSTER, "states");
    assertThat(bucket.putText("k", "plain")).isNull();
    assertFails(
        "NotImplemented",
        () ->
            client.putBucketVersioning(
                request ->
                    request
                        .bucket("states")
                        .versioningConfiguration(
                            each -> each.status(ENABLED).mfaDelete(MFADelete.ENABLED))));
    assertThat(client.getBucketVersioning(request -> request.bucket("states")).status()).isNull();

    bucket.setStatus(ENABLED);
    assertThat(
            CLUSTER
                .getClient("sin")
                .getBucketVersioning(request -> request.bucket("states"))
                .status())
        .isEqualTo(ENABLED);
    String first = bucket.putText("k", "first");
    String marker = bucket.deleteVersion("k", null);

    for (S3Exception failure :
        List.of(
            assertFails("NoSuchKey", () -> bucket.getText("k", null)),
            assertFails("MethodNotAllowed", () -> bucket.getText("k", marker)))) {
      assertThat(failure.awsErrorDetails().sdkHttpResponse().headers())
          .containsEntry("x-amz-delete-marker", List.of("true"))
          .containsEntry("x-amz-version-id", List.of(marker));
    }
    assertThat(bucket.getText("k", "null")).isEqualTo("plain");
    assertThat(bucket.getText("k", first)).isEqualTo("first");
    assertThat(
            client
                .getObjectAttributes(
                    request ->
                        request
                            .bucket("states")
                            .key("k")
                            .versionId(first)
                            .objectAttributes(ObjectAttributes.OBJECT_SIZE))
                .versionId())
        .isEqualTo(first);
    assertFails("NoSuchVersion", () -> bucket.getText("other", first));
    assertFails("InvalidArgument", () -> bucket.getText("k", "1"));

    bucket.setStatus(SUSPENDED);
    assertThat(bucket.putText("k", "suspended")).isNull();
    assertThat(bucket.listVersionIds("")).containsExactly("null", first);
    assertThat(client.headObject(request -> request.bucket("states").key("k")).versionId())
        .isEqualTo("null");
    assertThat(bucket.deleteVersion("k", null)).isEqualTo("null");
    bucket.deleteVersion("k", first);
    assertFails("BucketNotEmpty", () -> client.deleteBucket(request -> request.bucket("states")));

    assertThat(
            client
                .deleteObjects(
                    request ->
                        request
                            .bucket("states")
                            .delete(
                                batch ->
                                    batch.objects(
                                        createIdentifier("k", "null"),
                                        createIdentifier("k", marker))))
                .deleted())
        .extracting(DeletedObject::deleteMarker, DeletedObject::deleteMarkerVersionId)
        .containsExactly(tuple(true, "null"), tuple(true, marker));
    client.deleteBucket(request -> request.bucket("states"));
  }

  @Test
  void selectsNoVersionByTheIdOfAnotherKey() {
    VersionedBucket bucket = createVersionedBucket("ids").withClient(CLUSTER.getClient("sin"));
    String versionId = bucket.putText("k", "kept");
    List<String> otherIds = new ArrayList<>();
    // Each shard numbers its versions by itself, so these reach the number that "k" has.
    for (int index = 0; index < 200; index++) {
      otherIds.add(bucket.putText("other-" + index, ""));
    }

    otherIds.forEach(otherId -> bucket.deleteVersion("k", otherId));

    assertThat(bucket.listVersionIds("k")).containsExactly(versionId);
    assertThat(otherIds).doesNotHaveDuplicates();
  }

  @Test
  void refusesAnEmptyVersionId() {
    VersionedBucket bucket = createVersionedBucket("empty-id");
    bucket.putText("k", "kept");

    assertFails("InvalidArgument", () -> bucket.getText("k", ""));
    assertFails("InvalidArgument", () -> bucket.deleteVersion("k", ""));
    assertFails(
        "InvalidArgument",
        () ->
            client.copyObject(
                request ->
                    request
                        .sourceBucket("empty-id")
                        .sourceKey("k")
                        .sourceVersionId("")
                        .destinationBucket("empty-id")
                        .destinationKey("other")));
    assertThat(bucket.getText("k", null)).isEqualTo("kept");
  }

  @Test
  void copiesVersions() {
    VersionedBucket bucket = createVersionedBucket("copies");
    String first = bucket.putText("k", "first");
    String second = bucket.putText("k", "second");
    String marker = bucket.deleteVersion("k", null);

    assertFails(
        "InvalidRequest",
        () ->
            client.copyObject(
                request ->
                    request
                        .sourceBucket("copies")
                        .sourceKey("k")
                        .sourceVersionId(marker)
                        .destinationBucket("copies")
                        .destinationKey("other")));
    var copy =
        client.copyObject(
            request ->
                request
                    .sourceBucket("copies")
                    .sourceKey("k")
                    .sourceVersionId(first)
                    .destinationBucket("copies")
                    .destinationKey("k")
                    .ifNoneMatch("*"));

    assertThat(copy.copySourceVersionId()).isEqualTo(first);
    assertThat(bucket.listVersionIds("")).containsExactly(copy.versionId(), second, first);
    assertThat(bucket.getText("k", null)).isEqualTo("first");
    assertThat(client.headObject(request -> request.bucket("copies").key("k")).metadata())
        .containsEntry("text", "first");
  }

  @Test
  void answersNoDateConditionWithAVersionThatWasDeleted() {
    VersionedBucket bucket = createVersionedBucket("dates");
    bucket.putText("k", "first");
    Instant firstDate =
        client.headObject(request -> request.bucket("dates").key("k")).lastModified();
    waitUntil(
        "the next second", () -> assertThat(Instant.now()).isAfter(firstDate.plusMillis(1100)));
    String second = bucket.putText("k", "second");
    Instant secondDate =
        client.headObject(request -> request.bucket("dates").key("k")).lastModified();

    bucket.deleteVersion("k", second);

    assertThat(
            client
                .getObjectAsBytes(
                    request -> request.bucket("dates").key("k").ifModifiedSince(secondDate))
                .asUtf8String())
        .isEqualTo("first");
    assertFails(
        "PreconditionFailed",
        () ->
            client.getObjectAsBytes(
                request -> request.bucket("dates").key("k").ifUnmodifiedSince(secondDate)));
    assertThat(
            client
                .getObjectAsBytes(
                    request -> request.bucket("dates").key("k").ifUnmodifiedSince(firstDate))
                .asUtf8String())
        .isEqualTo("first");
  }

  @Test
  void pagesThroughVersionsWhileTheyAreDeleted() {
    VersionedBucket bucket =
        VersionedBucket.createBucket(CLUSTER, "pages").withClient(CLUSTER.getClient("sin"));
    bucket.putText("c", "plain");
    bucket.setStatus(ENABLED);
    List.of("a", "a", "b/", "b/", "b/1", "c", "d").forEach(key -> bucket.putText(key, key));
    List<String> names = new ArrayList<>();

    for (var page :
        bucket
            .client()
            .listObjectVersionsPaginator(
                request -> request.bucket("pages").delimiter("/").maxKeys(1))) {
      page.commonPrefixes().forEach(prefix -> names.add(prefix.prefix()));
      for (ObjectVersion version : page.versions()) {
        names.add(version.key());
        bucket.deleteVersion(version.key(), version.versionId());
      }
      assertThat(names).hasSizeLessThan(10);
    }

    assertThat(names).containsExactly("a", "a", "b/", "c", "c", "d");
  }

  @Test
  void needsTheActionDeleteVersionOnlyInAVersionedBucket() {
    VersionedBucket bucket = VersionedBucket.createBucket(CLUSTER, "rights");
    try (S3Client application = createClient("rights", "read,write,delete,list");
        S3Client janitor = createClient("rights", "delete-version");
        S3Client manager = createClient("rights", "manage")) {
      VersionedBucket limited = bucket.withClient(application);
      bucket.putText("k", "deleted");
      limited.deleteVersion("k", "null");
      assertThat(bucket.listVersionIds("")).isEmpty();
      bucket.putText("k", "plain");
      assertFails("AccessDenied", () -> limited.setStatus(ENABLED));
      bucket.setStatus(ENABLED);
      String first = bucket.putText("k", "first");

      assertFails("AccessDenied", () -> limited.deleteVersion("k", "null"));
      assertFails("AccessDenied", () -> limited.deleteVersion("k", first));
      var batch =
          application.deleteObjects(
              request ->
                  request
                      .bucket("rights")
                      .delete(
                          each ->
                              each.objects(
                                  createIdentifier("k", "null"),
                                  createIdentifier("k", first),
                                  createIdentifier("k", null))));
      assertThat(batch.errors())
          .extracting(S3Error::code)
          .containsExactly("AccessDenied", "AccessDenied");
      assertThat(batch.deleted()).extracting(DeletedObject::deleteMarker).containsExactly(true);
      assertThat(bucket.listVersionIds("")).containsExactly(first, "null");

      bucket.withClient(janitor).deleteVersion("k", first);
      bucket.withClient(manager).deleteVersion("k", "null");
      assertThat(bucket.listVersionIds("")).isEmpty();
    }
  }

  @Test
  void showsOnlyTheCurrentVersionToThePublicAndToAPresignedUrl()
      throws IOException, InterruptedException {
    VersionedBucket bucket = VersionedBucket.createBucket(CLUSTER, "public");
    client.putBucketPolicy(
        request ->
            request
                .bucket("public")
                .policy(
                    """
        {"Statement": [{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject",
          "Resource": "arn:aws:s3:::public/*"}]}"""));
    bucket.putText("k", "plain");
    String publicUrl = CLUSTER.getEndpoint("usw") + "/public/k";
    waitUntil(
        "the policy",
        () -> assertThat(sendGet(publicUrl + "?versionId=null").body()).isEqualTo("plain"));
    bucket.setStatus(ENABLED);
    String first = bucket.putText("k", "first");
    bucket.putText("k", "second");
    ClusterFile file = CLUSTER.readClusterFile();
    var presigner =
        new Presigner(
            AccessKey.newBuilder().setId(file.accessKey()).setSecret(file.secretKey()).build(),
            Instant.now(),
            Duration.ofHours(1));
    URI endpoint = CLUSTER.getEndpoint("usw");

    assertThat(sendGet(publicUrl).body()).isEqualTo("second");
    for (String url :
        List.of(
            publicUrl + "?versionId=null",
            publicUrl + "?versionId=" + first,
            presigner.createUrl(HttpMethod.GET, endpoint, "public", "k") + "&versionId=" + first)) {
      assertThat(sendGet(url).statusCode()).isEqualTo(403);
    }
    assertThat(
            sendGet(
                    presigner.createUrl(
                        HttpMethod.GET, endpoint, "public", "k", Map.of("versionId", first)))
                .body())
        .isEqualTo("first");
  }

  @Test
  void undeletesAndUndoesOverwritesUnderAPrefix() {
    VersionedBucket bucket =
        VersionedBucket.createBucket(CLUSTER, "undelete").withClient(CLUSTER.getClient("sin"));
    assertThat(CLUSTER.run("undelete", "undelete", "--as-of", "1h").errors())
        .contains("must be enabled");
    String oddKey = "in/a b+%?/../\uD83C\uDFAC";
    bucket.putText(oddKey, "old");
    bucket.setStatus(ENABLED);
    List.of("in/deleted", "in/both", "out").forEach(key -> bucket.putText(key, "old"));
    bucket.putParts("in/parts", "old");
    var original =
        client.headObject(
            request -> request.bucket("undelete").key("in/parts").checksumMode("ENABLED"));
    assertThat(original.contentDisposition()).contains("\u00e9");
    String asOf = markTime();
    List.of(oddKey, "in/both", "in/parts", "in/created").forEach(key -> bucket.putText(key, "new"));
    List.of("in/deleted", "in/deleted", "in/both", "out")
        .forEach(key -> bucket.deleteVersion(key, null));

    CommandResult dryRun =
        CLUSTER.run("undelete", "undelete", "--prefix", "in/", "--as-of", asOf, "--dry-run");
    assertThat(dryRun.assertSuccess().errors()).contains("4 to restore, 1 kept", "100%");
    assertFails("NoSuchKey", () -> bucket.getText("in/deleted", null));
    CLUSTER.run("undelete", "undelete", "--prefix", "in/", "--as-of", asOf).assertSuccess();

    assertThat(List.of(oddKey, "in/deleted", "in/both", "in/created"))
        .map(key -> bucket.getText(key, null))
        .containsExactly("old", "old", "old", "new");
    assertFails("NoSuchKey", () -> bucket.getText("out", null));
    assertThat(bucket.listVersionIds("in/deleted")).hasSize(1);
    var restored =
        client.headObject(
            request -> request.bucket("undelete").key("in/parts").checksumMode("ENABLED"));
    assertThat(
            List.of(
                restored.eTag(),
                restored.checksumCRC32(),
                restored.contentType(),
                restored.contentDisposition(),
                restored.metadata()))
        .isEqualTo(
            List.of(
                original.eTag(),
                original.checksumCRC32(),
                "video/mp4",
                original.contentDisposition(),
                original.metadata()));
    List<String> versionIds = bucket.listVersionIds("");
    CLUSTER.run("undelete", "undelete", "--prefix", "in/", "--as-of", asOf).assertSuccess();
    assertThat(bucket.listVersionIds("")).isEqualTo(versionIds);
  }

  @Test
  void undeleteRestoresNoPredecessorOfADestroyedVersion() {
    VersionedBucket bucket = createVersionedBucket("gaps").withClient(CLUSTER.getClient("sin"));
    List<String> keys = List.of("by-id", "null-object", "null-marker", "intact");
    keys.forEach(key -> bucket.putText(key, "old"));
    String destroyedId = bucket.putText("by-id", "destroyed");
    bucket.setStatus(SUSPENDED);
    bucket.putText("null-object", "destroyed");
    bucket.deleteVersion("null-marker", null);
    String asOf = markTime();
    keys.forEach(key -> bucket.putText(key, "new"));
    bucket.deleteVersion("by-id", destroyedId);
    bucket.setStatus(ENABLED);

    CommandResult result = CLUSTER.run("undelete", "gaps", "--as-of", asOf);

    assertThat(keys)
        .map(key -> bucket.getText(key, null))
        .containsExactly("new", "new", "new", "old");
    assertThat(result.errors()).contains("1 restored, 3 kept because their version");
    assertThat(result.exitCode()).isOne();
  }

  @Test
  void undeleteRestoresNoVersionThatWasNoncurrentAtThatTime() {
    VersionedBucket bucket = createVersionedBucket("periods").withClient(CLUSTER.getClient("sin"));
    List<String> keys = List.of("overwritten", "untouched");
    keys.forEach(key -> bucket.putText(key, "old"));
    String earlyTime = markTime();
    Map<String, String> ids = Maps.toMap(keys, key -> bucket.putText(key, "destroyed"));
    String asOf = markTime();
    ids.forEach(bucket::deleteVersion);
    bucket.putText("overwritten", "new");

    CommandResult result = CLUSTER.run("undelete", "periods", "--as-of", asOf);

    assertThat(bucket.getText("overwritten", null)).isEqualTo("new");
    assertThat(result.errors()).contains("2 kept because their version");
    assertThat(result.exitCode()).isOne();
    CLUSTER.run("undelete", "periods", "--as-of", earlyTime).assertSuccess();
    assertThat(bucket.getText("overwritten", null)).isEqualTo("old");
  }

  @Test
  void undeleteCountsNoMarkerThatItRemovedAsADestroyedVersion() {
    VersionedBucket bucket = createVersionedBucket("again").withClient(CLUSTER.getClient("sin"));
    bucket.putText("key", "old");
    String presentTime = markTime();
    bucket.deleteVersion("key", null);
    bucket.deleteVersion("key", null);
    String deletedTime = markTime();
    CLUSTER.run("undelete", "again", "--as-of", presentTime).assertSuccess();
    String restoredTime = markTime();

    for (String asOf : List.of(presentTime, restoredTime)) {
      bucket.deleteVersion("key", null);
      CLUSTER.run("undelete", "again", "--as-of", asOf).assertSuccess();
      assertThat(bucket.getText("key", null)).isEqualTo("old");
    }
    bucket.putText("key", "new");
    CLUSTER.run("undelete", "again", "--as-of", deletedTime).assertSuccess();

    assertThat(bucket.getText("key", null)).isEqualTo("new");
  }

  @Test
  void undeleteReportsConcurrentWritesAndKeepsThem() {
    VersionedBucket bucket = createVersionedBucket("race").withClient(CLUSTER.getClient("sin"));
    List.of("a", "before-listing", "deleted", "same-bytes")
        .forEach(key -> bucket.putText(key, "old"));
    bucket.putParts("parts", "old");
    String asOf = markTime();
    List.of("a", "before-listing", "parts", "same-bytes")
        .forEach(key -> bucket.putText(key, "bad"));
    bucket.deleteVersion("deleted", null);
    // The notices begin before the first listing, and the output after the last.
    var notices = new ObservedWriter(() -> bucket.putText("before-listing", "concurrent"));
    var output =
        new ObservedWriter(
            () -> {
              List.of("deleted", "parts").forEach(key -> bucket.putText(key, "concurrent"));
              bucket.putText("same-bytes", "bad");
            });

    int exitCode =
        HomewardCommand.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(notices))
            .execute(
                "undelete",
                "race",
                "--as-of",
                asOf,
                "--concurrency",
                "1",
                "--dir",
                CLUSTER.getDirectory().toString());

    assertThat(exitCode).isOne();
    assertThat(notices.toString()).contains("1 restored, 4 skipped because of a newer write");
    assertThat(List.of("a", "before-listing", "deleted", "parts", "same-bytes"))
        .map(key -> bucket.getText(key, null))
        .containsExactly("old", "concurrent", "concurrent", "concurrent", "bad");
    assertThat(client.listMultipartUploads(request -> request.bucket("race")).uploads()).isEmpty();
  }

  @Test
  void undeleteRemovesNoMarkerOfAKeyThatChangedAfterItsListing() {
    VersionedBucket bucket = createVersionedBucket("markers").withClient(CLUSTER.getClient("sin"));
    List<String> keys = List.of("a", "deleted-again", "destroyed");
    keys.forEach(key -> bucket.putText(key, "older"));
    String destroyedId = bucket.putText("destroyed", "expected");
    String asOf = markTime();
    keys.forEach(key -> bucket.deleteVersion(key, null));
    var output =
        new ObservedWriter(
            () -> {
              bucket.deleteVersion("deleted-again", null);
              bucket.deleteVersion("destroyed", destroyedId);
            });

    int exitCode =
        HomewardCommand.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(new StringWriter()))
            .execute(
                "undelete",
                "markers",
                "--as-of",
                asOf,
                "--concurrency",
                "1",
                "--dir",
                CLUSTER.getDirectory().toString());

    assertThat(output.toString())
        .contains(
            "a\",\"outcome\":\"restored",
            "deleted-again\",\"outcome\":\"newer_write",
            "destroyed\",\"outcome\":\"version_destroyed");
    assertThat(exitCode).isOne();
    assertFails("NoSuchKey", () -> bucket.getText("destroyed", null));
  }

  @Test
  void undeleteRestoresTheTagsOfEqualBytes() {
    createVersionedBucket("tags");
    Consumer<String> putTagged =
        tags ->
            client.putObject(
                put -> put.bucket("tags").key("k").tagging(tags), RequestBody.fromString("clip"));
    putTagged.accept("state=keep");
    String asOf = markTime();
    putTagged.accept("state=temporary");

    CLUSTER.run("undelete", "tags", "--as-of", asOf).assertSuccess();

    assertThat(client.getObjectTagging(get -> get.bucket("tags").key("k")).tagSet())
        .singleElement()
        .matches(tag -> tag.value().equals("keep"));
  }

  @Test
  void losesNoVersionInALeaderFailureAPartitionAndAPowerCut() {
    createVersionedBucket("faults");
    BenchTarget target =
        BenchTarget.readClusterFile(CLUSTER.getDirectory().resolve(ClusterFile.NAME))
            .withBucket("faults");
    try (var workload =
        CheckedWorkload.start(
            target,
            WorkloadOptions.DEFAULTS.withRate(60).withSizes(200_000, 0.01).withVersions(true))) {
      workload.awaitAcknowledgedWrites(100);
      CLUSTER.kill("sin-1", "sin-2", "usw-1");
      workload.awaitAcknowledgedWrites(100);
      CLUSTER.partition("sin", "usw");
      CLUSTER.start("sin-1", "sin-2", "usw-1");
      CLUSTER.heal();
      workload.awaitAcknowledgedWrites(100);
      CLUSTER.kill("sin");
      CLUSTER.start("sin");
      workload.awaitAcknowledgedWrites(100);
      WorkloadResult result = workload.finish();

      result.assertConsistent();
      assertThat(result.countOutcomes())
          .containsKeys("GET_VERSION OK", "DELETE_VERSION OK", "LIST_VERSIONS OK");
    }
    CLUSTER.waitForDrain();
    CLUSTER.waitForCleanFsck();
  }

  /** Runs an action when it first receives text. */
  private static final class ObservedWriter extends StringWriter {
    private final Runnable action;

    ObservedWriter(Runnable action) {
      this.action = action;
    }

    @Override
    public void write(String text, int offset, int length) {
      if (getBuffer().isEmpty()) {
        action.run();
      }
      super.write(text, offset, length);
    }
  }

  /** Returns a time with a fraction, after all earlier writes and before all later ones. */
  private static String markTime() {
    Instant time = Instant.ofEpochMilli((System.currentTimeMillis() + 50) | 1);
    waitUntil("a later time", () -> assertThat(Instant.now()).isAfter(time.plusMillis(50)));
    return time.toString();
  }

  private static VersionedBucket createVersionedBucket(String name) {
    VersionedBucket bucket = VersionedBucket.createBucket(CLUSTER, name);
    bucket.setStatus(ENABLED);
    return bucket;
  }

  private static S3Client createClient(String bucket, String actions) {
    JsonNode key =
        CLUSTER
            .run("key", "create", "--bucket", bucket, "--actions", actions, "--json")
            .parseJson();
    return CLUSTER
        .createClientBuilder("usw")
        .credentialsProvider(
            StaticCredentialsProvider.create(
                AwsBasicCredentials.create(
                    key.required("access_key").asText(), key.required("secret_key").asText())))
        .build();
  }

  private static ObjectIdentifier createIdentifier(String key, String versionId) {
    return ObjectIdentifier.builder().key(key).versionId(versionId).build();
  }

  private static HttpResponse<String> sendGet(String url) throws IOException, InterruptedException {
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(
          HttpRequest.newBuilder(URI.create(url)).build(), HttpResponse.BodyHandlers.ofString());
    }
  }
}

package io.homeward.integration.events;

import static io.homeward.integration.events.EventReceiver.createRule;
import static io.homeward.integration.events.EventReceiver.putRules;
import static io.homeward.integration.harness.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.homeward.bench.BenchTarget;
import io.homeward.bench.history.EventChecker;
import io.homeward.bench.history.Operation;
import io.homeward.bench.history.ReceivedEvent;
import io.homeward.bench.workload.CheckedWorkload;
import io.homeward.bench.workload.WorkloadOptions;
import io.homeward.cli.ClusterFile;
import io.homeward.integration.harness.CommandResult;
import io.homeward.integration.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.Event;
import software.amazon.awssdk.services.s3.model.FilterRule;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.QueueConfiguration;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Events from S3 requests to webhooks and to Kafka. */
class EventsIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster("--regions", "sin,usw");

  private final S3Client client = CLUSTER.getClient("usw");
  @AutoClose private final EventReceiver receiver = new EventReceiver();

  EventsIT() throws IOException {}

  @Test
  void describesEachKindOfChangeAsAmazonDoes() {
    String bucket = createBucket("kinds");
    QueueConfiguration rule =
        createRule(receiver.addTarget(CLUSTER, "kinds", "--token", "s3cret"))
            .id("clips")
            .events(Event.S3_OBJECT_CREATED, Event.S3_OBJECT_REMOVED, Event.S3_OBJECT_TAGGING)
            .filter(
                filter ->
                    filter.key(
                        key ->
                            key.filterRules(
                                createFilter("prefix", "cam+1/"), createFilter("suffix", ".mp4"))))
            .build();
    putRules(CLUSTER, bucket, rule);
    assertThat(
            CLUSTER
                .getClient("sin")
                .getBucketNotificationConfiguration(request -> request.bucket(bucket))
                .queueConfigurations())
        .containsExactly(rule);

    putText(bucket, "cam 2/a.mp4");
    putText(bucket, "cam 1/a.jpg");
    PutObjectResponse put = putText(bucket, "cam 1/a@b.mp4");
    client.copyObject(
        request ->
            request
                .sourceBucket(bucket)
                .sourceKey("cam 1/a.jpg")
                .destinationBucket(bucket)
                .destinationKey("cam 1/copy.mp4"));
    String partsEtag = putOnePart(bucket, "cam 1/parts.mp4");
    client.putObjectTagging(
        request ->
            request
                .bucket(bucket)
                .key("cam 1/parts.mp4")
                .tagging(tagging -> tagging.tagSet(List.of())));
    client.deleteObjectTagging(request -> request.bucket(bucket).key("cam 1/parts.mp4"));
    client.deleteObjects(
        request ->
            request
                .bucket(bucket)
                .delete(
                    batch ->
                        batch
                            .quiet(true)
                            .objects(
                                identifyKey("cam 1/copy.mp4"), identifyKey("cam 1/missing.mp4"))));
    enableVersioning(bucket);
    String marker =
        client.deleteObject(request -> request.bucket(bucket).key("cam 1/parts.mp4")).versionId();
    client.deleteObject(request -> request.bucket(bucket).key("cam 1/parts.mp4").versionId(marker));
    putRules(CLUSTER, bucket);
    putText(bucket, "cam 1/late.mp4");
    waitForDelivery(bucket);

    assertThat(receiver.describeEvents())
        .containsExactlyInAnyOrder(
            "ObjectCreated:Put cam+1/a%40b.mp4",
            "ObjectCreated:Copy cam+1/copy.mp4",
            "ObjectCreated:CompleteMultipartUpload cam+1/parts.mp4",
            "ObjectTagging:Put cam+1/parts.mp4",
            "ObjectTagging:Delete cam+1/parts.mp4",
            "ObjectRemoved:Delete cam+1/copy.mp4",
            "ObjectRemoved:Delete cam+1/missing.mp4",
            "ObjectRemoved:DeleteMarkerCreated cam+1/parts.mp4",
            "ObjectRemoved:Delete cam+1/parts.mp4");
    assertThat(receiver.requests)
        .allMatch(
            request ->
                request.records().size() == 1 && request.authorization().equals("Bearer s3cret"));
    JsonNode created = findRecord("ObjectCreated:Put");
    assertThat(created.at("/s3/object/size").asLong()).isEqualTo(4);
    assertThat('"' + created.at("/s3/object/eTag").asText() + '"').isEqualTo(put.eTag());
    assertThat(created.at("/s3/object").has("versionId")).isFalse();
    assertThat(created.at("/s3/configurationId").asText()).isEqualTo("clips");
    assertThat(created.at("/s3/bucket/name").asText()).isEqualTo(bucket);
    assertThat(created.at("/responseElements/x-amz-request-id").asText())
        .isEqualTo(put.responseMetadata().requestId());
    assertThat(created.at("/userIdentity/principalId").asText())
        .isEqualTo(CLUSTER.readClusterFile().accessKey());
    assertThat(created.at("/requestParameters/sourceIPAddress").asText()).isEqualTo("127.0.0.1");
    assertThat(created.at("/awsRegion").asText()).isEqualTo("sin");
    assertThat(
            '"'
                + findRecord("ObjectCreated:CompleteMultipartUpload").at("/s3/object/eTag").asText()
                + '"')
        .isEqualTo(partsEtag);
    JsonNode removed = findRecord("ObjectRemoved:DeleteMarkerCreated").at("/s3/object");
    assertThat(removed.get("versionId").asText()).isEqualTo(marker);
    assertThat(removed.has("size") || removed.has("eTag")).isFalse();
  }

  @Test
  void definesTargetsAndRefusesWhatWouldLoseEvents() {
    String bucket = createBucket("targets");
    assertThatThrownBy(() -> putRules(CLUSTER, bucket, createRule("arn:aws:sqs:::defined").build()))
        .isInstanceOfSatisfying(
            S3Exception.class,
            e -> assertThat(e.awsErrorDetails().errorCode()).isEqualTo("InvalidArgument"));
    putRules(
        CLUSTER,
        bucket,
        createRule(receiver.addTarget(CLUSTER, "defined", "--token", "hidden-token")).build());

    assertThat(runTargetCommand("list", "--json").output())
        .contains("arn:aws:sqs:::defined", bucket)
        .doesNotContain("hidden-token");
    assertThat(runTargetCommand("remove", "defined").errors()).contains("buckets=[targets]");
    assertThatThrownBy(() -> receiver.addTarget(CLUSTER, "defined"))
        .hasMessageContaining("--replace");
    putText(bucket, "key");
    client.deleteObject(request -> request.bucket(bucket).key("key"));
    client.deleteBucket(request -> request.bucket(bucket));
    waitForDelivery(bucket);
    runTargetCommand("remove", "defined").assertSuccess();

    assertThat(receiver.describeEvents())
        .containsExactlyInAnyOrder("ObjectCreated:Put key", "ObjectRemoved:Delete key");
    assertThat(runTargetCommand("list").output()).doesNotContain("defined");
  }

  @Test
  void backfillSendsExistingObjectsInBatches() {
    String bucket = createBucket("backfill");
    List<String> keys = IntStream.range(0, 24).mapToObj(index -> "key" + index).toList();
    keys.parallelStream().forEach(key -> putText(bucket, key));
    putRules(
        CLUSTER,
        bucket,
        createRule(receiver.addTarget(CLUSTER, "batches", "--batch-size", "5")).build());

    runTargetCommand("reattach", "batches", "--bucket", bucket, "--backfill").assertSuccess();
    waitForDelivery(bucket);

    assertThat(receiver.describeEvents())
        .hasSameElementsAs(keys.stream().map(key -> "ObjectCreated:Put " + key).toList());
    assertThat(receiver.listRecords())
        .allMatch(record -> record.at("/homeward/isBackfill").asBoolean());
    assertThat(receiver.requests.stream().mapToInt(request -> request.records().size()).max())
        .hasValue(5);
  }

  @Test
  void deliversEveryCommitAcrossLeaderKillsWhileAnotherTargetIsDown() throws Exception {
    String bucket = createBucket("faults");
    enableVersioning(bucket);
    try (var failing = new EventReceiver()) {
      failing.statusCode = 503;
      putRules(
          CLUSTER,
          bucket,
          createRule(receiver.addTarget(CLUSTER, "up")).build(),
          createRule(failing.addTarget(CLUSTER, "down")).build());

      BenchTarget target =
          BenchTarget.readClusterFile(CLUSTER.getDirectory().resolve(ClusterFile.NAME))
              .withBucket(bucket);
      List<Operation> history;
      try (var workload =
          CheckedWorkload.start(
              target,
              WorkloadOptions.DEFAULTS.withRate(60).withSizes(50_000, 0.01).withVersions(true))) {
        for (int shardId = 1; shardId <= 2; shardId++) {
          workload.awaitAcknowledgedWrites(30);
          CLUSTER.waitForHealthyGroups();
          String leader = awaitLeaderName(shardId);
          CLUSTER.kill(leader);
          workload.awaitAcknowledgedWrites(30);
          CLUSTER.start(leader);
        }
        workload.stopLoad();
        history = workload.getHistory();
      }

      waitUntil(
          "the healthy target's events",
          () -> assertThat(findViolations(history, receiver)).isEmpty());
      waitUntil(
          "the status of the failing target",
          () -> {
            JsonNode down = listSubscribers(bucket).getFirst();
            assertThat(down.get("last_error").asText()).contains("status=503");
            assertThat(down.get("lag_seconds").asDouble()).isPositive();
            assertThat(down.get("pending_count").asLong()).isGreaterThanOrEqualTo(120);
          });
      failing.statusCode = 200;
      waitForDelivery(bucket);
      assertThat(findViolations(history, receiver)).isEmpty();
      assertThat(findViolations(history, failing)).isEmpty();
    }
  }

  @Test
  void kafkaReceivesEachKeysEventsInOrderOnceItsBrokerStarts(@TempDir Path directory)
      throws Exception {
    String bucket = createBucket("kafka");
    try (var broker = new KafkaBroker(directory)) {
      String arn =
          runTargetCommand(
                  "add", "kafka", "--kafka", broker.getAddress(), "--topic", "clips", "--json")
              .parseJson()
              .get("arn")
              .asText();
      putRules(CLUSTER, bucket, createRule(arn).build());
      putText(bucket, "a b");
      client.deleteObject(request -> request.bucket(bucket).key("a b"));
      waitUntil(
          "a failed delivery", () -> assertThat(getLastError(bucket)).contains("topic=clips"));

      broker.start();
      putOnePart(bucket, "a b");
      waitForDelivery(bucket);

      List<String> eventNames = new ArrayList<>();
      for (ConsumerRecord<String, String> record : broker.readTopic("clips")) {
        assertThat(record.key()).isEqualTo("kafka/a b");
        eventNames.add(
            new ObjectMapper().readTree(record.value()).at("/Records/0/eventName").asText());
      }
      assertThat(eventNames.stream().distinct())
          .containsExactly(
              "ObjectCreated:Put", "ObjectRemoved:Delete", "ObjectCreated:CompleteMultipartUpload");
      assertDeliveryOverTlsAndSasl(broker, bucket);
      putRules(CLUSTER, bucket);
      runTargetCommand("remove", "kafka").assertSuccess();
    }
  }

  private void assertDeliveryOverTlsAndSasl(KafkaBroker broker, String bucket) throws IOException {
    useSecureListener(broker, KafkaBroker.PASSWORD, /* trustsBroker= */ false);
    waitUntil(
        "a refused certificate",
        () -> {
          // A leader may still have the previous target.
          putText(bucket, "secure");
          assertThat(getLastError(bucket)).contains("certification path");
        });
    useSecureListener(broker, "wrong", /* trustsBroker= */ true);
    waitUntil(
        "a refused password",
        () -> assertThat(getLastError(bucket)).contains("Authentication failed"));
    int recordCount = broker.readTopic("clips").size();

    useSecureListener(broker, KafkaBroker.PASSWORD, /* trustsBroker= */ true);

    waitForDelivery(bucket);
    assertThat(broker.readTopic("clips"))
        .hasSizeGreaterThan(recordCount)
        .last()
        .returns("kafka/secure", ConsumerRecord::key);
  }

  private void useSecureListener(KafkaBroker broker, String password, boolean trustsBroker)
      throws IOException {
    Path file = CLUSTER.getDirectory().resolve("kafka.properties");
    broker.writeClientProperties(file, password, trustsBroker);
    runTargetCommand(
            "add",
            "kafka",
            "--replace",
            "--kafka=" + broker.getSecureAddress(),
            "--topic=clips",
            "--kafka-properties=" + file)
        .assertSuccess();
  }

  private String getLastError(String bucket) {
    return listSubscribers(bucket).getFirst().get("last_error").asText();
  }

  /** On a slow machine, a shard can lose its leader between two calls of {@code status}. */
  private static String awaitLeaderName(int shardId) {
    var name = new AtomicReference<String>();
    waitUntil(
        "a leader",
        () -> {
          name.set(CLUSTER.getStatus().at("/groups/%d/leader".formatted(shardId)).textValue());
          assertThat(name.get()).isNotNull();
        });
    return name.get();
  }

  private String createBucket(String name) {
    client.createBucket(request -> request.bucket(name));
    return name;
  }

  private void enableVersioning(String bucket) {
    client.putBucketVersioning(
        request ->
            request
                .bucket(bucket)
                .versioningConfiguration(each -> each.status(BucketVersioningStatus.ENABLED)));
  }

  private PutObjectResponse putText(String bucket, String key) {
    return client.putObject(
        request -> request.bucket(bucket).key(key), RequestBody.fromString("text"));
  }

  /** Returns the object's ETag. */
  private String putOnePart(String bucket, String key) {
    String uploadId =
        client.createMultipartUpload(request -> request.bucket(bucket).key(key)).uploadId();
    String etag =
        client
            .uploadPart(
                request -> request.bucket(bucket).key(key).uploadId(uploadId).partNumber(1),
                RequestBody.fromString("part"))
            .eTag();
    CompletedPart part = CompletedPart.builder().partNumber(1).eTag(etag).build();
    return client
        .completeMultipartUpload(
            request ->
                request
                    .bucket(bucket)
                    .key(key)
                    .uploadId(uploadId)
                    .multipartUpload(upload -> upload.parts(part)))
        .eTag();
  }

  private static List<String> findViolations(List<Operation> history, EventReceiver source) {
    return EventChecker.findViolations(
        history, source.listRecords().stream().map(ReceivedEvent::parseRecord).toList());
  }

  private JsonNode findRecord(String eventName) {
    return receiver.listRecords().stream()
        .filter(record -> record.get("eventName").asText().equals(eventName))
        .findFirst()
        .orElseThrow();
  }

  private static List<JsonNode> listSubscribers(String bucket) {
    return CLUSTER
        .getStatus()
        .get("subscribers")
        .valueStream()
        .filter(each -> each.get("bucket").asText().equals(bucket))
        .toList();
  }

  private static void waitForDelivery(String bucket) {
    waitUntil(
        "empty queues",
        () -> {
          assertThat(CLUSTER.getStatus().get("groups"))
              .allMatch(group -> group.hasNonNull("leader"));
          assertThat(listSubscribers(bucket))
              .allMatch(
                  each ->
                      each.get("pending_count").asLong(-1) == 0
                          && !each.get("is_backfilling").asBoolean());
        });
  }

  private static CommandResult runTargetCommand(String... arguments) {
    return CLUSTER.run(
        Stream.concat(Stream.of("notification-target"), Stream.of(arguments))
            .toArray(String[]::new));
  }

  private static FilterRule createFilter(String name, String value) {
    return FilterRule.builder().name(name).value(value).build();
  }

  private static ObjectIdentifier identifyKey(String key) {
    return ObjectIdentifier.builder().key(key).build();
  }
}

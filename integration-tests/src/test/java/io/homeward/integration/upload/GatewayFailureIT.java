package io.homeward.integration.upload;

import static io.homeward.integration.harness.TestCluster.BUCKET;
import static io.homeward.integration.harness.TestCluster.waitUntil;
import static io.homeward.integration.upload.Contents.createContent;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.bench.BenchTarget;
import io.homeward.bench.workload.CheckedWorkload;
import io.homeward.bench.workload.WorkloadOptions;
import io.homeward.integration.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompletedMultipartUpload;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.Part;

/** A gateway dies or stalls at each step of an upload: no wrong answer, and no leaked space. */
class GatewayFailureIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--regions", "sin,usw",
          "--set", "extents.session_timeout=10s",
          "--set", "extents.grace_period=5s",
          "--set", "extents.erase_deadline=10s",
          "--set", "sin:log.debug_loggers=io.homeward.shard.leader.session.SessionRecovery",
          "--set", "usw-2:log.debug_loggers=io.homeward.gateway.upload.Upload",
          "--set", "usw-2:gateway.extent_idle_timeout=1h",
          "--set", "usw-2:gateway.max_extent_age=1h");

  /** Seals no extent by time, so only a recovery or a shutdown seals them. */
  private static final String GATEWAY = "usw-2";

  private static final int SIZE = 3_000_000;
  private static final int PART_SIZE = 5 << 20;
  private static final WorkloadOptions LOAD = WorkloadOptions.DEFAULTS.withRate(15);

  /** How far an upload has come when its gateway fails. */
  private enum Step {
    ADMITTED,
    BODY_PARTLY_SYNCED,
    COMMIT_IN_FLIGHT,
    REPLY_IN_FLIGHT;

    boolean hasWholeBody() {
      return this == COMMIT_IN_FLIGHT || this == REPLY_IN_FLIGHT;
    }

    byte[] createVersion(String version) {
      return createContent(name() + version, SIZE);
    }
  }

  @Test
  void killedGatewayLeavesWholeObjectsAndNoGarbage() throws Exception {
    try (var load = startLoad()) {
      Map<Step, SteppedRequest> uploads = failGatewayAtEachStep(CLUSTER::kill);
      for (SteppedRequest upload : uploads.values()) {
        upload.close();
      }
      waitForRecovery();
      assertEachKeyIsWhole();
      CLUSTER.start(GATEWAY);
      load.awaitAcknowledgedWrites(20);
      load.finish().assertConsistent();
    }
    assertNoSpaceIsLeaked();
  }

  @Test
  void gatewayThatWakesLateChangesNothing() throws Exception {
    try (var load = startLoad()) {
      Map<Step, SteppedRequest> uploads = failGatewayAtEachStep(CLUSTER::pause);
      waitForRecovery();
      assertEachKeyIsWhole();
      for (Step step : Step.values()) {
        CLUSTER.putObject("usw-1", step.name(), step.createVersion("later"));
      }

      CLUSTER.resume(GATEWAY);

      for (Step step : Step.values()) {
        try (SteppedRequest upload = uploads.get(step)) {
          // Its session was recovered, so the gateway can at most learn an earlier result.
          assertThat(upload.finish() == 200 && !step.hasWholeBody()).isFalse();
        }
        assertThat(CLUSTER.getObject("sin", step.name())).isEqualTo(step.createVersion("later"));
      }
      waitUntil(
          "the gateway to accept uploads again",
          () -> CLUSTER.putObject(GATEWAY, "after", createContent("after", 1000)));
      load.finish().assertConsistent();
    }
    assertNoSpaceIsLeaked();
  }

  @Test
  void multipartUploadResumesInAnotherRegionAndSurvivesLostReply() throws Exception {
    byte[] content = createContent("multipart", 2 * PART_SIZE + 1000);
    S3Client home = CLUSTER.getClient("sin");
    String uploadId =
        CLUSTER
            .getClient(GATEWAY)
            .createMultipartUpload(request -> request.bucket(BUCKET).key("video"))
            .uploadId();
    try (var load = startLoad()) {
      uploadPart(GATEWAY, uploadId, 1, content);
      try (var cutPart = startPart(uploadId, 2, content)) {
        cutPart.sendUpTo(PART_SIZE / 2);
        CLUSTER.putObject(GATEWAY, "marker", createContent("marker", 1000));
        CLUSTER.kill(GATEWAY);
      }

      List<Part> listed =
          home.listParts(request -> request.bucket(BUCKET).key("video").uploadId(uploadId)).parts();
      assertThat(listed).extracting(Part::partNumber).containsExactly(1);
      List<CompletedPart> parts = new ArrayList<>();
      parts.add(CompletedPart.builder().partNumber(1).eTag(listed.getFirst().eTag()).build());
      parts.add(uploadPart("sin", uploadId, 2, content));
      parts.add(uploadPart("sin", uploadId, 3, content));
      var completion =
          CompleteMultipartUploadRequest.builder()
              .bucket(BUCKET)
              .key("video")
              .uploadId(uploadId)
              .multipartUpload(upload -> upload.parts(parts))
              .build();
      String etag = completeWithoutReadingReply(completion);

      assertThat(home.completeMultipartUpload(completion).eTag()).isEqualTo(etag);
      CLUSTER.start(GATEWAY);
      load.finish().assertConsistent();
    }
    CLUSTER.restart(GATEWAY);
    deleteAllExcept("video");
    CLUSTER.waitForDrain();
    // A home region of five nodes keeps three copies.
    long liveBytes = 3L * content.length;
    // Up to a quarter of an encrypted extent may stay garbage.
    waitUntil(
        "compaction", () -> assertThat(sumStoredBytes()).isBetween(liveBytes, liveBytes * 4 / 3));
    // Beside a copy of the index, every released byte is compacted, so that a leaked one shows.
    Path indexCopy =
        Files.createDirectories(
            CLUSTER.getDataDirectory("sin-3").resolve("consensus/diverged/group-1-example"));
    waitUntil("the erasure", () -> assertThat(sumStoredBytes()).isEqualTo(liveBytes));
    Files.delete(indexCopy);
    assertThat(CLUSTER.getObject("usw", "video")).isEqualTo(content);
    assertNoSpaceIsLeaked();
  }

  private static CheckedWorkload startLoad() {
    var target = BenchTarget.readClusterFile(CLUSTER.getDirectory().resolve("cluster.json"));
    var load = CheckedWorkload.start(target, LOAD);
    load.awaitAcknowledgedWrites(10);
    return load;
  }

  /** Partitions hold one commit on its way home, and the reply to another on its way back. */
  private static Map<Step, SteppedRequest> failGatewayAtEachStep(Consumer<String> failNode)
      throws IOException {
    Map<Step, SteppedRequest> uploads = new EnumMap<>(Step.class);
    for (Step step : Step.values()) {
      CLUSTER.putObject("usw-1", step.name(), step.createVersion("old"));
    }
    for (Step step : Step.values()) {
      var upload =
          SteppedRequest.startPut(CLUSTER, GATEWAY, step.name(), step.createVersion("new"));
      upload.sendUpTo(step == Step.ADMITTED ? 0 : step.hasWholeBody() ? SIZE - 1 : SIZE / 2);
      uploads.put(step, upload);
    }
    // This upload's extent stays open, so only recovery can send it home.
    try (var marker = SteppedRequest.startPut(CLUSTER, GATEWAY, "marker", new byte[1000])) {
      assertThat(marker.finish()).isEqualTo(200);
    }
    String replacedEtag = readEtagAtHome(Step.REPLY_IN_FLIGHT);
    String oldEtag = readEtagAtHome(Step.COMMIT_IN_FLIGHT);
    CLUSTER.partitionOneWay("sin", "usw");
    uploads.get(Step.REPLY_IN_FLIGHT).sendRest();
    // The commit has taken effect, but the gateway does not know.
    waitUntil(
        "the commit to reach home",
        () -> assertThat(readEtagAtHome(Step.REPLY_IN_FLIGHT)).isNotEqualTo(replacedEtag));
    assertThat(uploads.get(Step.REPLY_IN_FLIGHT).hasResponse()).isFalse();
    CLUSTER.partition("sin", "usw");
    long commitCount = countSentCommits();
    uploads.get(Step.COMMIT_IN_FLIGHT).sendRest();
    // The commit has left the gateway, but has not arrived.
    waitUntil(
        "the commit to be sent", () -> assertThat(countSentCommits()).isGreaterThan(commitCount));
    assertThat(readEtagAtHome(Step.COMMIT_IN_FLIGHT)).isEqualTo(oldEtag);
    assertThat(uploads.get(Step.COMMIT_IN_FLIGHT).hasResponse()).isFalse();
    failNode.accept(GATEWAY);
    CLUSTER.heal();
    return uploads;
  }

  private static String readEtagAtHome(Step step) {
    return CLUSTER.getClient("sin").headObject(head -> head.bucket(BUCKET).key(step.name())).eTag();
  }

  private static long countSentCommits() throws IOException {
    return CLUSTER
        .readLog(GATEWAY)
        .lines()
        .filter(line -> line.endsWith("Sent the commit of an upload with size=" + SIZE))
        .count();
  }

  /** The marker can be HOME before that, within the home prefix of its open extent. */
  private static void waitForRecovery() {
    String message = "Recovered extentId=" + CLUSTER.locate("marker").at("/extents/0/id").asText();
    waitUntil(
        "the failed gateway's extents to be recovered",
        () -> {
          var logs = new StringBuilder();
          for (String nodeName : CLUSTER.listNodeNames("sin")) {
            logs.append(CLUSTER.readLog(nodeName));
          }
          assertThat(logs.indexOf(message)).as(message).isNotNegative();
          assertThat(CLUSTER.locate("marker").required("state").asText()).isEqualTo("HOME");
        });
  }

  private static void assertEachKeyIsWhole() {
    for (Step step : Step.values()) {
      byte[] content = CLUSTER.getObject("usw-1", step.name());
      boolean isNew = step.hasWholeBody() && Arrays.equals(content, step.createVersion("new"));
      assertThat(isNew || Arrays.equals(content, step.createVersion("old")))
          .as(step.name())
          .isTrue();
    }
  }

  private static byte[] slicePart(byte[] content, int partNumber) {
    int endOffset = Math.min(content.length, partNumber * PART_SIZE);
    return Arrays.copyOfRange(content, (partNumber - 1) * PART_SIZE, endOffset);
  }

  private static CompletedPart uploadPart(
      String location, String uploadId, int partNumber, byte[] content) {
    String etag =
        CLUSTER
            .getClient(location)
            .uploadPart(
                part -> part.bucket(BUCKET).key("video").uploadId(uploadId).partNumber(partNumber),
                RequestBody.fromBytes(slicePart(content, partNumber)))
            .eTag();
    return CompletedPart.builder().partNumber(partNumber).eTag(etag).build();
  }

  private static SteppedRequest startPart(String uploadId, int partNumber, byte[] content)
      throws IOException {
    return new SteppedRequest(
        CLUSTER,
        GATEWAY,
        slicePart(content, partNumber),
        presigner ->
            presigner.presignUploadPart(
                request ->
                    request
                        .signatureDuration(SteppedRequest.SIGNATURE_DURATION)
                        .uploadPartRequest(
                            part ->
                                part.bucket(BUCKET)
                                    .key("video")
                                    .uploadId(uploadId)
                                    .partNumber(partNumber))));
  }

  /** Returns the ETag of the object that the completion created. */
  private static String completeWithoutReadingReply(CompleteMultipartUploadRequest completion) {
    var xml = new StringBuilder("<CompleteMultipartUpload>");
    for (CompletedPart part : completion.multipartUpload().parts()) {
      xml.append(
          "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>"
              .formatted(part.partNumber(), part.eTag()));
    }
    byte[] body = xml.append("</CompleteMultipartUpload>").toString().getBytes(UTF_8);
    var withoutBody =
        completion.toBuilder().multipartUpload((CompletedMultipartUpload) null).build();
    S3Client home = CLUSTER.getClient("sin");
    // The completion fails while the first part is short of its copy on the dead gateway.
    waitUntil(
        "the completion to take effect",
        () -> {
          try (var request =
              new SteppedRequest(
                  CLUSTER,
                  "usw-3",
                  body,
                  presigner ->
                      presigner.presignCompleteMultipartUpload(
                          presign ->
                              presign
                                  .signatureDuration(SteppedRequest.SIGNATURE_DURATION)
                                  .completeMultipartUploadRequest(withoutBody)))) {
            request.sendRest();
            Thread.sleep(Duration.ofMillis(500));
          }
          home.headObject(head -> head.bucket(BUCKET).key("video"));
        });
    return home.headObject(head -> head.bucket(BUCKET).key("video")).eTag();
  }

  private static void deleteAllExcept(String keptKey) {
    S3Client client = CLUSTER.getClient("sin");
    client.listObjectsV2Paginator(request -> request.bucket(BUCKET)).contents().stream()
        .filter(object -> !object.key().equals(keptKey))
        .forEach(object -> client.deleteObject(delete -> delete.bucket(BUCKET).key(object.key())));
    client
        .listMultipartUploads(request -> request.bucket(BUCKET))
        .uploads()
        .forEach(
            upload ->
                client.abortMultipartUpload(
                    abort -> abort.bucket(BUCKET).key(upload.key()).uploadId(upload.uploadId())));
  }

  private static long sumStoredBytes() {
    return CLUSTER
        .getStatus()
        .required("regions")
        .valueStream()
        .mapToLong(region -> Long.parseLong(region.required("stored_bytes").toString()))
        .sum();
  }

  private static void assertNoSpaceIsLeaked() {
    CLUSTER.restart(GATEWAY);
    deleteAllExcept("");
    waitUntil("every disk to be empty", () -> assertThat(sumStoredBytes()).isZero());
    CLUSTER.waitForCleanFsck();
  }
}

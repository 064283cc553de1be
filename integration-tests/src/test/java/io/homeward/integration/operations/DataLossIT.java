package io.homeward.integration.operations;

import static io.homeward.integration.harness.TestCluster.BUCKET;
import static io.homeward.integration.harness.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.homeward.integration.harness.CommandResult;
import io.homeward.integration.harness.TestCluster;
import io.homeward.operations.api.ClusterStatus;
import io.homeward.operations.api.ClusterStatus.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.MethodOrderer.OrderAnnotation;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.Part;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Losses beyond two nodes are never hidden from clients or operators. */
@TestMethodOrder(OrderAnnotation.class)
class DataLossIT {
  private static final String KEY_LINE = "{\"bucket\":\"clips\",\"key\":\"%s\"}";

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster("--regions", "sin,usw");

  private final Operator operator = new Operator(CLUSTER);

  @Test
  @Order(1)
  void reportsAnExtentWhoseFilesAreDeleted() throws IOException {

    // The journal would restore a smaller object at the next start.
    CLUSTER.putObject("sin", "erased", createContent((1 << 20) + 300_000));
    String extentId = CLUSTER.locate("erased").at("/extents/0/id").asText();
    String suffixGlob = "-%x-*".formatted(Long.parseUnsignedLong(extentId, 16));

    waitUntil(
        "sealed replicas",
        () -> {
          for (JsonNode node : CLUSTER.locate("erased").requiredAt("/extents/0/nodes")) {
            assertThat(CLUSTER.getDataDirectory(node.asText()).resolve("extents"))
                .isDirectoryContaining("glob:**/replica" + suffixGlob);
          }
        });
    // One node at a time would let repair keep up.
    CLUSTER.killAll();
    // After a hedged append, a compaction copies the sealed extent, possibly to other nodes.
    for (String nodeName : CLUSTER.listNodeNames("sin")) {
      try (var files =
          Files.newDirectoryStream(
              CLUSTER.getDataDirectory(nodeName).resolve("extents"),
              "{open,replica}" + suffixGlob)) {
        for (Path file : files) {
          Files.delete(file);
        }
      }
    }
    CLUSTER.startAll();

    waitUntil(
        "the loss to be listed",
        () ->
            assertThat(listLostKeys())
                .containsExactly("{\"bucket\":\"clips\",\"key\":\"erased\",\"may_recover\":true}"));
    assertThat(CLUSTER.locate("erased").required("state").asText()).isEqualTo("UNREADABLE");
    ClusterStatus status = operator.getStatus();
    assertThat(status.lostExtentCount()).isZero();
    assertThat(status.unavailableExtentCount()).isOne();
    assertThat(status.warnings())
        .anyMatch(
            warning ->
                warning.contains("1 extents are unreadable") && warning.contains("lost-keys"))
        .noneMatch(warning -> warning.contains("are lost"));

    CLUSTER.putObject("sin", "erased", new byte[1]);
    waitUntil(
        "the report to end",
        () -> assertThat(operator.getStatus().unavailableExtentCount()).isZero());
  }

  /** It goes last, because it removes usw. */
  @Test
  @Order(2)
  void losesAPartOnlyWithConsentAndThenAsksForItAgain() {
    byte[] content = createContent(16 << 20);
    S3Client home = CLUSTER.getClientWithoutRetries("sin");
    String uploadId =
        home.createMultipartUpload(request -> request.bucket(BUCKET).key("video")).uploadId();
    // The copy home would take minutes.
    CLUSTER.setBandwidth("sin", "usw", "400Kbps");
    CLUSTER.putObject("usw", "clip", content);
    String etag = uploadPart("usw", uploadId, content);
    Runnable complete =
        () ->
            home.completeMultipartUpload(
                request ->
                    request
                        .bucket(BUCKET)
                        .key("video")
                        .uploadId(uploadId)
                        .multipartUpload(
                            upload ->
                                upload.parts(
                                    CompletedPart.builder().partNumber(1).eTag(etag).build())));

    List<String> holderNames =
        CLUSTER.locate("clip").at("/extents/0/nodes").valueStream().map(JsonNode::asText).toList();
    CLUSTER.kill(holderNames.toArray(String[]::new));
    waitUntil(
        "the unavailable bytes to be reported",
        () ->
            assertThat(operator.getStatus().warnings())
                .anyMatch(warning -> warning.contains("cannot be read")));
    CommandResult nodeRemoval = CLUSTER.run("node", "remove-lost", holderNames.getFirst());
    assertThat(nodeRemoval.errors()).contains("--accept-data-loss");
    assertThat(nodeRemoval.output().lines())
        .containsExactly("At risk: " + KEY_LINE.formatted("clip"));
    assertThat(operator.getStatus().nodes()).map(NodeStatus::name).containsAll(holderNames);

    CLUSTER.destroyNodes(CLUSTER.listNodeNames("usw").toArray(String[]::new));
    waitUntil(
        "usw to be unreachable",
        () ->
            assertThat(operator.getStatus().nodes())
                .noneMatch(node -> node.health().equals("DOWN")));
    assertThatThrownBy(complete::run)
        .isInstanceOfSatisfying(S3Exception.class, e -> assertThat(e.statusCode()).isEqualTo(503));
    assertThat(listParts(uploadId)).hasSize(1);
    CommandResult regionRemoval = CLUSTER.run("region", "remove-lost", "usw");
    assertThat(regionRemoval.errors()).contains("--accept-data-loss");
    assertThat(regionRemoval.output().lines())
        .containsExactly("At risk: " + KEY_LINE.formatted("clip"));
    CommandResult listing = CLUSTER.run("lost-keys");
    assertThat(listing.output()).isEmpty();
    assertThat(listing.exitCode()).isOne();
    assertThat(listing.errors()).contains("The list may be incomplete", "node usw-");

    operator.runOperation("region", "remove-lost", "usw", "--accept-data-loss");
    assertThat(CLUSTER.locate("clip").required("state").asText()).isEqualTo("LOST");
    assertThat(listLostKeys()).containsExactly(KEY_LINE.formatted("clip"));
    waitUntil(
        "the lost extents to be reported",
        () -> {
          ClusterStatus status = operator.getStatus();
          // A hedged chunk adds an extent, so the count varies between runs.
          JsonNode report = CLUSTER.run("fsck", "--json").parseJson();
          assertThat(status.lostExtentCount())
              .isPositive()
              .isEqualTo(report.required("missing_extent_count").asLong());
          assertThat(status.warnings())
              .anyMatch(
                  warning ->
                      warning.startsWith(status.lostExtentCount() + " extents are lost")
                          && warning.contains("lost-keys"));
        });
    assertThatThrownBy(complete::run)
        .isInstanceOfSatisfying(
            S3Exception.class,
            e -> assertThat(e.awsErrorDetails().errorCode()).isEqualTo("InvalidPart"));
    assertThat(listParts(uploadId)).isEmpty();
    uploadPart("sin", uploadId, content);
    complete.run();
    assertThat(CLUSTER.getObject("sin", "video")).isEqualTo(content);

    CLUSTER.putObject("sin", "clip", new byte[1]);
    waitUntil(
        "the report of lost extents to end",
        () -> {
          ClusterStatus status = operator.getStatus();
          assertThat(status.lostExtentCount()).isZero();
          assertThat(status.warnings()).noneMatch(warning -> warning.contains("are lost"));
        });
    assertThat(listLostKeys()).isEmpty();
  }

  private static String uploadPart(String location, String uploadId, byte[] content) {
    return CLUSTER
        .getClient(location)
        .uploadPart(
            request -> request.bucket(BUCKET).key("video").uploadId(uploadId).partNumber(1),
            RequestBody.fromBytes(content))
        .eTag();
  }

  private static List<Part> listParts(String uploadId) {
    return CLUSTER
        .getClient("sin")
        .listParts(request -> request.bucket(BUCKET).key("video").uploadId(uploadId))
        .parts();
  }

  private static List<String> listLostKeys() {
    return CLUSTER.run("lost-keys").assertSuccess().output().lines().toList();
  }

  private static byte[] createContent(int size) {
    byte[] content = new byte[size];
    new Random(size).nextBytes(content);
    return content;
  }
}

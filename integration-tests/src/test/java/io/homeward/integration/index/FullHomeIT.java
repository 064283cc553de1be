package io.homeward.integration.index;

import static io.homeward.integration.harness.TestCluster.BUCKET;
import static io.homeward.integration.harness.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.homeward.integration.harness.TestCluster;
import io.homeward.integration.harness.TestFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.AbstractThrowableAssert;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Home nodes whose devices fill up, first with uploads and then to the last byte. */
@EnabledOnOs(OS.LINUX)
class FullHomeIT {
  @RegisterExtension
  static final TestCluster CLUSTER = new TestCluster("--regions", "sin", "--shards", "2");

  private static final long DEVICE_BYTES = 192 << 20;
  private static final byte[] CLIP = new byte[2 << 20];

  private final List<String> keys = new ArrayList<>();

  @Test
  void refusesUploadsButRestartsAndDeletes() throws IOException {
    List<String> nodeNames = CLUSTER.listNodeNames("sin");
    try (var devices =
        new SmallDevices(CLUSTER.getDirectory().resolve("devices"), nodeNames, DEVICE_BYTES)) {
      moveNodesTo(devices, nodeNames);
      S3Client client = CLUSTER.getClientWithoutRetries("sin");

      waitUntil("uploads to fill the disks", () -> assertSlowDown(() -> putClipsForever(client)));
      nodeNames.forEach(devices::fill);

      // Full extent disks refuse empty uploads too, but not CreateMultipartUpload.
      waitUntil(
          "empty uploads to be refused",
          () -> assertSlowDown(() -> putEmptyObject(client)).hasMessageContaining("index disks"));
      assertSlowDown(() -> client.createMultipartUpload(r -> r.bucket(BUCKET).key("parts")));
      assertThat(CLUSTER.run("status").output())
          .contains("Uploads to buckets in sin are refused", "index disk of sin-1");

      CLUSTER.kill("sin");
      CLUSTER.start("sin");
      waitUntil("the objects to be listed", () -> assertThat(listKeys(client)).containsAll(keys));
      assertThat(CLUSTER.getObject("sin", keys.getFirst())).isEqualTo(CLIP);
      assertSlowDown(() -> putEmptyObject(client));
      for (String key : listKeys(client)) {
        CLUSTER.getClient("sin").deleteObject(request -> request.bucket(BUCKET).key(key));
      }
      assertThat(listKeys(client)).isEmpty();

      waitUntil("the deletes to make room", () -> putEmptyObject(client));
      CLUSTER.waitForHealthyGroups();
      CLUSTER.kill("sin");
    }
  }

  private static void moveNodesTo(SmallDevices devices, List<String> nodeNames) throws IOException {
    CLUSTER.kill("sin");
    for (String name : nodeNames) {
      Path source = CLUSTER.getDataDirectory(name);
      Path target = devices.getRoot(name).resolve("data");
      try (Stream<Path> files = Files.walk(source)) {
        for (Path file : files.filter(path -> !path.endsWith("spare")).toList()) {
          Files.copy(file, target.resolve(source.relativize(file)));
        }
      }
      TestFiles.deleteTree(source);
      Files.createSymbolicLink(source, target);
    }
    CLUSTER.start("sin");
    // All voters start on copies, which needs consent. The later restart must need none.
    waitUntil(
        "all groups to await consent",
        () ->
            assertThat(CLUSTER.getStatus().required("groups").valueStream())
                .map(group -> group.required("state").asText())
                .containsOnly("AWAITING_CONSENT"));
    CLUSTER.run("shard", "force-resume", "--accept-data-loss", "--timeout", "3min").assertSuccess();
    CLUSTER.waitForHealthyGroups();
    CLUSTER.waitUntilReady();
  }

  private void putClipsForever(S3Client client) {
    while (true) {
      String key = "clip-" + keys.size();
      client.putObject(request -> request.bucket(BUCKET).key(key), RequestBody.fromBytes(CLIP));
      keys.add(key);
    }
  }

  private static void putEmptyObject(S3Client client) {
    client.putObject(request -> request.bucket(BUCKET).key("empty"), RequestBody.empty());
  }

  private static List<String> listKeys(S3Client client) {
    return client.listObjectsV2(request -> request.bucket(BUCKET)).contents().stream()
        .map(S3Object::key)
        .toList();
  }

  @CanIgnoreReturnValue
  private static AbstractThrowableAssert<?, ?> assertSlowDown(ThrowingCallable request) {
    return assertThatThrownBy(request)
        .isInstanceOfSatisfying(
            S3Exception.class,
            e -> assertThat(e.awsErrorDetails().errorCode()).isEqualTo("SlowDown"));
  }
}

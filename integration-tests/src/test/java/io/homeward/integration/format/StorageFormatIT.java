package io.homeward.integration.format;

import static io.homeward.integration.harness.TestCluster.BUCKET;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.integration.harness.Shell;
import io.homeward.integration.harness.TestCluster;
import io.homeward.rpc.tls.CertificateAuthority;
import io.homeward.rpc.tls.PemCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Opens the data directories that each format version left after a crash. Every release must pass.
 */
class StorageFormatIT {
  @Nested
  class Format1 extends FormatTest {
    Format1() {
      super(1);
    }
  }

  @Nested
  class Format2 extends FormatTest {
    Format2() {
      super(2);
    }
  }

  abstract static class FormatTest {
    @RegisterExtension final TestCluster cluster;

    FormatTest(int formatVersion) {
      cluster =
          new TestCluster(FixtureObjects.DEV_OPTIONS) {
            @Override
            protected void prepareDirectory(Path directory)
                throws IOException, InterruptedException {
              unpackFixture(formatVersion, directory);
            }
          };
    }

    @Test
    void readsEveryObjectAndResumesTheBacklog() {
      assertAllObjects(cluster.getClient("usw"));

      cluster.waitForDrain();

      assertAllObjects(cluster.getClient("sin"));
    }
  }

  /** A fixture has no certificates, which would expire. */
  private static void unpackFixture(int formatVersion, Path directory)
      throws IOException, InterruptedException {
    Shell.run(directory, "tar -xzf \"$CHECKOUT\"/" + FixtureObjects.getArchivePath(formatVersion))
        .assertSuccess();
    PemCredentials authority = CertificateAuthority.create().getCredentials();
    Files.writeString(directory.resolve("ca.crt"), authority.certificate());
    Files.writeString(directory.resolve("ca.key"), authority.privateKey());
  }

  private static void assertAllObjects(S3Client client) {
    Map<String, Integer> sizes = new HashMap<>(FixtureObjects.HOME_SIZES);
    sizes.putAll(FixtureObjects.PENDING_SIZES);
    sizes.put(FixtureObjects.MULTIPART_KEY, FixtureObjects.MULTIPART_SIZE);
    assertThat(client.listObjectsV2(request -> request.bucket(BUCKET)).contents())
        .extracting(S3Object::key)
        .containsExactlyInAnyOrderElementsOf(sizes.keySet());
    sizes.forEach(
        (key, size) -> {
          var object = client.getObjectAsBytes(request -> request.bucket(BUCKET).key(key));
          assertThat(object.asByteArray())
              .as(key)
              .isEqualTo(FixtureObjects.createContent(key, size));
          assertThat(object.response().contentType()).isEqualTo(FixtureObjects.CONTENT_TYPE);
          assertThat(object.response().metadata()).isEqualTo(FixtureObjects.METADATA);
        });
  }
}

package io.homeward.integration.format;

import static io.homeward.integration.format.FixtureObjects.createContent;
import static io.homeward.integration.harness.TestCluster.BUCKET;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cli.ClusterFile;
import io.homeward.integration.harness.CommandResult;
import io.homeward.integration.harness.Shell;
import io.homeward.integration.harness.TestCluster;
import io.homeward.integration.harness.TestFiles;
import io.homeward.integration.upgrade.Release;
import io.homeward.rpc.tls.CertificateAuthority;
import io.homeward.rpc.tls.PemCredentials;
import io.homeward.server.config.CertificateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import software.amazon.awssdk.core.sync.RequestBody;

/** The steps that the creation of every fixture takes. */
record FixtureWriter(TestCluster cluster) {
  /**
   * Returns a cluster whose nodes run the build in {@code -Dfixture.checkout}, or else this one.
   */
  static TestCluster createCluster(String... devOptions) {
    Path checkout =
        TestFiles.PROJECT_DIRECTORY.resolve(System.getProperty("fixture.checkout", "."));
    return new TestCluster(devOptions) {
      @Override
      public CommandResult run(String... arguments) {
        return arguments[0].equals("dev")
            ? new Release(checkout).runCommand(getDirectory(), arguments)
            : super.run(arguments);
      }
    };
  }

  /**
   * The map records when the certificates were issued, and refuses older ones. The fixture must
   * also accept new certificates on a machine whose clock is behind this one's.
   */
  void foundAgainWithOldCertificates() throws IOException {
    Path directory = cluster.getDirectory();
    cluster.killAll();
    TestFiles.deleteTree(directory.resolve("data"));
    Files.delete(directory.resolve("founded"));
    var authority =
        new CertificateAuthority(
            new CertificateFiles(directory.resolve("ca.crt"), directory.resolve("ca.key")).read());
    Instant issueTime = Instant.now().minus(Duration.ofDays(3000));
    for (ClusterFile.Node node : cluster.readClusterFile().nodes()) {
      PemCredentials credentials = authority.issueNodeCertificate(node.id(), List.of(), issueTime);
      Path bundle = directory.resolve("nodes").resolve(node.name());
      Files.writeString(bundle.resolve("node.crt"), credentials.certificate());
      Files.writeString(bundle.resolve("node.key"), credentials.privateKey());
    }
    cluster.startAll();
  }

  void putObject(String key, int size) {
    cluster
        .getClient("usw")
        .putObject(
            request ->
                request
                    .bucket(BUCKET)
                    .key(key)
                    .contentType(FixtureObjects.CONTENT_TYPE)
                    .metadata(FixtureObjects.METADATA),
            RequestBody.fromBytes(createContent(key, size)));
  }

  /** Kills the cluster, and writes its data to {@code archivePath} in the checkout. */
  void archiveCluster(String archivePath) throws IOException, InterruptedException {
    assertThat(TestFiles.PROJECT_DIRECTORY.resolve(archivePath)).doesNotExist();
    cluster.killAll();
    Shell.run(
            cluster.getDirectory(),
            "shopt -s nullglob; tar -cz --owner=0 --group=0 --exclude=LOG initial-map.pb node-ids.json *.access-key.json *.expected.txt data nodes/*/*/ > \"$CHECKOUT\"/"
                + archivePath)
        .assertSuccess();
  }
}

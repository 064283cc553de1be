package io.homeward.integration.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.integration.harness.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Writes a fixture with a sealed and an open streamed extent, several disks and a separate journal.
 *
 * <pre>bin/test StreamedFixtureCreationIT -Dfixture.create=true</pre>
 */
@EnabledIfSystemProperty(named = "fixture.create", matches = "true")
class StreamedFixtureCreationIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      FixtureWriter.createCluster(
          ObjectArrays.concat(
              FixtureObjects.STREAMED_DEV_OPTIONS, "--set=gateway.extent_idle_timeout=15s"));

  @Test
  void archivesACrashedCluster() throws Exception {
    var writer = new FixtureWriter(CLUSTER);
    writer.foundAgainWithOldCertificates();
    List<String> keys = FixtureObjects.STREAMED_KEYS;
    keys.subList(0, 40).forEach(key -> writer.putObject(key, FixtureObjects.STREAMED_SIZE));
    CLUSTER.waitForDrain();
    keys.subList(40, 80).forEach(key -> writer.putObject(key, FixtureObjects.STREAMED_SIZE));
    CLUSTER.setBandwidth("usw", "sin", "1Mbps");
    keys.subList(80, keys.size())
        .forEach(key -> writer.putObject(key, FixtureObjects.STREAMED_SIZE));

    JsonNode pending = CLUSTER.locate(keys.getLast());
    assertThat(pending.required("state").asText()).isEqualTo("PENDING");
    JsonNode streamed = CLUSTER.locate(keys.get(60));
    assertThat(streamed.required("state").asText()).isEqualTo("HOME");
    assertThat(streamed.requiredAt("/extents/0/id")).isEqualTo(pending.requiredAt("/extents/0/id"));

    writer.archiveCluster(FixtureObjects.getStreamedArchivePath(FeatureVersion.LATEST));
  }
}

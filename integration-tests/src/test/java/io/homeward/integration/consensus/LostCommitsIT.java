package io.homeward.integration.consensus;

import static io.homeward.integration.harness.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.homeward.integration.harness.TestCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;

/** The home region loses more than two disks, while the nearby gateways keep running. */
class LostCommitsIT {
  private static final List<String> LOST_NODE_NAMES = List.of("sin-3", "sin-4", "sin-5");
  private static final int KEYS_PER_PHASE = 30;

  @RegisterExtension
  static final TestCluster CLUSTER = new TestCluster("--regions", "sin,usw", "--shards", "2");

  @Test
  void threeEmptyDisksNeedConsentAndHarmNoLaterUpload() {
    CLUSTER.waitForHealthyGroups();
    CLUSTER.kill("sin-1", "sin-2");
    // The restarted gateways hold sessions and extents that only the three remaining voters know.
    CLUSTER.restart("usw");
    List<String> lostKeys = uploadObjects("empty/lost");
    LOST_NODE_NAMES.forEach(CLUSTER::wipe);

    CLUSTER.start("sin");

    assertLaterUploadsAreIntactAfterConsent("empty/later", lostKeys);
  }

  @Test
  void fiveOldDisksNeedConsentAndHarmNoLaterUpload() {
    CLUSTER.waitForHealthyGroups();
    CLUSTER.kill("sin");
    Map<String, Path> copies = Maps.toMap(CLUSTER.listNodeNames("sin"), CLUSTER::copyDataDirectory);
    // This resume is lost too, so the next one starts from the same state.
    CLUSTER.start("sin");
    List<String> lostKeys = uploadObjects("old/lost");
    CLUSTER.waitForDrain();
    CLUSTER.kill("sin");
    copies.forEach(CLUSTER::restoreDataDirectory);

    CLUSTER.start("sin");

    assertLaterUploadsAreIntactAfterConsent("old/later", lostKeys);
  }

  private static void assertLaterUploadsAreIntactAfterConsent(
      String prefix, List<String> lostKeys) {
    waitUntil(
        "both shards to await consent",
        () ->
            assertThat(CLUSTER.getStatus().required("groups").valueStream().skip(1))
                .map(group -> group.required("state").asText())
                .containsExactly("AWAITING_CONSENT", "AWAITING_CONSENT"));
    assertThat(CLUSTER.run("status").output()).contains("force-resume --accept-data-loss");
    assertThat(CLUSTER.run("shard", "force-resume").errors()).contains("--accept-data-loss");

    CLUSTER.run("shard", "force-resume", "--accept-data-loss", "--timeout", "3min").assertSuccess();

    List<String> laterKeys = uploadObjects(prefix);
    CLUSTER.waitForHealthyGroups();
    waitUntil(
        "the later uploads to be home",
        () ->
            laterKeys.forEach(
                key ->
                    assertThat(CLUSTER.locate(key).required("state").asText()).isEqualTo("HOME")));
    for (String region : List.of("sin", "usw")) {
      laterKeys.forEach(
          key -> assertThat(CLUSTER.getObject(region, key)).isEqualTo(createContent(key)));
    }
    lostKeys.forEach(
        key ->
            assertThatThrownBy(() -> CLUSTER.getObject("sin", key))
                .isInstanceOf(NoSuchKeyException.class));
    assertThat(CLUSTER.run("lost-keys").errors()).contains("1, 2] have been resumed");
  }

  /** Uses every nearby gateway, and repeats each upload until it is acknowledged. */
  private static List<String> uploadObjects(String prefix) {
    List<String> gateways = CLUSTER.listNodeNames("usw");
    List<String> keys = new ArrayList<>();
    for (int index = 0; index < KEYS_PER_PHASE; index++) {
      String key = prefix + "/" + index;
      String gateway = gateways.get(index % gateways.size());
      waitUntil("an upload", () -> CLUSTER.putObject(gateway, key, createContent(key)));
      keys.add(key);
    }
    return keys;
  }

  /** All contents have one length, so that a reused extent id would give another key's bytes. */
  private static byte[] createContent(String key) {
    return "%-100s".formatted(key).getBytes(UTF_8);
  }
}

package io.homeward.cluster.map;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.protocol.cluster.ClusterMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileMapStoreTest {
  private static final ClusterMap MAP = TestMaps.createMap(5, 2, "sin");

  @TempDir Path directory;

  @Test
  void keepsTheSecretsFromOtherUsers() throws IOException {
    saveMap(MAP);

    assertThat(Files.getPosixFilePermissions(getFile()))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void keepsAReportOfLostCommitsUntilItIsAccepted() {
    new FileMapStore(getFile()).saveLostCommits(true);
    var copy = new MapCopy(new FileMapStore(getFile()), MAP);
    assertThat(copy.hasLostCommits()).isTrue();

    copy.acceptLoss();

    assertThat(new MapCopy(new FileMapStore(getFile()), MAP).hasLostCommits()).isFalse();
  }

  @Test
  void ignoresACorruptFile() throws IOException {
    FileMapStore store = saveMap(MAP);
    byte[] content = Files.readAllBytes(getFile());
    content[content.length / 2] ^= 1;
    Files.write(getFile(), content);

    assertThat(store.loadMap()).isEmpty();
  }

  @Test
  void refusesTheMapOfAnotherCluster() {
    FileMapStore store = saveMap(MAP.toBuilder().setClusterId("other").build());

    assertThatThrownBy(() -> new MapCopy(store, MAP)).hasMessageContaining("clusterId=other");
  }

  @Test
  void refusesANewerFormat() {
    FileMapStore store = saveMap(MAP.toBuilder().setFormatVersion(99).build());

    assertThatThrownBy(() -> new MapCopy(store, MAP)).hasMessageContaining("formatVersion=99");
  }

  private FileMapStore saveMap(ClusterMap map) {
    var store = new FileMapStore(getFile());
    store.saveMap(map);
    await().atMost(Duration.ofMinutes(1)).until(() -> store.loadMap().equals(Optional.of(map)));
    return store;
  }

  private Path getFile() {
    return directory.resolve("cluster-map");
  }
}

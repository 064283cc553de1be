package io.homeward.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
  @TempDir Path directory;

  @Test
  void reopensItsOwnDirectory() throws IOException {
    Path path = directory.resolve("absent/data");
    try (var opened = DataDirectory.open(path, "cluster-a", 7)) {
      opened.createSubdirectory("extents");
    }

    DataDirectory.open(path, "cluster-a", 7).close();

    assertThat(path.resolve("extents")).isDirectory();
  }

  @Test
  void deletesTheTemporaryFilesOfInterruptedWrites() throws IOException {
    DataDirectory.open(directory, "cluster-a", 7).close();
    Path temporaryFile = Files.createTempFile(directory, ".identity.yaml", ".tmp");
    Path otherFile = Files.createFile(directory.resolve(".backup20270109192000.tmp"));

    DataDirectory.open(directory, "cluster-a", 7).close();

    assertThat(temporaryFile).doesNotExist();
    assertThat(otherFile).exists();
  }

  @Test
  void refusesTheDirectoryOfAnotherClusterOrNode() throws IOException {
    DataDirectory.open(directory, "cluster-a", 7).close();

    assertThatThrownBy(() -> DataDirectory.open(directory, "cluster-b", 7))
        .hasMessageContainingAll("cluster_id=cluster-a", "cluster_id=cluster-b");
    assertThatThrownBy(() -> DataDirectory.open(directory, "cluster-a", 8))
        .hasMessageContainingAll("node_id=7", "node_id=8");
  }

  @Test
  void makesTheFilesOfAnEarlierReleasePrivate() throws IOException {
    DataDirectory.open(directory, "cluster-a", 7).close();
    Path log =
        Files.createFile(
            Files.createDirectories(directory.resolve("consensus/log")).resolve("000004.log"));
    List<Path> paths =
        List.of(
            directory, Files.createDirectory(directory.resolve("extents")), log.getParent(), log);
    for (Path path : paths) {
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxr-xr-x"));
    }

    DataDirectory.open(directory, "cluster-a", 7).close();

    for (Path path : paths) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
          .isEqualTo("rwx------");
    }
  }

  @Test
  void keepsTheFirstFormatUntilItIsRaisedAndNeverLowersIt() throws IOException {
    Path identityFile = directory.resolve(DataDirectory.IDENTITY_FILE_NAME);
    try (var opened = DataDirectory.open(directory, "cluster-a", 7)) {
      assertThat(identityFile).content().containsPattern("format_version: \\W?1");
      opened.raiseFormatVersion(2);
    }

    try (var opened = DataDirectory.open(directory, "cluster-a", 7)) {
      opened.raiseFormatVersion(1);
    }

    assertThat(identityFile).content().containsPattern("format_version: \\W?2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"consensus", "consensus/group-1"})
  void opensWithAnUnreadableIndexAndLeavesItUnchanged(String name) throws IOException {
    DataDirectory.open(directory, "cluster-a", 7).close();
    Path unreadable = directory.resolve(name);
    Files.createDirectories(unreadable.getParent());
    // Each stat fails with ELOOP.
    Files.createSymbolicLink(unreadable, unreadable);

    try (var opened = DataDirectory.open(directory, "cluster-a", 7)) {
      assertThat(opened.prepareConsensusDirectory()).isEqualTo(directory.resolve("consensus"));
    }

    assertThat(unreadable).isSymbolicLink();
  }

  @Test
  void refusesANewerFormat() throws IOException {
    Files.writeString(
        directory.resolve(DataDirectory.IDENTITY_FILE_NAME), "format_version: 99\nnew_field: x\n");

    assertThatThrownBy(() -> DataDirectory.open(directory, "cluster-a", 7))
        .hasMessageContaining("has format_version=99");
  }

  @Test
  void refusesForeignFilesButNotANewFileSystem() throws IOException {
    Files.createDirectory(directory.resolve("lost+found"));
    Path foreignFile = Files.createFile(directory.resolve("notes.txt"));

    assertThatThrownBy(() -> DataDirectory.open(directory, "cluster-a", 7))
        .hasMessageContaining("it holds [notes.txt]");

    Files.delete(foreignFile);
    DataDirectory.open(directory, "cluster-a", 7).close();
  }
}

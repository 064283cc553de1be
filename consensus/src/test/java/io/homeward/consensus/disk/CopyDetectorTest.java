package io.homeward.consensus.disk;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.google.common.collect.Iterables;
import io.homeward.consensus.ConsensusSettings;
import io.homeward.protocol.consensus.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CopyDetectorTest {
  private static final int GROUP_ID = 1;

  @TempDir private Path root;
  private Path directory;
  private Path backup;

  @BeforeEach
  void createLog() throws IOException {
    directory = root.resolve("consensus");
    backup = root.resolve("backup");
    assertThat(reopenAndDetectCopy()).isFalse();
  }

  @Test
  void acceptsTheOriginalAfterRestartsABackupAndAMove() throws IOException {
    DiskCopies.copyTree(directory, backup, COPY_ATTRIBUTES);
    assertThat(reopenAndDetectCopy()).isFalse();

    directory = Files.move(directory, root.resolve("moved"));

    assertThat(reopenAndDetectCopy()).isFalse();
    assertThat(new MarkerFiles(directory).listMarkers()).hasSize(1);
  }

  @Test
  void acceptsTheOriginalAfterAChangeOfOwnerAndMode() throws IOException {
    assumeBirthTimes();

    for (Path path : listTree(directory)) {
      Files.setOwner(path, Files.getOwner(path));
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxrwx---"));
    }

    assertThat(reopenAndDetectCopy()).isFalse();
  }

  @Test
  void acceptsTheOriginalAfterACrashDuringARenewal() throws IOException {
    new MarkerFiles(directory).createMarker(/* isCopy= */ false);

    assertThat(reopenAndDetectCopy()).isFalse();
  }

  @Test
  void replacesAMarkerThatIsDeletedWhileTheLogIsOpen() throws IOException {
    try (var disk = openDisk()) {
      Files.delete(getMarker(directory));
      disk.getCopyDetector().renewMarker();
    }

    assertThat(reopenAndDetectCopy()).isFalse();
  }

  @Test
  void acceptsTheReopenedLogAfterAllEmptyFilesAreDeleted() throws IOException {
    try (var disk = openDisk()) {
      Files.delete(getMarker(directory));
      Files.delete(directory.resolve("log/LOCK"));

      disk.getLogOpener().openLog();

      assertThat(disk.getCopyDetector().isPossiblyOld(GROUP_ID, List.of())).isFalse();
    }
    assertThat(reopenAndDetectCopy()).isFalse();
  }

  @Test
  void writesNothingWhileTheLogIsIdle() throws IOException {
    try (var disk = openDisk()) {
      Path marker = getMarker(directory);

      disk.getCopyDetector().renewMarker();

      assertThat(getMarker(directory)).isEqualTo(marker);
    }
  }

  @Test
  void detectsACopyAlsoAfterFurtherRestarts() throws IOException {
    DiskCopies.copyTree(directory, backup, COPY_ATTRIBUTES);
    directory = backup;

    assertThat(reopenAndDetectCopy()).isTrue();
    assertThat(reopenAndDetectCopy()).isTrue();
  }

  @ParameterizedTest(name = "wasRunning={0}")
  @ValueSource(booleans = {false, true})
  void detectsARestoreInPlaceThatSkipsUnchangedFiles(boolean wasRunning) throws IOException {
    if (!wasRunning) {
      DiskCopies.copyTree(directory, backup, COPY_ATTRIBUTES);
    }
    try (var disk = openDisk()) {
      if (wasRunning) {
        DiskCopies.copyTree(directory, backup, COPY_ATTRIBUTES);
      }
      disk.openGroup(GROUP_ID, _ -> {}).getLog().raiseTerm(9);
      disk.getCopyDetector().renewMarker();
    }

    restoreChangedFiles();

    assertThat(reopenAndDetectCopy()).isTrue();
  }

  @Test
  void detectsARestoreOfOnlyTheLog() throws IOException {
    DiskCopies.copyTree(directory.resolve("log"), backup);
    reopenAndDetectCopy();

    Directories.deleteIfExists(directory.resolve("log"));
    Files.move(backup, directory.resolve("log"));

    assertThat(reopenAndDetectCopy()).isTrue();
  }

  @Test
  void detectsACopyWhoseMarkerIsAHardLink() throws IOException {
    DiskCopies.copyTree(directory, backup);
    Path link = getMarker(backup);
    Files.delete(link);
    Files.createLink(link, getMarker(directory));
    reopenAndDetectCopy();

    directory = backup;

    assertThat(reopenAndDetectCopy()).isTrue();
  }

  @ParameterizedTest(name = "hasMarker={0}")
  @ValueSource(booleans = {false, true})
  void detectsASnapshotThatIsMarkedAsRestored(boolean hasMarker) throws IOException {
    if (!hasMarker) {
      DiskCopies.removeMarkers(directory);
    }

    CopyDetector.markRestored(directory);

    assertThat(reopenAndDetectCopy()).isTrue();
  }

  @Test
  void acceptsTheOriginalOfAnEarlierRelease() throws IOException {
    DiskCopies.removeMarkers(directory);

    assertThat(reopenAndDetectCopy()).isFalse();
  }

  @Test
  void detectsACopyOfAnEarlierReleaseWithPreservedTimes() throws IOException {
    assumeBirthTimes();
    DiskCopies.removeMarkers(directory);
    DiskCopies.copyTree(directory, backup);
    for (Path path : listTree(backup)) {
      Files.setLastModifiedTime(path, FileTime.from(Instant.now().minus(Duration.ofDays(1))));
    }

    directory = backup;

    assertThat(reopenAndDetectCopy()).isTrue();
  }

  @Test
  void detectsALogOfAnEarlierReleaseInADirectoryThatThisOneHasUsed() throws IOException {
    DiskCopies.removeMarkers(directory);
    DiskCopies.copyTree(directory.resolve("log"), backup);
    reopenAndDetectCopy();

    Directories.deleteIfExists(directory.resolve("log"));
    Files.move(backup, directory.resolve("log"));

    assertThat(reopenAndDetectCopy()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"original, false", "copy, true", "marked, true", "opened copy, true"})
  void keepsItsResultWhenADamagedLogIsReplaced(String history, boolean isCopy) throws IOException {
    if (history.equals("marked")) {
      CopyDetector.markRestored(directory);
    } else if (isCopy) {
      DiskCopies.copyTree(directory, backup);
      directory = backup;
    }
    if (history.equals("opened copy")) {
      reopenAndDetectCopy();
    }
    Files.createDirectories(directory.resolve("group-" + GROUP_ID));
    Directories.deleteIfExists(directory.resolve("log"));

    assertThat(reopenAndDetectCopy()).isEqualTo(isCopy);
    assertThat(reopenAndDetectCopy()).isEqualTo(isCopy);
  }

  @Test
  void trustsAReplicaOnceItsLogListsAnIdentityFromAfterTheCopy() throws IOException {
    CopyDetector.markRestored(directory);
    try (var disk = openDisk()) {
      disk.getCopyDetector().recordStart(GROUP_ID, createMember(20), List.of(createMember(10)));
    }

    try (var disk = openDisk()) {
      CopyDetector detector = disk.getCopyDetector();
      assertThat(detector.isPossiblyOld(GROUP_ID, List.of(createMember(10)))).isTrue();
      assertThat(detector.isPossiblyOld(GROUP_ID, List.of(createMember(20)))).isFalse();

      detector.recordStart(GROUP_ID, createMember(30), List.of(createMember(20)));

      assertThat(detector.isPossiblyOld(GROUP_ID, List.of())).isFalse();
      assertThat(detector.isPossiblyOld(GROUP_ID + 1, List.of())).isTrue();
    }
    CopyDetector.markRestored(directory);
    assertThat(reopenAndDetectCopy()).as("a second restore").isTrue();
  }

  /** Like {@code rsync --archive --delete}. */
  private void restoreChangedFiles() throws IOException {
    for (Path path : listTree(directory).reversed()) {
      if (Files.notExists(backup.resolve(directory.relativize(path)))) {
        Files.delete(path);
      }
    }
    for (Path source : listTree(backup)) {
      Path target = directory.resolve(backup.relativize(source));
      if (Files.notExists(target)
          || (Files.isRegularFile(source) && Files.mismatch(source, target) >= 0)) {
        Files.copy(source, target, REPLACE_EXISTING);
      }
    }
  }

  private void assumeBirthTimes() throws IOException {
    assumeThat(new MarkerFiles(root).createMarker(/* isCopy= */ false).getBirthNanos()).isNotZero();
  }

  private boolean reopenAndDetectCopy() throws IOException {
    try (var disk = openDisk()) {
      return disk.getCopyDetector().isPossiblyOld(GROUP_ID, List.of());
    }
  }

  private NodeDisk openDisk() throws IOException {
    var disk = new NodeDisk(directory, ConsensusSettings.DEFAULTS);
    disk.openGroup(GROUP_ID, _ -> {});
    return disk;
  }

  private static Path getMarker(Path consensusDirectory) throws IOException {
    return Iterables.getOnlyElement(new MarkerFiles(consensusDirectory).listMarkers());
  }

  private static List<Path> listTree(Path top) throws IOException {
    try (Stream<Path> paths = Files.walk(top)) {
      return paths.toList();
    }
  }

  private static Member createMember(long instanceId) {
    return Member.newBuilder().setNodeId(1).setInstanceId(instanceId).build();
  }
}

package io.homeward.consensus.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.homeward.consensus.ConsensusSettings;
import io.homeward.testkit.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rollbacks that keep the marker's inode and times. */
class SnapshotDetectionTest {
  private static final int GROUP_ID = 1;

  @TempDir private Path root;
  private Path directory;
  private Path generationFile;
  private VolumeIdentity volumes;

  @BeforeEach
  void createLog() throws IOException {
    directory = root.resolve("consensus");
    generationFile = Files.createDirectory(root.resolve("second")).resolve("generation");
    volumes = new VolumeIdentity(Files.createDirectory(root.resolve("block")));
    attachDisk("sda", "serial-1");
    assertThat(reopenAndDetectCopy()).isFalse();
  }

  @Test
  void detectsAnOriginalThatReturnsAfterItsCopyHasRun() throws IOException {
    Path original = directory;
    directory = root.resolve("copy");
    DiskCopies.copyTree(original, directory);
    reopenAndDetectCopy();

    directory = original;

    assertThat(reopenAndDetectCopy()).isTrue();
    assertThat(reopenAndDetectCopy()).as("after a restart").isTrue();
  }

  /** The old machine's files equal those after a power cut at the time of the migration. */
  @Test
  @KnownBug(failureMessage = "detects the original on its old machine")
  void detectsAnOriginalThatReturnsAfterItsCopyHasRunOnAnotherMachine() throws IOException {
    Path original = directory;
    Path originalGenerationFile = generationFile;
    directory = root.resolve("copy");
    generationFile = Files.createDirectory(root.resolve("other-machine")).resolve("generation");
    DiskCopies.copyTree(original, directory);
    assertThat(reopenAndDetectCopy()).isTrue();

    directory = original;
    generationFile = originalGenerationFile;

    assertThat(reopenAndDetectCopy()).as("detects the original on its old machine").isTrue();
  }

  @Test
  void detectsAnOriginalThatReturnsAfterAnEmptyDiskHasRun() throws IOException {
    Path original = directory;
    directory = root.resolve("empty");
    assertThat(reopenAndDetectCopy()).isFalse();
    assertThat(reopenAndDetectCopy()).isFalse();

    directory = original;

    assertThat(reopenAndDetectCopy()).isTrue();
  }

  @Test
  void acceptsTheLogIfTheSecondDeviceIsOldDamagedOrAbsent() throws IOException {
    String oldContent = Files.readString(generationFile);
    reopenAndDetectCopy();

    for (String content : List.of(oldContent, "", "\0\0")) {
      Files.writeString(generationFile, content);
      assertThat(reopenAndDetectCopy()).isFalse();
    }
    Directories.deleteIfExists(generationFile.getParent());
    assertThat(reopenAndDetectCopy()).isFalse();
    assertThat(generationFile.getParent()).doesNotExist();
  }

  @Test
  void acceptsTheReplacementOfADamagedLog() throws IOException {
    Files.createDirectories(directory.resolve("group-" + GROUP_ID));
    Directories.deleteIfExists(directory.resolve("log"));

    assertThat(reopenAndDetectCopy()).isFalse();
    assertThat(reopenAndDetectCopy()).isFalse();
  }

  @Test
  void detectsANewVolumeButNotAMovedDisk() throws IOException {
    attachDisk("sdb", "serial-1");
    assertThat(reopenAndDetectCopy()).isFalse();

    attachDisk("sdc", "serial-2");
    assertThat(reopenAndDetectCopy()).isTrue();
  }

  @Test
  void acceptsADeviceWithoutAnIdentity() throws IOException {
    Files.delete(volumes.findDevice(root));

    assertThat(reopenAndDetectCopy()).isFalse();
  }

  /** Puts the directory into a logical volume on a partition of the disk. */
  private void attachDisk(String name, String serial) throws IOException {
    Path partition = Files.createDirectories(root.resolve(name).resolve(name + "1"));
    Files.writeString(partition.resolve("partition"), "1\n");
    Files.writeString(partition.resolveSibling("serial"), serial + "\n");
    Path volume = root.resolve("volume-on-" + name);
    Files.writeString(Files.createDirectories(volume.resolve("dm")).resolve("uuid"), "LVM-1\n");
    Files.createSymbolicLink(
        Files.createDirectory(volume.resolve("slaves")).resolve(name + "1"), partition);
    Files.deleteIfExists(volumes.findDevice(root));
    Files.createSymbolicLink(volumes.findDevice(root), volume);
  }

  private boolean reopenAndDetectCopy() throws IOException {
    var detector = new CopyDetector(directory, List.of(generationFile), volumes);
    try (var disk =
        new NodeDisk(directory, ConsensusSettings.DEFAULTS, Optional.empty(), detector)) {
      disk.openGroup(GROUP_ID, _ -> {});
      // A write of the file that is still running would race with the test's next step.
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () ->
                  Thread.getAllStackTraces().keySet().stream()
                      .noneMatch(thread -> thread.getName().equals("generation-file")));
      return detector.isPossiblyOld(GROUP_ID, List.of());
    }
  }
}

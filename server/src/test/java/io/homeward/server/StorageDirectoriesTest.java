package io.homeward.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.EventLoops;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.extents.PlacementRecord;
import io.homeward.protocol.storage.ReplicaKey;
import io.homeward.relocation.interim.PendingPlacements;
import io.homeward.relocation.placement.PlacementStore;
import io.homeward.rpc.HistoryGuard;
import io.homeward.server.config.RecordBinder;
import io.homeward.server.config.Section;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageSettings;
import io.homeward.storage.disk.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class StorageDirectoriesTest {
  @AutoClose private final EventLoops loops = new EventLoops("test", 1);
  @TempDir private Path root;
  private Path dataPath;
  private long historyId = 7;
  private boolean isJoining;
  private boolean holdsData;
  private boolean isWritable;
  private Path placementParent;
  private PlacementStore placementStore;
  private List<String> faults;

  @BeforeEach
  void resolveRoot() throws IOException {
    root = root.toRealPath();
    dataPath = root.resolve("data");
  }

  /** Formats the configured directories that are missing and new to the node, and starts it. */
  private List<String> listFiles(Map<String, String> values) throws IOException {
    for (String name : Splitter.on(',').trimResults().split(String.join(",", values.values()))) {
      Path path = root.resolve(name);
      if (Files.notExists(path) && !Files.isRegularFile(path.getParent()) && isNewPath(path)) {
        formatDirectory(name);
      }
    }
    return startNode(values);
  }

  private boolean isNewPath(Path path) throws IOException {
    return !StorageDirectories.createListFile(dataPath).readPaths().contains(path);
  }

  private void formatDirectory(String name) throws IOException {
    new FormatMarker(dataPath).writeMarker(root.resolve(name));
  }

  /** Returns the files of all directories that the node opens. */
  private List<String> startNode(Map<String, String> values) throws IOException {
    Scheduler scheduler = loops.getScheduler(0);
    StorageSettings settings =
        new RecordBinder(root).bind(Section.EMPTY.withAll(values), StorageSettings.class);
    try (var data = DataDirectory.open(dataPath, "cluster", 1);
        var directories =
            new StorageDirectories(
                data, settings, new DeclaredMounts(root, root.resolve("mounts")), scheduler)) {
      directories.openDirectories(isJoining ? HistoryGuard.NO_HISTORY : historyId);
      if (isJoining) {
        directories.bindHistory(historyId);
        isJoining = false;
      }
      holdsData = directories.holdsData();
      placementParent = directories.findPlacementParent();
      placementStore =
          NodeRoles.createPlacementStore(directories, PendingPlacements.DIRECTORY_NAME);
      Disk disk = directories.openDisk(() -> 0);
      List<String> names = Futures.startOn(scheduler, disk::listFiles).join();
      faults = disk.listFaults();
      isWritable = disk.isWritable();
      return names;
    }
  }

  @Test
  void readsDirectoriesThatHaveLeftTheConfiguration() throws IOException {
    listFiles(Map.of());
    listFiles(Map.of("directories", "a, b", "journal_directory", "journal"));
    List<String> names = List.of("data", "a", "b", "journal");
    for (String name : names) {
      Files.createFile(root.resolve(name).resolve("extents").resolve(name));
    }

    assertThat(listFiles(Map.of())).containsExactlyInAnyOrderElementsOf(names);
    Files.move(root.resolve("b"), root.resolve("unmounted"));
    assertThat(listFiles(Map.of())).containsExactlyInAnyOrder("data", "a", "journal");
    assertThat(root.resolve("b")).doesNotExist();
  }

  @Test
  void raisesTheFormatVersionOnlyForFurtherDirectories() throws IOException {
    Path identity = root.resolve("data").resolve(DataDirectory.IDENTITY_FILE_NAME);

    listFiles(Map.of("directories", "data"));
    assertThat(identity).content().containsPattern("format_version: .?1");
    listFiles(Map.of("journal_directory", "journal"));
    assertThat(identity).content().containsPattern("format_version: .?2");
  }

  @Test
  void readsADirectoryWhoseProbeFileCannotBeDeleted() throws IOException {
    listFiles(Map.of());
    Files.createFile(root.resolve("data/extents/replica-1-1-0"));
    Files.createDirectories(root.resolve("data/extents/direct-io-probe/child"));

    assertThat(listFiles(Map.of())).contains("replica-1-1-0");
  }

  @Test
  void startsWithoutTheUnreadableExtentsOfTheDataDirectory() throws IOException {
    DataDirectory.open(root.resolve("data"), "cluster", 1).close();
    // Each stat fails with ELOOP.
    Files.createSymbolicLink(root.resolve("data/extents"), root.resolve("data/extents"));
    Files.createSymbolicLink(root.resolve("alias"), root.resolve("data"));

    assertThat(listFiles(Map.of())).isEmpty();
    assertThat(faults).singleElement().asString().contains("data/extents");

    Map<String, String> settings = Map.of("directories", "data,alias,a");
    listFiles(settings);
    Files.createFile(root.resolve("a/extents/replica-1-1-0"));
    assertThat(listFiles(settings)).containsExactly("replica-1-1-0");
    assertThat(holdsData).isTrue();
  }

  @Test
  void refusesTheDirectoryOfAnotherNode() throws IOException {
    DataDirectory.open(root.resolve("a"), "cluster", 2).close();
    Files.createDirectory(root.resolve("a/extents"));

    assertThatThrownBy(() -> listFiles(Map.of("directories", "a,b")))
        .hasMessageContaining("belongs to node_id=2");
  }

  @Test
  void startsWithoutAnUnusableDirectory() throws IOException {
    Files.createFile(root.resolve("file"));

    assertThat(listFiles(Map.of("directories", "file/a,b"))).isEmpty();
    assertThat(isWritable).isTrue();
    listFiles(Map.of("directories", "file/a"));
    assertThat(faults).singleElement().asString().contains("file/a");
    assertThat(isWritable).isFalse();
  }

  @Test
  void leavesOutADirectoryWithDataOfAnotherHistory() throws IOException {
    Map<String, String> settings = Map.of("directories", "a");
    listFiles(settings);
    Files.createFile(root.resolve("a/extents/replica-1-1-0"));

    historyId = HistoryGuard.NO_HISTORY;
    listFiles(settings);
    assertThat(holdsData).isTrue();

    historyId = 8;
    assertThat(listFiles(settings)).isEmpty();
    assertThat(faults).singleElement().asString().contains("holds data of history=7");

    historyId = 7;
    assertThat(listFiles(settings)).containsExactly("replica-1-1-0");
  }

  @Test
  void bindsDataOfAnOlderReleaseOnlyToTheHistoryThatItsNodeHas() throws IOException {
    Map<String, String> settings = Map.of("directories", "a");
    listFiles(settings);
    Files.move(root.resolve("a"), root.resolve("bound"));
    createUnboundDirectory("a");
    Files.move(root.resolve("data"), root.resolve("unmounted"));
    historyId = HistoryGuard.NO_HISTORY;

    assertThatThrownBy(() -> listFiles(settings)).hasMessageContaining("unknown history");

    Files.move(root.resolve("data"), root.resolve("hidden"));
    Files.move(root.resolve("unmounted"), root.resolve("data"));
    historyId = 7;
    assertThat(listFiles(settings)).containsExactly("replica-1-1-0");
  }

  @Test
  void excludesDataOfAnOlderReleaseThatIsMountedAfterTheNodeJoined() throws IOException {
    Map<String, String> settings = Map.of("directories", "a");
    isJoining = true;
    listFiles(settings);
    Files.move(root.resolve("a"), root.resolve("hidden"));
    createUnboundDirectory("a");
    createUnboundDirectory("b");

    assertThat(listFiles(settings)).isEmpty();
    assertThat(faults).singleElement().asString().contains("unknown history");
    assertThatThrownBy(() -> listFiles(Map.of("directories", "b")))
        .hasMessageContaining("unknown history");

    Files.delete(root.resolve("data/storage-bound.yaml"));
    historyId = 8;
    assertThat(listFiles(settings)).containsExactly("replica-1-1-0");
  }

  @Test
  void refusesDataOfAnOlderReleaseAfterAnInterruptedJoinWithoutDirectories() throws IOException {
    historyId = HistoryGuard.NO_HISTORY;
    listFiles(Map.of());
    historyId = 8;
    createUnboundDirectory("a");

    assertThatThrownBy(() -> listFiles(Map.of("directories", "a")))
        .hasMessageContaining("unknown history");
  }

  @Test
  void opensADirectoryThatWasUnmountedDuringTheUpgrade() throws IOException {
    Map<String, String> settings = Map.of("directories", "a");
    listFiles(settings);
    Files.move(root.resolve("a"), root.resolve("hidden"));
    listFiles(settings);
    createUnboundDirectory("a");

    assertThat(listFiles(settings)).containsExactly("replica-1-1-0");
  }

  /** What the path of a directory shows in place of the disk that holds its data. */
  enum Absence {
    EMPTY,
    MISSING,
    UNREADABLE,
    FOREIGN
  }

  /** What the node has recorded about a directory before the start under test. */
  enum PriorUse {
    OPENED,
    UPGRADED,
    MISSING_AT_UPGRADE,
    UNREADABLE_AT_UPGRADE,
    ADDED_IN_ROLLBACK
  }

  static Stream<Arguments> listAbsentDiskCases() {
    return Lists.<Object>cartesianProduct(
            List.of(PriorUse.values()),
            List.of(Absence.values()),
            List.of(
                Map.of("directories", "a,b"), Map.of("directories", "b", "journal_directory", "a")))
        .stream()
        .map(values -> Arguments.of(values.toArray()));
  }

  @ParameterizedTest
  @MethodSource("listAbsentDiskCases")
  void writesNothingInPlaceOfAnAbsentDisk(
      PriorUse priorUse, Absence absence, Map<String, String> settings) throws IOException {
    if (priorUse == PriorUse.ADDED_IN_ROLLBACK) {
      isJoining = true;
      listFiles(Map.of("directories", "b"));
    } else {
      DataDirectory.open(root.resolve("data"), "cluster", 1).close();
      DataDirectory.open(root.resolve("b"), "cluster", 1).close();
      Files.createDirectory(root.resolve("b/extents"));
    }
    createUnboundDirectory("a");
    writePaths("storage-directories.yaml", "a", "b");
    if (priorUse == PriorUse.OPENED) {
      listFiles(settings);
    }
    Files.move(root.resolve("a"), root.resolve("unmounted"));
    if (priorUse == PriorUse.MISSING_AT_UPGRADE) {
      assertExcluded(Absence.MISSING, settings);
    } else if (priorUse == PriorUse.UNREADABLE_AT_UPGRADE) {
      assertExcluded(Absence.UNREADABLE, settings);
    }

    assertExcluded(absence, settings);
    assertExcluded(absence, settings);

    Files.move(root.resolve("unmounted"), root.resolve("a"));
    assertThat(listFiles(settings)).containsExactly("replica-1-1-0");
    assertThat(faults).isEmpty();
  }

  /** Starts once with {@code absence} at the path "a", which is missing before and afterwards. */
  private void assertExcluded(Absence absence, Map<String, String> settings) throws IOException {
    Path path = root.resolve("a");
    Path identity = path.resolve(DataDirectory.IDENTITY_FILE_NAME);
    switch (absence) {
      case EMPTY -> Files.createDirectory(path);
      case MISSING -> {}
      case UNREADABLE -> {
        Files.createDirectory(path);
        Files.createSymbolicLink(identity, identity);
      }
      case FOREIGN -> DataDirectory.open(path, "cluster", 2).close();
    }

    assertThat(listFiles(settings)).isEmpty();

    assertThat(faults).singleElement().asString().startsWith(path + ":");
    assertThat(placementParent).isEqualTo(root.resolve("b"));
    switch (absence) {
      case EMPTY -> assertThat(path).isEmptyDirectory();
      case MISSING -> assertThat(path).doesNotExist();
      case UNREADABLE, FOREIGN -> assertThat(path.resolve("extents")).doesNotExist();
    }
    if (absence != Absence.MISSING) {
      MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"storage-directories.yaml", "storage-mounts.yaml"})
  void replacesADamagedListAndStillExcludesAnEmptyDirectory(String fileName) throws IOException {
    Map<String, String> settings = Map.of("directories", "a,b");
    listFiles(settings);
    Files.createFile(root.resolve("b/extents/replica-1-1-0"));
    Files.move(root.resolve("a"), root.resolve("unmounted"));
    Files.createDirectory(root.resolve("a"));
    Files.write(dataPath.resolve(fileName), new byte[99]);

    for (int startIndex = 0; startIndex < 2; startIndex++) {
      assertThat(listFiles(settings)).containsExactly("replica-1-1-0");
      assertThat(root.resolve("a")).isEmptyDirectory();
    }
  }

  @Test
  void replacesAListThatIsNotValidUtf8() throws IOException {
    Map<String, String> settings = Map.of("directories", "a");
    listFiles(settings);
    Files.createFile(root.resolve("a/extents/replica-1-1-0"));
    Files.write(dataPath.resolve("storage-directories.yaml"), new byte[] {(byte) 0xff});

    assertThat(listFiles(settings)).containsExactly("replica-1-1-0");
  }

  @Test
  void keepsAListAfterAReadError() throws IOException {
    Map<String, String> settings = Map.of("directories", "a");
    listFiles(settings);
    Path listFile = dataPath.resolve("storage-directories.yaml");
    // A symbolic link to itself cannot be read, but a rename can replace it.
    Files.delete(listFile);
    Files.createSymbolicLink(listFile, listFile);

    assertThatThrownBy(() -> listFiles(settings)).hasMessageContaining(listFile.toString());

    assertThat(listFile).isSymbolicLink();
  }

  @Test
  void acceptsOnlyTheMarkedReplacementDisk() throws IOException {
    Map<String, String> settings = Map.of("directories", "a,b");
    listFiles(settings);
    for (String name : List.of("a", "b")) {
      Files.move(root.resolve(name), root.resolve("former-" + name));
      Files.createDirectory(root.resolve(name));
    }
    formatDirectory("a");

    listFiles(settings);

    assertThat(faults)
        .singleElement()
        .asString()
        .contains("disk format --config FILE " + root.resolve("b"));
    assertThat(root.resolve("a/extents")).isDirectory();
    assertThat(root.resolve("a/.new-disk")).doesNotExist();
    assertThat(root.resolve("b")).isEmptyDirectory();
  }

  @Test
  void excludesABareMountPointThatWasInitializedInARollbackUntilItIsMarked() throws IOException {
    Map<String, String> settings = Map.of("directories", "a,b");
    listFiles(settings);
    writePaths("storage-mounts.yaml", "a", "b");

    listFiles(settings);
    assertThat(faults).hasSize(2).allMatch(fault -> fault.contains("Nothing is mounted"));

    formatDirectory("a");
    for (int startIndex = 0; startIndex < 2; startIndex++) {
      listFiles(settings);
      assertThat(faults)
          .singleElement()
          .asString()
          .contains("Nothing is mounted at " + root.resolve("b"));
    }
  }

  @Test
  void createsNoDirectoryBelowABareMountPoint() throws IOException {
    listFiles(Map.of("directories", "a/old,b"));
    writePaths("storage-mounts.yaml", "a");
    Files.move(root.resolve("a/old"), root.resolve("unmounted"));

    startNode(Map.of("directories", "a/new,b"));

    assertThat(faults).singleElement().asString().contains("Nothing is mounted");
    assertThat(root.resolve("a")).isEmptyDirectory();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void recordsTheMountPointOfAnExcludedDirectory(
      @TempDir(factory = SharedMemoryFactory.class) Path device) throws IOException {
    Map<String, String> settings = Map.of("directories", "a,b");
    listFiles(settings);
    Files.move(root.resolve("a"), root.resolve("hidden"));
    Files.createSymbolicLink(root.resolve("a"), device);

    listFiles(settings);

    assertThat(faults).singleElement().asString().contains("has no identity.yaml");
    assertThat(root.resolve("data/storage-mounts.yaml")).content().contains("/dev");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void opensADirectoryWhoseMountPointCannotBeRecorded(
      @TempDir(factory = SharedMemoryFactory.class) Path device) throws IOException {
    try (var data = DataDirectory.open(dataPath, "cluster", 1)) {
      data.raiseFormatVersion(FeatureVersion.V2);
    }
    Files.createSymbolicLink(root.resolve("a"), device);
    createUnboundDirectory("a");
    writePaths("storage-directories.yaml", "a");
    Files.createFile(device.resolve(".new-disk"));
    makeDataDirectoryUnwritable();

    for (int startIndex = 0; startIndex < 2; startIndex++) {
      assertThat(listFiles(Map.of("directories", "a"))).containsExactly("replica-1-1-0");
      assertThat(faults).isEmpty();
    }
    assertThat(dataPath.resolve("storage-mounts.yaml")).doesNotExist();
  }

  @Test
  void startsAlthoughADamagedListCannotBeReplaced() throws IOException {
    Map<String, String> settings = Map.of("directories", "a");
    listFiles(settings);
    Files.createFile(root.resolve("a/extents/replica-1-1-0"));
    Files.write(dataPath.resolve("storage-directories.yaml"), new byte[100]);
    makeDataDirectoryUnwritable();

    assertThat(listFiles(settings)).containsExactly("replica-1-1-0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"data", "b"})
  void writesNoNewFileToADirectoryUntilItIsRecorded(String oldName) throws IOException {
    listFiles(Map.of("directories", oldName));
    Files.createFile(root.resolve(oldName).resolve("extents/replica-2-2-0"));
    createUnboundDirectory("a");
    makeDataDirectoryUnwritable();
    Map<String, String> settings = Map.of("directories", "a");

    for (int startIndex = 0; startIndex < 2; startIndex++) {
      assertThat(listFiles(settings)).containsExactlyInAnyOrder("replica-1-1-0", "replica-2-2-0");
      assertThat(faults)
          .singleElement()
          .asString()
          .startsWith(root.resolve("a") + ":")
          .contains("storage-directories.yaml");
      assertThat(isWritable).isFalse();
      assertThat(placementParent).isEqualTo(dataPath);
    }

    dataPath = Files.move(dataPath, root.resolve("data"));
    listFiles(settings);
    assertThat(faults).isEmpty();
    assertThat(isWritable).isTrue();
  }

  @Test
  void readsAFullDiskOfTheEarlierReleaseAndBindsItLater() throws IOException {
    createUnboundDirectory("a");
    Path fullPath = moveToUnwritablePath(root.resolve("a"));

    for (int startIndex = 0; startIndex < 2; startIndex++) {
      assertThat(listFiles(Map.of("directories", fullPath.toString())))
          .containsExactly("replica-1-1-0");
      assertThat(faults).isEmpty();
      assertThat(fullPath.resolve("history")).hasContent(Long.toHexString(HistoryGuard.NO_HISTORY));
    }

    Files.move(fullPath, root.resolve("a"));
    assertThat(listFiles(Map.of("directories", "a"))).containsExactly("replica-1-1-0");
    assertThat(root.resolve("a/history")).hasContent(Long.toHexString(historyId));
  }

  @Test
  void usesAFullDiskOfTheEarlierReleaseThatHoldsNoReplica() throws IOException {
    createUnboundDirectory("a");
    Files.delete(root.resolve("a/extents/replica-1-1-0"));

    listFiles(Map.of("directories", moveToUnwritablePath(root.resolve("a")).toString()));

    assertThat(faults).isEmpty();
  }

  private void makeDataDirectoryUnwritable() throws IOException {
    dataPath = moveToUnwritablePath(dataPath);
  }

  /** As on a full disk, reads succeed and writes fail: a temporary file's path exceeds PATH_MAX. */
  private Path moveToUnwritablePath(Path directory) throws IOException {
    Path parent = root;
    while (parent.toString().length() < 3850) {
      parent = parent.resolve("x".repeat(200));
    }
    String name = "x".repeat(4069 - parent.toString().length());
    return Files.move(directory, Files.createDirectories(parent).resolve(name));
  }

  static final class SharedMemoryFactory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "homeward");
    }
  }

  private void writePaths(String fileName, String... names) throws IOException {
    Files.writeString(
        root.resolve("data").resolve(fileName),
        "paths: " + Stream.of(names).map(root::resolve).toList());
  }

  @Test
  void opensADirectoryThatWasAddedAfterARollback() throws IOException {
    isJoining = true;
    listFiles(Map.of("directories", "a"));
    createUnboundDirectory("b");
    writePaths("storage-directories.yaml", "a", "b");

    assertThat(listFiles(Map.of("directories", "a,b"))).containsExactly("replica-1-1-0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void excludesABareMountPointWhoseDiskWasNeverMounted(boolean isInitializedByOlderRelease)
      throws IOException {
    listFiles(Map.of("directories", "b"));
    Files.createDirectory(root.resolve("a"));
    if (isInitializedByOlderRelease) {
      DataDirectory.open(root.resolve("a"), "cluster", 1).close();
      writePaths("storage-directories.yaml", "a", "b");
    }

    listFiles(Map.of("directories", "a,b"));

    assertThat(root.resolve("a/extents")).as("extents on the bare mount point").doesNotExist();
    assertThat(faults).singleElement().asString().contains("disk format");

    formatDirectory("a");
    startNode(Map.of("directories", "a,b"));
    assertThat(faults).isEmpty();
    assertThat(root.resolve("a/extents")).isDirectory();
  }

  @ParameterizedTest
  @CsvSource({"a, journal", "data, journal", "a, data"})
  void startsWithoutStorageUntilItsDirectoriesAreFormatted(String diskName, String journalName)
      throws IOException {
    Map<String, String> settings =
        Map.of("directories", diskName, "journal_directory", journalName);

    for (int startIndex = 0; startIndex < 2; startIndex++) {
      startNode(settings);
      assertThat(faults).hasSize(2).allMatch(fault -> fault.contains("not formatted"));
      assertThat(isWritable).isFalse();
      assertThat(root).isDirectoryNotContaining(path -> !path.equals(dataPath));
      assertThat(dataPath.resolve("extents")).doesNotExist();
    }

    formatDirectory(diskName);
    formatDirectory(journalName);
    for (int startIndex = 0; startIndex < 2; startIndex++) {
      startNode(settings);
      assertThat(faults).isEmpty();
      assertThat(isWritable).isTrue();
    }
  }

  @Test
  void writesNoReplicaToADataDirectoryAtADeclaredMountPoint() throws IOException {
    Files.writeString(root.resolve("fstab"), "/dev/a " + dataPath + " xfs");
    Files.writeString(root.resolve("mounts"), "/dev/root / ext4 rw 0 0");

    listFiles(Map.of());

    assertThat(faults).singleElement().asString().contains("Nothing is mounted");
    assertThat(isWritable).isFalse();
  }

  @Test
  void ignoresAFormatFromBeforeTheMountWhileTheDiskIsMissing() throws IOException {
    Map<String, String> settings = Map.of("directories", "a");
    formatDirectory("a");
    Files.move(root.resolve("a"), root.resolve("beneath-the-mount"));
    formatDirectory("a");
    startNode(settings);
    Files.move(root.resolve("a"), root.resolve("unmounted"));
    Files.move(root.resolve("beneath-the-mount"), root.resolve("a"));

    startNode(settings);

    assertThat(root.resolve("a/extents")).doesNotExist();
    assertThat(faults).singleElement().asString().contains("unmounted");
  }

  @Test
  void opensItsOwnDirectoryAfterJoiningInARollback() throws IOException {
    Map<String, String> settings = Map.of("directories", "a");
    historyId = HistoryGuard.NO_HISTORY;
    listFiles(settings);
    // Release 0.2.0 joins and writes a replica without binding the directory to the history.
    Files.createFile(root.resolve("a/extents/replica-1-1-0"));
    historyId = 7;

    List<String> fileNames = listFiles(settings);

    assertThat(faults).isEmpty();
    assertThat(fileNames).containsExactly("replica-1-1-0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void excludesDataThatAnOlderReleaseWroteBesideAnotherDataDirectory(boolean joinsInARollback)
      throws IOException {
    Map<String, String> settings = Map.of("directories", "a");
    historyId = HistoryGuard.NO_HISTORY;
    listFiles(settings);
    if (joinsInARollback) {
      // The other data directory has marked the disk last.
      dataPath = root.resolve("other-data");
      listFiles(settings);
      dataPath = root.resolve("data");
    }
    Files.createFile(root.resolve("a/extents/replica-1-1-0"));
    Files.move(root.resolve("a"), root.resolve("unmounted"));
    historyId = 8;
    isJoining = !joinsInARollback;
    listFiles(settings);
    Files.move(root.resolve("unmounted"), root.resolve("a"));

    assertThat(listFiles(settings)).isEmpty();
    assertThat(faults).singleElement().asString().contains("unknown history");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a,b", "a"})
  void findsThePlacementRecordsAfterTheFirstDiskIsReplaced(String names) throws IOException {
    Map<String, String> settings = Map.of("directories", names);
    listFiles(settings);
    Files.move(root.resolve("a"), root.resolve("failed"));
    listFiles(settings);
    assertThat(placementParent).isEqualTo(names.equals("a") ? dataPath : root.resolve("b"));
    ReplicaKey key = Placements.createKey(1, 1);
    PlacementRecord record = PlacementRecord.newBuilder().setReplicaLength(1).build();
    placementStore.saveRecord(key, record).join();
    Files.createFile(Files.createDirectory(root.resolve("a")).resolve(".new-disk"));

    listFiles(settings);

    assertThat(faults).isEmpty();
    assertThat(placementStore.findRecord(key).join())
        .as("placement records after the replacement")
        .contains(record);
  }

  /** Writes a storage directory with one replica, as release 0.2.0 does. */
  private void createUnboundDirectory(String name) throws IOException {
    try (var directory = DataDirectory.open(root.resolve(name), "cluster", 1)) {
      Files.createFile(directory.createSubdirectory("extents").resolve("replica-1-1-0"));
    }
  }

  @Test
  void startsWithoutItsOnlyDiskAndDoesNotRecreateIt() throws IOException {
    Map<String, String> settings = Map.of("directories", "a");
    listFiles(settings);
    Files.write(root.resolve("a").resolve(DataDirectory.IDENTITY_FILE_NAME), new byte[99]);
    listFiles(settings);
    assertThat(faults).singleElement().asString().startsWith(root.resolve("a").toString());

    Files.move(root.resolve("a"), root.resolve("unmounted"));
    listFiles(settings);
    assertThat(faults).singleElement().asString().contains("The directory is missing");
    assertThat(root.resolve("a")).doesNotExist();

    Files.createFile(Files.createDirectory(root.resolve("a")).resolve(".new-disk"));
    listFiles(settings);
    assertThat(faults).isEmpty();
  }

  @Test
  void opensADirectoryOnceUnderSeveralPaths() throws IOException {
    listFiles(Map.of());
    Files.createSymbolicLink(root.resolve("link"), root.resolve("data"));
    Files.createFile(root.resolve("data/extents/file"));

    assertThat(listFiles(Map.of("directories", "link"))).containsExactly("file");
    assertThat(faults).isEmpty();
    assertThat(listFiles(Map.of())).containsExactly("file");
  }
}

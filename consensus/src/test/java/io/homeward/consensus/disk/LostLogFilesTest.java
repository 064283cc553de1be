package io.homeward.consensus.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import io.homeward.consensus.ConsensusSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A running log saves what its files have lost, and a start reports what it could not save. */
class LostLogFilesTest {
  private static final String WRITE_AHEAD_PATTERN = "log/[0-9]+\\.log";
  private static final int ENTRY_COUNT = 100;
  private static final int SMALL_ENTRY_BYTES = 1000;

  /** Four of these fill a memtable. */
  private static final int LARGE_ENTRY_BYTES = 1 << 20;

  /** What a clean-up job does to a log file. */
  enum CleanUp {
    DELETE,
    TRUNCATE,
    ROTATE,
    REPLACE_BY_COPY;

    void apply(Path file) throws IOException {
      Path rotated = Path.of(file + ".1");
      switch (this) {
        case DELETE -> Files.delete(file);
        case TRUNCATE -> Files.write(file, new byte[0]);
        case ROTATE -> {
          Files.move(file, rotated);
          Files.createFile(file);
        }
        case REPLACE_BY_COPY ->
            Files.move(Files.copy(file, rotated), file, StandardCopyOption.ATOMIC_MOVE);
      }
    }
  }

  private final Path directory;
  private final Path crashImage;
  private final List<DiskException> failures = new CopyOnWriteArrayList<>();
  private NodeDisk disk;
  private GroupDisk group;
  private long lastIndex;

  LostLogFilesTest(@TempDir Path root) throws IOException {
    directory = root.resolve("consensus");
    crashImage = root.resolve("crash-image");
    openDisk(directory);
    group.openRows().close();
  }

  @BeforeAll
  static void allowJraftMessages() {
    System.setProperty("com.google.protobuf.use_unsafe_pre22_gencode", "true");
  }

  @AfterEach
  void closeDisk() {
    disk.close();
  }

  @ParameterizedTest
  @EnumSource
  void anAppendAfterACleanUpSavesAllEntries(CleanUp cleanUp) throws IOException {
    appendEntries(ENTRY_COUNT, SMALL_ENTRY_BYTES);
    cleanUpWriteAheadFiles(cleanUp);

    appendEntries(1, SMALL_ENTRY_BYTES);

    assertThat(failures).isEmpty();
    restartAfterCrash();
    assertHistoryIsComplete();
  }

  @ParameterizedTest
  @EnumSource
  void aLogGoesOnRecyclingItsFilesAfterACleanUp(CleanUp cleanUp) throws IOException {
    appendEntries(14, LARGE_ENTRY_BYTES);
    disk.eraseDeletedEntries();
    appendEntries(1, SMALL_ENTRY_BYTES);
    cleanUpWriteAheadFiles(cleanUp);

    disk.failLostFiles();

    appendEntries(30, LARGE_ENTRY_BYTES);
    assertThat(failures).isEmpty();
    disk.eraseDeletedEntries();
    restartAfterCrash();
    assertHistoryIsComplete();
  }

  @Test
  void anIdleLogNeedsNoAppendToSaveItsEntries() throws IOException {
    appendEntries(ENTRY_COUNT, SMALL_ENTRY_BYTES);
    cleanUpWriteAheadFiles(CleanUp.DELETE);

    disk.failLostFiles();

    restartAfterCrash();
    assertHistoryIsComplete();
  }

  @ParameterizedTest
  @ValueSource(strings = {"log/.*sst", "log/MANIFEST-.*", "log/CURRENT", "log/.*"})
  void aRunningLogIsSavedAfterOtherFilesAreDeleted(String pattern) throws IOException {
    appendToTableAndMemtable();
    FileDamage.deleteFiles(directory, pattern);

    disk.failLostFiles();

    assertThat(failures).hasSize(1);
    group = disk.openGroup(1, _ -> {});
    restartAfterCrash();
    assertHistoryIsComplete();
  }

  @Test
  void aDeletedDirectoryIsSavedForTheRestart() throws IOException {
    appendToTableAndMemtable();
    Directories.deleteIfExists(directory.resolve("log"));

    assertThatThrownBy(() -> disk.openGroup(1, _ -> {})).hasMessageContaining("restart the node");

    restartAfterCrash();
    assertHistoryIsComplete();
  }

  @Test
  void anEmptyDirectoryInPlaceOfTheLogIsNotUsed() throws IOException {
    appendToTableAndMemtable();
    Path log = directory.resolve("log");
    Path hidden = Files.move(log, directory.resolve("hidden"));
    Files.createDirectory(log);

    assertThatThrownBy(() -> disk.openGroup(1, _ -> {})).hasMessageContaining("restart the node");

    Directories.deleteIfExists(log);
    Files.move(hidden, log);
    group = disk.openGroup(1, _ -> {});
    assertHistoryIsComplete();
  }

  @ParameterizedTest
  @ValueSource(strings = {WRITE_AHEAD_PATTERN, "log/MANIFEST-.*"})
  void verificationSavesARunningLogWithAFlippedBit(String pattern) throws IOException {
    appendToTableAndMemtable();
    FileDamage.flipBit(FileDamage.listFiles(directory, pattern).getLast(), 60);

    group.verifyFiles(_ -> {});

    group = disk.openGroup(1, _ -> {});
    restartAfterCrash();
    assertHistoryIsComplete();
  }

  @Test
  void aStoppedLogNeedsNoWriteAheadFile() throws IOException {
    appendEntries(ENTRY_COUNT, SMALL_ENTRY_BYTES);
    disk.close();
    FileDamage.deleteFiles(directory, WRITE_AHEAD_PATTERN);

    openDisk(directory);

    assertHistoryIsComplete();
  }

  @Test
  void aStartWithoutTheWriteAheadFilesReportsTheLossUntilTheRebuild() throws IOException {
    appendToTableAndMemtable();
    crash();
    FileDamage.deleteFiles(crashImage, WRITE_AHEAD_PATTERN);

    openDisk(crashImage);
    assertHistoryIsTruncated();
    assertThat(group.readSummary().lastId().getIndex()).isEqualTo(ENTRY_COUNT);
    group.getLog().raiseTerm(9);
    disk.close();
    openDisk(crashImage);
    assertHistoryIsTruncated();

    group.finishRebuild();
    disk.close();
    openDisk(crashImage);
    assertThat(group.findUnrepairedDamage()).isEmpty();
  }

  /** The last case hits the last acknowledged record, which no valid record follows. */
  @ParameterizedTest
  @ValueSource(doubles = {0, 0.1, 0.5, 0.997})
  void aStartReportsAFlippedBitInTheWriteAheadFile(double fraction) throws IOException {
    appendEntries(ENTRY_COUNT, SMALL_ENTRY_BYTES);
    crash();
    Path file = FileDamage.listFiles(crashImage, WRITE_AHEAD_PATTERN).getLast();
    FileDamage.flipBit(file, (long) (Files.size(file) * fraction));

    openDisk(crashImage);

    assertHistoryIsTruncated();
  }

  @Test
  void aStartReportsAManifestThatLacksItsLastRecords() throws IOException {
    Path manifest = FileDamage.listFiles(directory, "log/MANIFEST-.*").getLast();
    byte[] firstRecords = Files.readAllBytes(manifest);
    appendToTableAndMemtable();
    crash();
    Files.write(crashImage.resolve(directory.relativize(manifest)), firstRecords);

    openDisk(crashImage);

    assertHistoryIsTruncated();
  }

  @Test
  void aTornWriteIsNoLoss() throws IOException {
    appendEntries(ENTRY_COUNT, SMALL_ENTRY_BYTES);
    FileDamage.copyFiles(directory, crashImage);
    Path file = FileDamage.listFiles(directory, WRITE_AHEAD_PATTERN).getLast();
    long acknowledgedBytes = Files.size(file);
    appendEntries(1, SMALL_ENTRY_BYTES);
    Path tornFile = crashImage.resolve(directory.relativize(file));
    Files.copy(file, tornFile, StandardCopyOption.REPLACE_EXISTING);
    FileDamage.flipBit(tornFile, acknowledgedBytes + 100);
    lastIndex--;
    disk.close();

    openDisk(crashImage);

    assertHistoryIsComplete();
  }

  @Test
  void onlyTheGroupThatLostAWriteIsReported() throws IOException {
    GroupDisk other = disk.openGroup(2, _ -> {});
    other.openRows().close();
    other.getLog().raiseTerm(3);
    appendToTableAndMemtable();
    crash();
    FileDamage.deleteFiles(crashImage, WRITE_AHEAD_PATTERN);

    openDisk(crashImage);

    assertHistoryIsTruncated();
    assertThat(disk.openGroup(2, _ -> {}).findUnrepairedDamage()).isEmpty();
  }

  @Test
  void erasuresAndChecksBesideAppendsLoseNothing() throws IOException {
    var appends = CompletableFuture.runAsync(() -> appendEntries(300, LARGE_ENTRY_BYTES / 4));
    while (!appends.isDone()) {
      disk.eraseDeletedEntries();
      disk.failLostFiles();
      assertThat(group.verifyFiles(_ -> {})).isEmpty();
    }
    appends.join();
    disk.eraseDeletedEntries();

    assertThat(failures).isEmpty();
    restartAfterCrash();
    assertHistoryIsComplete();
  }

  private void openDisk(Path path) throws IOException {
    disk = new NodeDisk(path, ConsensusSettings.DEFAULTS);
    group = disk.openGroup(1, failures::add);
  }

  private void crash() throws IOException {
    Optional<SharedLog> log = disk.getLogOpener().findLog();
    if (log.isEmpty()) {
      FileDamage.copyFiles(directory, crashImage);
    } else {
      log.get()
          .call(
              database -> {
                // A compaction would change the files during the copy.
                database.pauseBackgroundWork();
                FileDamage.copyFiles(directory, crashImage);
                database.continueBackgroundWork();
                return database;
              });
    }
    disk.close();
  }

  private void restartAfterCrash() throws IOException {
    crash();
    openDisk(crashImage);
  }

  private void cleanUpWriteAheadFiles(CleanUp cleanUp) throws IOException {
    for (Path file : FileDamage.listFiles(directory, WRITE_AHEAD_PATTERN)) {
      cleanUp.apply(file);
    }
  }

  private void appendToTableAndMemtable() throws IOException {
    appendEntries(ENTRY_COUNT, SMALL_ENTRY_BYTES);
    disk.eraseDeletedEntries();
    appendEntries(ENTRY_COUNT, SMALL_ENTRY_BYTES);
  }

  private void appendEntries(int entryCount, int entryBytes) {
    for (int count = 0; count < entryCount; count++) {
      var entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
      entry.setId(new LogId(++lastIndex, 5));
      entry.setData(ByteBuffer.allocate(entryBytes));
      group.getLog().appendEntries(List.of(entry));
    }
  }

  private void assertHistoryIsComplete() throws IOException {
    group.diagnoseFailure();
    assertThat(group.findUnrepairedDamage()).isEmpty();
    assertThat(group.readSummary().lastId().getIndex()).isEqualTo(lastIndex);
  }

  private void assertHistoryIsTruncated() {
    assertThat(group.findUnrepairedDamage()).get().asString().contains("lost acknowledged writes");
    assertThat(group.isTruncated()).isTrue();
  }
}

package io.homeward.storage.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.storage.AppendRequest;
import io.homeward.protocol.storage.AppendStatus;
import io.homeward.protocol.storage.ListReplicasRequest;
import io.homeward.protocol.storage.ReadRequest;
import io.homeward.protocol.storage.ReadStatus;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageSettings;
import io.homeward.storage.disk.BlockFormat;
import io.homeward.storage.disk.Disk;
import io.homeward.storage.disk.DiskSet;
import io.homeward.storage.testing.InMemoryDisk;
import io.homeward.testkit.SimulatedScheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node with a journal disk and two data disks. */
class MultipleDisksTest {
  private static final int JOURNAL = 0;
  private static final int SMALL_BYTES = 10_000;
  private static final int LARGE_BYTES = 1_200_000;

  private final SimulatedScheduler scheduler = new SimulatedScheduler();
  private final Random random = new Random(1);
  private final byte[] content = new byte[2 * LARGE_BYTES];
  private final List<InMemoryDisk> disks = new ArrayList<>();
  private int journalIndex = JOURNAL;
  private int firstWritableIndex = 1;
  private ReplicaStore store;
  private ReplicaReadService reads;

  @BeforeEach
  void startWithEmptyDisks() {
    random.nextBytes(content);
    for (int i = 0; i < 3; i++) {
      disks.add(createDisk());
    }
    startNode();
  }

  private InMemoryDisk createDisk() {
    return new InMemoryDisk(scheduler, random);
  }

  private void startNode() {
    List<DiskSet.Member> members = new ArrayList<>();
    for (InMemoryDisk disk : disks) {
      int index = members.size();
      disk.setDeviceSize(8L << 30);
      members.add(
          new DiskSet.Member(
              "disk-" + index, disk, index >= firstWritableIndex, index == journalIndex));
    }
    var disk = new DiskSet(members, scheduler);
    var meters = new SimpleMeterRegistry();
    store =
        new ReplicaStore(
            disk,
            scheduler,
            scheduler.await(
                DirectoryLoader.loadReplicas(disk, scheduler, new UnreadableJournalFiles(disk))),
            scheduler.await(disk.getUsableBytes()),
            StorageSettings.DEFAULTS,
            meters);
    reads = new ReplicaReadService(store, disk, scheduler, meters);
    scheduler.runFor(Duration.ofSeconds(1));
  }

  private void losePower() {
    disks.replaceAll(disk -> disk.losePower(scheduler));
  }

  private void restartNode() {
    disks.replaceAll(disk -> disk.takeSnapshot(scheduler));
    startNode();
  }

  private void assertDeletionLeavesNoFile(int replicaId) {
    store.deleteReplica(new ReplicaId(1, replicaId));
    runPeriodicTasks();
    assertThat(disks)
        .flatExtracting(InMemoryDisk::getFileNames)
        .allMatch(name -> name.matches("(format|free)-.*"));
  }

  private void runPeriodicTasks() {
    store.runPeriodicTasks();
    scheduler.runFor(Duration.ofSeconds(1));
  }

  private AppendStatus append(int replicaId, int offset, int length) {
    var request =
        AppendRequest.newBuilder().setExtentId(1).setReplicaId(replicaId).setOffset(offset).build();
    return scheduler
        .await(store.append(request, Unpooled.wrappedBuffer(content, offset, length)))
        .getStatus();
  }

  private void appendSuccessfully(int replicaId, int offset, int length) {
    assertThat(append(replicaId, offset, length)).isEqualTo(AppendStatus.APPEND_STATUS_OK);
  }

  private ReadStatus readPrefix(int replicaId, int length) {
    return readRange(replicaId, 0, length);
  }

  private ReadStatus readRange(int replicaId, int offset, int length) {
    var request =
        ReadRequest.newBuilder()
            .setKey(Placements.createKey(1, replicaId))
            .addRanges(Placements.createRange(offset, length))
            .build();
    var response = scheduler.await(reads.handleRead(request, /* isFromOtherRegion= */ false));
    ByteBuf payload = response.payload();
    if (response.message().getStatus() == ReadStatus.READ_STATUS_OK) {
      assertThat(ByteBufUtil.getBytes(payload))
          .isEqualTo(Arrays.copyOfRange(content, offset, offset + length));
    }
    payload.release();
    return response.message().getStatus();
  }

  private long countFiles(int diskIndex, String pattern) {
    return disks.get(diskIndex).getFileNames().stream()
        .filter(name -> name.matches(pattern))
        .count();
  }

  private int findDiskIndex(int replicaId) {
    return countFiles(1, "(open|replica)-1-" + replicaId + "(-.*)?") > 0 ? 1 : 2;
  }

  @Test
  void spreadsReplicasAndKeepsEveryByteAcrossAPowerLoss() {
    for (int id = 0; id < 8; id++) {
      appendSuccessfully(id, 0, LARGE_BYTES);
      appendSuccessfully(id, LARGE_BYTES, SMALL_BYTES);
    }

    assertThat(disks.get(JOURNAL).getFileNames()).singleElement().asString().startsWith("journal-");
    assertThat(List.of(countFiles(1, "open-.*"), countFiles(2, "open-.*"))).containsExactly(4L, 4L);
    losePower();
    startNode();
    for (int id = 0; id < 8; id++) {
      assertThat(readPrefix(id, LARGE_BYTES + SMALL_BYTES)).isEqualTo(ReadStatus.READ_STATUS_OK);
    }
  }

  @Test
  void reportsBytesOfALostJournalAsMissing() {
    appendSuccessfully(0, 0, LARGE_BYTES);
    appendSuccessfully(0, LARGE_BYTES, SMALL_BYTES);

    losePower();
    disks.set(JOURNAL, createDisk());
    startNode();

    assertThat(readPrefix(0, LARGE_BYTES)).isEqualTo(ReadStatus.READ_STATUS_OK);
    assertThat(readPrefix(0, LARGE_BYTES + 1)).isEqualTo(ReadStatus.READ_STATUS_MISSING);
    assertThat(append(0, LARGE_BYTES, 1)).isEqualTo(AppendStatus.APPEND_STATUS_CLOSED);
  }

  @Test
  void prefersTheLongerFileOfADiskThatReturns() {
    appendSuccessfully(0, 0, SMALL_BYTES);
    appendSuccessfully(0, SMALL_BYTES, LARGE_BYTES);
    int index = findDiskIndex(0);
    losePower();
    InMemoryDisk absentDisk = disks.set(index, createDisk());
    disks.get(index).deleteDirectory();

    startNode();
    assertThat(readPrefix(0, SMALL_BYTES + 1)).isEqualTo(ReadStatus.READ_STATUS_MISSING);
    disks.set(index, absentDisk);

    // The first start finds an open and a sealed file, and the second finds two sealed ones.
    for (int i = 0; i < 2; i++) {
      disks.replaceAll(disk -> disk.takeSnapshot(scheduler));
      startNode();
      assertThat(readPrefix(0, SMALL_BYTES + LARGE_BYTES)).isEqualTo(ReadStatus.READ_STATUS_OK);
    }
  }

  @Test
  void reportsReplicasOfAVanishedDiskAsCorruptAndAvoidsIt() {
    IntStream.range(0, 4).forEach(id -> appendSuccessfully(id, 0, LARGE_BYTES));
    List<Integer> lostIds =
        IntStream.range(0, 4).filter(id -> findDiskIndex(id) == 1).boxed().toList();
    store.sealReplica(new ReplicaId(1, lostIds.getFirst()));
    runPeriodicTasks();

    disks.get(1).deleteDirectory();
    runPeriodicTasks();

    var request = ListReplicasRequest.newBuilder().setOnlyCorrupt(true).build();
    assertThat(store.listReplicas(request).getReplicasList())
        .extracting(replica -> (int) replica.getKey().getReplicaId())
        .isEqualTo(lostIds);
    assertThat(append(lostIds.getLast(), LARGE_BYTES, SMALL_BYTES))
        .isNotEqualTo(AppendStatus.APPEND_STATUS_OK);
    IntStream.range(4, 8).forEach(id -> appendSuccessfully(id, 0, LARGE_BYTES));
    assertThat(countFiles(2, "open-.*")).isEqualTo(6);
  }

  @Test
  void keepsAppendsDurableAfterTheJournalVanishes() {
    appendSuccessfully(0, 0, SMALL_BYTES);
    appendSuccessfully(1, 0, SMALL_BYTES);

    disks.get(JOURNAL).deleteDirectory();
    runPeriodicTasks();
    losePower();
    startNode();
    assertThat(readPrefix(0, SMALL_BYTES)).isEqualTo(ReadStatus.READ_STATUS_OK);

    appendSuccessfully(2, 0, SMALL_BYTES);
    disks.get(JOURNAL).deleteDirectory();
    runPeriodicTasks();
    appendSuccessfully(2, SMALL_BYTES, SMALL_BYTES);
    appendSuccessfully(2, 2 * SMALL_BYTES, SMALL_BYTES);
    losePower();
    disks.set(JOURNAL, createDisk());
    startNode();
    assertThat(readPrefix(2, 3 * SMALL_BYTES)).isEqualTo(ReadStatus.READ_STATUS_OK);
  }

  @Test
  void avoidsADiskAfterAFailedWrite() {
    disks.get(1).setFailingWrites(true);

    List<AppendStatus> statuses =
        IntStream.range(0, 8).mapToObj(id -> append(id, 0, LARGE_BYTES)).toList();

    assertThat(statuses).containsOnlyOnce(AppendStatus.APPEND_STATUS_IO_ERROR);
    assertThat(countFiles(2, "open-.*")).isEqualTo(7);
  }

  @Test
  void aNodeWithWriteErrorsIsFailedOrHasItsSpaceButIsNeverFull() {
    disks.forEach(disk -> disk.setFailingWrites(true));
    runTicks(12);
    assertThat(store.getDiskUsage().isStorageFailed()).isTrue();
    assertThat(store.getDiskUsage().freeBytes()).isZero();
    assertThat(append(0, 0, LARGE_BYTES)).isEqualTo(AppendStatus.APPEND_STATUS_IO_ERROR);

    disks.forEach(disk -> disk.setFailingWrites(false));
    runTicks(1);

    assertThat(store.getDiskUsage().isStorageFailed()).isFalse();
    assertThat(store.getDiskUsage().freeBytes()).isGreaterThan(8L << 30);
  }

  @Test
  void aDiskWhoseWritesKeepFailingIntermittentlyStaysFaulty() {
    for (int second = 0; second < 60; second++) {
      boolean isFailing = second % 2 == 0;
      disks.forEach(disk -> disk.setFailingWrites(isFailing));
      append(second, 0, 200_000);
      runPeriodicTasks();
      if (second >= 30) {
        assertThat(store.getDiskUsage().isStorageFailed()).as("second=%d", second).isTrue();
      }
    }

    runTicks(16);

    appendSuccessfully(60, 0, LARGE_BYTES);
  }

  @Test
  void readsButNeverRefillsARetiredDisk() {
    IntStream.range(0, 2).forEach(id -> appendSuccessfully(id, 0, LARGE_BYTES));
    losePower();
    firstWritableIndex = 2;
    startNode();

    for (int id = 0; id < 2; id++) {
      assertThat(readPrefix(id, LARGE_BYTES)).isEqualTo(ReadStatus.READ_STATUS_OK);
      store.deleteReplica(new ReplicaId(1, id));
    }
    runPeriodicTasks();
    IntStream.range(2, 6).forEach(id -> appendSuccessfully(id, 0, LARGE_BYTES));

    assertThat(countFiles(1, "(open|replica|free)-.*")).isZero();
    assertThat(countFiles(2, "open-.*")).isEqualTo(4);
  }

  @Test
  void keepsTheBlocksAfterADamagedBlockOfAnOpenReplica() {
    appendSuccessfully(0, 0, LARGE_BYTES);
    appendSuccessfully(0, LARGE_BYTES, SMALL_BYTES);
    disks.get(findDiskIndex(0)).flipBit("open-1-0", 10 * BlockFormat.BLOCK_SIZE + 100);
    int nextOffset = 11 * BlockFormat.PAYLOAD_SIZE;

    for (int i = 0; i < 2; i++) {
      restartNode();
      assertThat(store.findReplica(new ReplicaId(1, 0)).getLength())
          .isEqualTo(10L * BlockFormat.PAYLOAD_SIZE);
      assertThat(readPrefix(0, nextOffset)).isEqualTo(ReadStatus.READ_STATUS_MISSING);
      assertThat(readRange(0, nextOffset, LARGE_BYTES + SMALL_BYTES - nextOffset))
          .isEqualTo(ReadStatus.READ_STATUS_OK);
    }
  }

  @Test
  void servesTheJournalEntriesAfterADamagedLastBlock() {
    appendSuccessfully(0, 0, LARGE_BYTES);
    appendSuccessfully(0, LARGE_BYTES, SMALL_BYTES);
    appendSuccessfully(0, LARGE_BYTES + SMALL_BYTES, SMALL_BYTES);
    int lastIndex = LARGE_BYTES / BlockFormat.PAYLOAD_SIZE;
    disks
        .get(findDiskIndex(0))
        .flipBit("open-1-0", (long) lastIndex * BlockFormat.BLOCK_SIZE + 100);
    int nextOffset = (lastIndex + 1) * BlockFormat.PAYLOAD_SIZE;

    for (int i = 0; i < 2; i++) {
      restartNode();
      assertThat(store.findReplica(new ReplicaId(1, 0)).getLength())
          .isEqualTo((long) lastIndex * BlockFormat.PAYLOAD_SIZE);
      assertThat(readPrefix(0, LARGE_BYTES)).isEqualTo(ReadStatus.READ_STATUS_MISSING);
      assertThat(readRange(0, nextOffset, LARGE_BYTES + 2 * SMALL_BYTES - nextOffset))
          .isEqualTo(ReadStatus.READ_STATUS_OK);
    }
    assertDeletionLeavesNoFile(0);
  }

  @Test
  void restoresADamagedBlockFromTheJournal() {
    appendSuccessfully(0, 0, SMALL_BYTES);
    appendSuccessfully(0, SMALL_BYTES, LARGE_BYTES);
    disks.get(findDiskIndex(0)).flipBit("open-1-0", 100);

    restartNode();

    assertThat(readPrefix(0, SMALL_BYTES + LARGE_BYTES)).isEqualTo(ReadStatus.READ_STATUS_OK);
  }

  @Test
  void keepsJournalEntriesWhileTheDataDisksAreUnmounted() {
    appendSuccessfully(0, 0, LARGE_BYTES);
    appendSuccessfully(0, LARGE_BYTES, SMALL_BYTES);
    appendSuccessfully(1, 0, SMALL_BYTES);
    List<InMemoryDisk> unmountedDisks =
        List.of(disks.set(1, createDisk()), disks.set(2, createDisk()));
    restartNode();
    restartNode();

    disks.set(1, unmountedDisks.getFirst());
    disks.set(2, unmountedDisks.getLast());
    restartNode();

    assertThat(readPrefix(0, LARGE_BYTES + SMALL_BYTES)).isEqualTo(ReadStatus.READ_STATUS_OK);
    assertThat(readPrefix(1, SMALL_BYTES)).isEqualTo(ReadStatus.READ_STATUS_OK);
    store.deleteReplica(new ReplicaId(1, 1));
    assertDeletionLeavesNoFile(0);
  }

  @Test
  void deletesUnappliedEntriesWithTheirReplica() {
    appendSuccessfully(0, 0, LARGE_BYTES);
    appendSuccessfully(0, LARGE_BYTES, SMALL_BYTES);
    disks.set(findDiskIndex(0), createDisk());

    restartNode();

    assertThat(countFiles(JOURNAL, "unapplied-.*")).isOne();
    assertThat(store.getReplicaCount()).isOne();
    assertDeletionLeavesNoFile(0);
  }

  @Test
  void deletesBothFilesOfAReplicaWhoseDiskWasAbsent() {
    appendSuccessfully(0, 0, SMALL_BYTES);
    appendSuccessfully(0, SMALL_BYTES, LARGE_BYTES);
    InMemoryDisk absentDisk = disks.remove(findDiskIndex(0));
    restartNode();
    disks.add(absentDisk);
    restartNode();
    restartNode();

    assertDeletionLeavesNoFile(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesTwoFilesWithOneName(boolean isSealed) {
    appendSuccessfully(0, 0, LARGE_BYTES);
    if (isSealed) {
      store.sealReplica(new ReplicaId(1, 0));
      runPeriodicTasks();
    }
    disks.add(disks.get(findDiskIndex(0)).takeSnapshot(scheduler));
    restartNode();
    assertThat(readPrefix(0, LARGE_BYTES)).isEqualTo(ReadStatus.READ_STATUS_OK);

    assertDeletionLeavesNoFile(0);
  }

  @Test
  void deletesThePooledFilesOfEveryDiskAtAStart() {
    InMemoryDisk disk = sealTwoReplicas();
    store.deleteReplica(new ReplicaId(1, 0));
    runPeriodicTasks();
    assertThat(disk.getFileNames()).contains("free-0");
    disks.add(disk.takeSnapshot(scheduler));

    restartNode();

    assertThat(disks).flatExtracting(InMemoryDisk::getFileNames).doesNotContain("free-0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsAFailedDeletionOnADiskWhoseProbesSucceed(boolean isSealed) {
    appendSuccessfully(0, 0, 200_000);
    if (isSealed) {
      store.sealReplica(new ReplicaId(1, 0));
    }
    runPeriodicTasks();
    InMemoryDisk disk = disks.get(findDiskIndex(0));
    disk.setFailingDeletions(true);
    store.deleteReplica(new ReplicaId(1, 0));
    runTicks(5);
    List<String> faults = store.getDiskUsage().faults();

    disk.setFailingDeletions(false);
    runTicks(2);

    assertThat(disk.getUsedBytes()).isZero();
    assertThat(faults).singleElement().asString().contains("Cannot delete file=");
    assertThat(store.getDiskUsage().faults()).isEmpty();
  }

  @Test
  void erasureWaitsForADeletionThatIsRunningOrHasFailed() {
    appendSuccessfully(0, 0, 200_000);
    store.sealReplica(new ReplicaId(1, 0));
    runTicks(10);
    InMemoryDisk disk = disks.get(findDiskIndex(0));
    disk.setFailingDeletions(true);
    store.deleteReplica(new ReplicaId(1, 0));
    long deletedNanos = scheduler.getNanoTime();

    assertThat(store.eraseStaleFiles(deletedNanos).fileCount()).isPositive();
    runTicks(1);
    assertThat(store.eraseStaleFiles(deletedNanos).fileCount()).isPositive();

    disk.setFailingDeletions(false);
    runTicks(2);
    assertThat(store.eraseStaleFiles(deletedNanos).fileCount()).isZero();
    assertThat(disk.getUsedBytes()).isZero();
  }

  @Test
  void aRepeatedDeletionSparesANewFileWithItsName() {
    appendSuccessfully(0, 0, LARGE_BYTES);
    InMemoryDisk disk = disks.get(findDiskIndex(0));
    disk.setFailingDeletions(true);
    store.deleteReplica(new ReplicaId(1, 0));
    runTicks(2);
    appendSuccessfully(0, 0, LARGE_BYTES);

    disk.setFailingDeletions(false);
    runTicks(2);

    assertThat(readPrefix(0, LARGE_BYTES)).isEqualTo(ReadStatus.READ_STATUS_OK);
  }

  @Test
  void replaysAJournalThatReturns() {
    appendSuccessfully(0, 0, LARGE_BYTES);
    appendSuccessfully(0, LARGE_BYTES, SMALL_BYTES);
    InMemoryDisk journalDisk = disks.set(JOURNAL, createDisk());
    restartNode();

    disks.set(JOURNAL, journalDisk);
    restartNode();

    assertThat(readPrefix(0, LARGE_BYTES + SMALL_BYTES)).isEqualTo(ReadStatus.READ_STATUS_OK);
  }

  @Test
  void keepsAJournalWithAnUnreadableBlockForTheNextStart() {
    appendSuccessfully(0, 0, SMALL_BYTES);
    losePower();
    disks.get(JOURNAL).setUnreadablePosition(disks.get(JOURNAL).getFileNames().getFirst(), 0);
    startNode();
    assertThat(readPrefix(0, SMALL_BYTES)).isEqualTo(ReadStatus.READ_STATUS_MISSING);

    restartNode();

    assertThat(readPrefix(0, SMALL_BYTES)).isEqualTo(ReadStatus.READ_STATUS_OK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsAKeptJournalFileAsADiskFault(boolean canOpenFile) {
    appendSuccessfully(0, 0, SMALL_BYTES);
    losePower();
    String name = disks.get(JOURNAL).getFileNames().getFirst();
    disks.get(JOURNAL).setUnreadablePosition(name, 0);
    disks.get(JOURNAL).setFailingOpens(!canOpenFile);
    startNode();
    disks.get(JOURNAL).setFailingOpens(false);
    runTicks(15);

    assertThat(store.getDiskUsage().faults()).singleElement().asString().contains("disk-0", name);
    appendSuccessfully(1, 0, SMALL_BYTES);
    restartNode();
    assertThat(store.getDiskUsage().faults()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAnUnreadableLastBlockForTheNextStart(boolean hasJournalEntry) {
    appendSuccessfully(0, 0, LARGE_BYTES);
    int length = LARGE_BYTES + (hasJournalEntry ? SMALL_BYTES : 0);
    if (hasJournalEntry) {
      appendSuccessfully(0, LARGE_BYTES, SMALL_BYTES);
    }
    losePower();
    long lastIndex = LARGE_BYTES / BlockFormat.PAYLOAD_SIZE;
    disks
        .get(findDiskIndex(0))
        .setUnreadablePosition("open-1-0", lastIndex * BlockFormat.BLOCK_SIZE);
    startNode();
    assertThat(store.findReplica(new ReplicaId(1, 0)).getLength())
        .isEqualTo(lastIndex * BlockFormat.PAYLOAD_SIZE);

    restartNode();

    assertThat(readPrefix(0, length)).isEqualTo(ReadStatus.READ_STATUS_OK);
    assertDeletionLeavesNoFile(0);
  }

  @Test
  void startsWithUnreadableBlocksAndKeepsTheOthers() {
    appendSuccessfully(0, 0, SMALL_BYTES);
    appendSuccessfully(1, 0, SMALL_BYTES);
    appendSuccessfully(2, 0, LARGE_BYTES);
    losePower();
    disks.get(JOURNAL).setUnreadablePosition(disks.get(JOURNAL).getFileNames().getFirst(), 0);
    disks.get(findDiskIndex(2)).setUnreadablePosition("open-1-2", 0);

    startNode();

    assertThat(readPrefix(0, SMALL_BYTES)).isEqualTo(ReadStatus.READ_STATUS_MISSING);
    assertThat(readPrefix(1, SMALL_BYTES)).isEqualTo(ReadStatus.READ_STATUS_OK);
    assertThat(readRange(2, SMALL_BYTES, LARGE_BYTES - SMALL_BYTES))
        .isEqualTo(ReadStatus.READ_STATUS_OK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesAFileThatCannotBeOpenedForTheNextStart(boolean isJournal) {
    appendSuccessfully(0, 0, LARGE_BYTES);
    appendSuccessfully(0, LARGE_BYTES, SMALL_BYTES);
    losePower();
    disks.get(isJournal ? JOURNAL : findDiskIndex(0)).setFailingOpens(true);
    startNode();
    assertThat(readPrefix(0, LARGE_BYTES + SMALL_BYTES)).isEqualTo(ReadStatus.READ_STATUS_MISSING);

    restartNode();

    assertThat(readPrefix(0, LARGE_BYTES + SMALL_BYTES)).isEqualTo(ReadStatus.READ_STATUS_OK);
  }

  private void runTicks(int secondCount) {
    IntStream.range(0, secondCount).forEach(_ -> runPeriodicTasks());
  }

  private List<Long> listCorruptIds() {
    var request = ListReplicasRequest.newBuilder().setOnlyCorrupt(true).build();
    return store.listReplicas(request).getReplicasList().stream()
        .map(replica -> replica.getKey().getReplicaId())
        .toList();
  }

  /** Seals replicas 0 and 1 on different disks, and returns the disk of the first. */
  private InMemoryDisk sealTwoReplicas() {
    for (int id = 0; id < 2; id++) {
      appendSuccessfully(id, 0, LARGE_BYTES);
      store.sealReplica(new ReplicaId(1, id));
    }
    runPeriodicTasks();
    return disks.get(findDiskIndex(0));
  }

  @Test
  void reportsAReplicaThatCannotBeOpenedAsCorrupt() {
    sealTwoReplicas().setFailingOpens(true);

    assertThat(readPrefix(0, LARGE_BYTES)).isEqualTo(ReadStatus.READ_STATUS_CORRUPT);
    assertThat(listCorruptIds()).containsExactly(0L);
  }

  @Test
  void findsAFailedDiskThatNothingReads() {
    sealTwoReplicas().setFailingOpens(true);

    runTicks(35);

    assertThat(listCorruptIds()).containsExactly(0L);
  }

  @Test
  void reportsTheReplicasOfAHungDiskUntilItRecovers() {
    Runnable resume = sealTwoReplicas().suspendOperations();

    assertThat(readPrefix(0, LARGE_BYTES)).isEqualTo(ReadStatus.READ_STATUS_UNAVAILABLE);
    assertThat(listCorruptIds()).isEmpty();
    assertThat(readPrefix(1, LARGE_BYTES)).isEqualTo(ReadStatus.READ_STATUS_OK);
    IntStream.range(2, 6).forEach(id -> appendSuccessfully(id, 0, LARGE_BYTES));
    runTicks(21);
    assertThat(listCorruptIds()).containsExactly(0L);

    resume.run();
    runTicks(2);
    assertThat(listCorruptIds()).isEmpty();
    assertThat(readPrefix(0, LARGE_BYTES)).isEqualTo(ReadStatus.READ_STATUS_OK);
  }

  @Test
  void repeatsADeletionOnceItsDiskRecovers() {
    InMemoryDisk disk = sealTwoReplicas();
    Runnable resume = disk.suspendOperations();
    store.deleteReplica(new ReplicaId(1, 0));
    runTicks(15);

    resume.run();
    runTicks(3);

    assertThat(disk.getUsedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void boundsAndReleasesTheBuffersOfAHungDisk(boolean deletesReplicas) {
    disks.forEach(InMemoryDisk::suspendOperations);
    List<ByteBuf> buffers = new ArrayList<>();
    for (int id = 0; id < 20; id++) {
      for (long offset = 0; offset < 30 << 20; offset += 1 << 20) {
        buffers.add(Unpooled.wrappedBuffer(content, 0, 1 << 20));
        store.append(
            AppendRequest.newBuilder().setExtentId(1).setReplicaId(id).setOffset(offset).build(),
            buffers.getLast());
      }
      if (deletesReplicas) {
        store.deleteReplica(new ReplicaId(1, id));
      }
    }
    assertThat(buffers.stream().filter(buffer -> buffer.refCnt() > 0).count()).isBetween(1L, 512L);

    runTicks(15);

    assertThat(buffers.stream().filter(buffer -> buffer.refCnt() > 0).count()).isZero();
  }

  /** Copies the disk of replica 0 to a new one, and retires all other data disks. */
  private InMemoryDisk copyToANewDisk() {
    losePower();
    InMemoryDisk copy = disks.get(findDiskIndex(0)).takeSnapshot(scheduler);
    // The retired disk's listing completes first.
    copy.setLatency(InMemoryDisk.DEFAULT_LATENCY.multipliedBy(2));
    firstWritableIndex = disks.size();
    disks.add(copy);
    return copy;
  }

  @Test
  void keepsAnOpenReplicaOnTheCopyOfARetiredDisk() {
    appendSuccessfully(0, 0, LARGE_BYTES);
    appendSuccessfully(0, LARGE_BYTES, SMALL_BYTES);
    copyToANewDisk();
    startNode();
    restartNode();

    disks.set(1, createDisk());
    disks.set(2, createDisk());
    restartNode();

    assertThat(readPrefix(0, LARGE_BYTES + SMALL_BYTES)).isEqualTo(ReadStatus.READ_STATUS_OK);
  }

  @Test
  void readsTheRetiredDiskIfItsCopyIsIncomplete() {
    sealTwoReplicas();
    String name = new FileName.SealedReplica(new ReplicaId(1, 0), LARGE_BYTES).toString();
    disks.replaceAll(disk -> disk.takeSnapshot(scheduler));
    InMemoryDisk copy = copyToANewDisk();
    scheduler.await(copy.openWriter(name, Disk.WriteMode.UNSYNCED).truncate(4096));
    copy.setLatency(InMemoryDisk.FAST_LATENCY);

    startNode();

    assertThat(readPrefix(0, LARGE_BYTES)).isEqualTo(ReadStatus.READ_STATUS_OK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void prefersTheRetiredDisksLaterBytesToAStaleCopyOfEqualSize(boolean isJournaled) {
    int length = isJournaled ? SMALL_BYTES : LARGE_BYTES;
    appendSuccessfully(0, 0, length);
    int diskIndex = isJournaled ? JOURNAL : findDiskIndex(0);
    InMemoryDisk copy = disks.get(diskIndex).takeSnapshot(scheduler);
    appendSuccessfully(0, length, length);
    losePower();
    // A reused file has its final size from the start.
    for (String name : copy.getFileNames()) {
      long size = scheduler.await(copy.getFileSize(name));
      int paddingBytes = (int) (scheduler.await(disks.get(diskIndex).getFileSize(name)) - size);
      if (paddingBytes > 0) {
        scheduler.await(
            copy.openWriter(name, Disk.WriteMode.SYNCED)
                .write(size, paddingBytes, buffer -> buffer.put(new byte[paddingBytes])));
      }
    }
    firstWritableIndex = disks.size();
    disks.add(copy);
    journalIndex = firstWritableIndex;

    startNode();

    assertThat(readPrefix(0, 2 * length)).isEqualTo(ReadStatus.READ_STATUS_OK);
  }
}

package io.homeward.storage.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.storage.AppendStatus;
import io.homeward.storage.StorageSettings;
import io.homeward.storage.disk.Disk.WriteMode;
import io.homeward.storage.testing.InMemoryDisk;
import io.homeward.testkit.SimulatedScheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class JournalTest {
  private static final int APPEND_BYTES = 256 << 10;

  private final SimulatedScheduler scheduler = new SimulatedScheduler();
  private final InMemoryDisk journalDisk = new InMemoryDisk(scheduler, new Random(1));
  private final InMemoryDisk dataDisk = new InMemoryDisk(scheduler, new Random(2));
  private final Journal journal =
      new Journal(
          journalDisk,
          scheduler,
          new JournalPolicy(StorageSettings.DEFAULTS),
          /* segmentBytes= */ 8 << 20,
          Duration.ZERO,
          new SimpleMeterRegistry());

  @Test
  void releasesQueuedEntriesThatTheReplicasFileHasOvertaken() {
    Runnable resumeJournal = journalDisk.suspendOperations();
    ReplicaWriter busyWriter = createWriter(1);
    busyWriter.appendToJournal(Unpooled.wrappedBuffer(new byte[100]), journal);
    scheduler.runFor(Duration.ofMillis(10));
    var quietAppend =
        createWriter(2).appendToJournal(Unpooled.wrappedBuffer(new byte[100]), journal);
    List<ByteBuf> entries = new ArrayList<>();

    for (int count = 0; count < 200; count++) {
      ByteBuf data = Unpooled.directBuffer(APPEND_BYTES).writeZero(APPEND_BYTES);
      entries.add(data);
      busyWriter.appendToJournal(data, journal);
      scheduler.runFor(Duration.ofMillis(10));
    }

    assertThat(entries).filteredOn(data -> data.refCnt() > 0).hasSizeBetween(1, 24);
    assertThat(quietAppend).isNotDone();
    resumeJournal.run();
    assertThat(scheduler.await(quietAppend)).isEqualTo(AppendStatus.APPEND_STATUS_OK);
  }

  private ReplicaWriter createWriter(long replicaId) {
    return new ReplicaWriter(
        new ReplicaId(1, replicaId),
        dataDisk.openWriter("replica-" + replicaId, WriteMode.SYNCED),
        scheduler,
        /* flushedLength= */ 0,
        Unpooled.EMPTY_BUFFER);
  }
}

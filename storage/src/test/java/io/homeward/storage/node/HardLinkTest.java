package io.homeward.storage.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.common.EventLoops;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.storage.StorageSettings;
import io.homeward.storage.disk.DiskSet;
import io.homeward.storage.disk.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup shares a replica's file through a hard link. */
class HardLinkTest {
  private static final int FILE_BYTES = 2 << 20;

  @AutoClose private final EventLoops loops = new EventLoops("test", 1);
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reusesADeletedReplicasFileOnlyIfItHasNoOtherLink(boolean isLinked) throws IOException {
    byte[] content = new byte[FILE_BYTES];
    new Random(1).nextBytes(content);
    Path extents = Files.createDirectory(directory.resolve("extents"));
    Path replica = Files.write(extents.resolve("replica-1-1-1"), content);
    Path backup = directory.resolve("backup");
    if (isLinked) {
      Files.createLink(backup, replica);
    } else {
      Files.copy(replica, backup);
    }
    Scheduler scheduler = loops.getScheduler(0);
    var member = new DiskSet.Member("disk", new FileSystemDisk(extents, scheduler), true, true);
    var disk = new DiskSet(List.of(member), scheduler);
    var pool =
        new FilePool(
            disk,
            scheduler,
            new SpaceReservations(1L << 30, 0, 1L << 30),
            new JournalPolicy(StorageSettings.DEFAULTS));
    Futures.startOn(scheduler, disk::listFiles).join();

    Futures.startOn(scheduler, () -> pool.releaseFile("replica-1-1-1", FILE_BYTES)).join();
    Futures.startOn(
            scheduler,
            () ->
                pool.createFile(new ReplicaId(2, 2))
                    .write(0, 1 << 20, buffer -> buffer.put(new byte[1 << 20])))
        .join();

    assertThat(Files.mismatch(backup, Files.write(directory.resolve("expected"), content)))
        .as("offset of the backup's first changed byte")
        .isEqualTo(-1);
    assertThat(replica).doesNotExist();
    assertThat(extents.resolve("open-2-2")).hasSize(isLinked ? 1 << 20 : FILE_BYTES);
  }
}

package io.homeward.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.common.EventLoops;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.storage.Placements;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FileSystemDiskTest {
  @AutoClose private final EventLoops loops = new EventLoops("test", 1);
  @TempDir private Path directory;

  @Test
  void neverWritesOnTheSchedulersThread() {
    Scheduler scheduler = loops.getScheduler(0);
    Disk.FileWriter writer =
        new FileSystemDisk(directory, scheduler)
            .openWriter("journal", Disk.WriteMode.SYNCED_URGENT);
    var isInline = new AtomicBoolean(true);

    Futures.startOn(
            scheduler, () -> writer.write(0, 4096, _ -> isInline.set(scheduler.isCurrentThread())))
        .join();

    assertThat(isInline).isFalse();
  }

  @Test
  void keepsAFileWhoseFinishIsRepeated() {
    var disk = new FileSystemDisk(directory, loops.getScheduler(0));
    Disk.FileWriter writer = disk.openWriter("open", Disk.WriteMode.SYNCED);
    writer.write(0, 4096, _ -> {}).join();

    writer.finish(4096, "sealed").join();
    writer.finish(4096, "sealed").join();
    disk.probeDevice().join();

    assertThat(disk.listFiles().join()).containsExactly("sealed");
    assertThat(directory.resolve("sealed")).hasSize(4096);
  }

  @ParameterizedTest
  @ValueSource(strings = {"write", "finish", "idle"})
  void restoresAnOpenFileThatAnotherProgramDeleted(String nextStep) throws IOException {
    var disk = new FileSystemDisk(directory, loops.getScheduler(0));
    Disk.FileWriter writer = disk.openWriter("open", Disk.WriteMode.SYNCED);
    byte[] content = new byte[(1 << 20) + 8192];
    new Random(1).nextBytes(content);
    writer.write(0, content.length, buffer -> buffer.put(content)).join();
    Files.delete(directory.resolve("open"));

    switch (nextStep) {
      case "write" -> writer.write(0, 4096, buffer -> buffer.put(content, 0, 4096)).join();
      case "finish" -> writer.finish(content.length, "open").join();
      default -> disk.getUsableBytes().join();
    }

    assertThat(directory.resolve("open")).hasBinaryContent(content);
  }

  @Test
  void refusesTheFirstWriteAfterTheDirectoryIsReplaced() throws IOException {
    Path extents = directory.resolve("extents");
    var disk = new FileSystemDisk(extents, loops.getScheduler(0));
    Disk.FileWriter writer = disk.openWriter("journal", Disk.WriteMode.SYNCED_URGENT);
    writer.write(0, 4096, _ -> {}).join();
    Files.move(extents, directory.resolve("hidden"));
    Files.createDirectory(extents);

    assertThatThrownBy(() -> writer.write(4096, 4096, _ -> {}).join())
        .hasCauseInstanceOf(IOException.class);
    assertThatThrownBy(() -> disk.openWriter("new", Disk.WriteMode.SYNCED).sync().join())
        .hasCauseInstanceOf(IOException.class);
    assertThat(extents).isEmptyDirectory();
  }

  @Test
  void doesNotRestoreAFileThatItDeletedItself() {
    var disk = new FileSystemDisk(directory, loops.getScheduler(0));
    disk.openWriter("abandoned", Disk.WriteMode.SYNCED).write(0, 4096, _ -> {}).join();

    disk.delete("abandoned").join();
    disk.getUsableBytes().join();

    assertThat(directory).isEmptyDirectory();
  }

  @ParameterizedTest
  @CsvSource({"true,SYNCED", "true,SYNCED_URGENT", "true,UNSYNCED", "false,SYNCED"})
  void writesRenamesReadsAndDeletes(boolean prefersDirectIo, Disk.WriteMode mode) {
    var disk = new FileSystemDisk(directory.resolve("a/b"), loops.getScheduler(0), prefersDirectIo);
    var format = new BlockFormat(1, 2);
    byte[] data = new byte[100_000];
    new Random(1).nextBytes(data);
    Disk.FileWriter writer = disk.openWriter("open", mode);

    ByteBuffer[] sources = {ByteBuffer.wrap(data)};
    int fileSize = (int) BlockFormat.getFileSize(data.length);
    writer.write(0, fileSize, blocks -> format.encodeBlocks(0, sources, 0, blocks)).join();
    writer.finish(BlockFormat.getFileSize(50_000), "sealed").join();

    assertThat(disk.listFiles().join()).containsExactly("sealed");
    assertThat(disk.getUsableBytes().join()).isPositive();
    var file = new BlockFile(disk, "sealed", format);
    for (boolean usesPageCache : List.of(false, true)) {
      ByteBuf bytes =
          file.readRanges(List.of(Placements.createRange(4079, 40_000)), usesPageCache).join();
      assertThat(ByteBufUtil.getBytes(bytes)).isEqualTo(Arrays.copyOfRange(data, 4079, 44_079));
      bytes.release();
      assertThatThrownBy(
              file.readRanges(List.of(Placements.createRange(0, 60_000)), usesPageCache)::join)
          .hasMessageContaining("Bad checksum");
    }
    disk.delete("sealed").join();
    assertThatThrownBy(disk.read("sealed", 0, 4096, true, ByteBuffer::remaining)::join)
        .hasCauseInstanceOf(NoSuchFileException.class);
  }
}

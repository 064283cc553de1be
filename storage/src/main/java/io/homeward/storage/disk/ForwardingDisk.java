package io.homeward.storage.disk;

import com.google.common.base.Suppliers;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Lets the scheduler {@code caller} use a disk that belongs to the scheduler {@code owner}. */
public record ForwardingDisk(Disk target, Scheduler owner, Scheduler caller) implements Disk {
  private <T> CompletableFuture<T> forward(Supplier<CompletableFuture<T>> operation) {
    return Futures.startOn(owner, operation).whenCompleteAsync((_, _) -> {}, caller);
  }

  @Override
  public CompletableFuture<List<String>> listFiles() {
    return forward(target::listFiles);
  }

  @Override
  public CompletableFuture<Long> getFileSize(String name) {
    return forward(() -> target.getFileSize(name));
  }

  @Override
  public CompletableFuture<Long> getUsableBytes() {
    return forward(target::getUsableBytes);
  }

  @Override
  public CompletableFuture<Void> probeDevice() {
    return forward(target::probeDevice);
  }

  @Override
  public <T> CompletableFuture<T> read(
      String name,
      long position,
      int length,
      boolean usesPageCache,
      Function<ByteBuffer, T> decoder) {
    return forward(() -> target.read(name, position, length, usesPageCache, decoder));
  }

  @Override
  public CompletableFuture<Void> rename(String name, String newName) {
    return forward(() -> target.rename(name, newName));
  }

  @Override
  public CompletableFuture<Void> renameForReuse(String name, String newName) {
    return forward(() -> target.renameForReuse(name, newName));
  }

  @Override
  public CompletableFuture<Void> delete(String name) {
    return forward(() -> target.delete(name));
  }

  @Override
  public FileWriter openWriter(String name, WriteMode mode) {
    Supplier<FileWriter> writer = Suppliers.memoize(() -> target.openWriter(name, mode));
    return new FileWriter() {
      @Override
      public CompletableFuture<Void> write(
          long position, int length, Consumer<ByteBuffer> encoder) {
        return forward(() -> writer.get().write(position, length, encoder));
      }

      @Override
      public CompletableFuture<Void> finish(long size, String finalName) {
        return forward(() -> writer.get().finish(size, finalName));
      }

      @Override
      public CompletableFuture<Void> truncate(long size) {
        return forward(() -> writer.get().truncate(size));
      }

      @Override
      public CompletableFuture<Void> sync() {
        return forward(() -> writer.get().sync());
      }

      @Override
      public CompletableFuture<Void> delete() {
        return forward(() -> writer.get().delete());
      }
    };
  }
}

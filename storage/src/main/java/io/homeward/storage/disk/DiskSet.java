package io.homeward.storage.disk;

import static com.google.common.base.Preconditions.checkArgument;

import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Presents several disks as one directory. A file stays on the disk where it was created. New files
 * go to the disks in proportion to their free space, and urgent ones to the journal's disk. Call
 * {@link #listFiles} first.
 */
public final class DiskSet implements Disk {
  /** One disk. If it takes neither kind of new file, its files are only read and deleted. */
  public record Member(String name, Disk disk, boolean takesReplicas, boolean takesJournal) {}

  private static final Logger LOG = LoggerFactory.getLogger(DiskSet.class);

  /** How long a disk gets no new file after a failed write, if another disk can take it. */
  private static final Duration FAILURE_PENALTY = Duration.ofSeconds(30);

  /** Room for a disk's open files to grow. It gets new files only when no disk has more. */
  private static final long GROWTH_MARGIN_BYTES = 1L << 30;

  private static final class Device {
    final Member member;
    final Disk disk;
    long usableBytes;
    long penaltyEndNanos;
    boolean isLost;

    /** The share of new files that this disk is owed, as in smooth weighted round robin. */
    double credit;

    Device(Member member, long nowNanos) {
      this.member = member;
      disk = member.disk();
      penaltyEndNanos = nowNanos;
    }
  }

  private final Scheduler scheduler;
  private final List<Device> devices = new ArrayList<>();
  private final Map<String, Device> devicesByFile = new LinkedHashMap<>();
  private Consumer<String> onFileLost = _ -> {};

  public DiskSet(List<Member> members, Scheduler scheduler) {
    checkArgument(members.stream().anyMatch(Member::takesReplicas), "No member takes replicas");
    this.scheduler = scheduler;
    members.forEach(member -> devices.add(new Device(member, scheduler.getNanoTime())));
  }

  @Override
  public void setLossListener(Consumer<String> listener) {
    onFileLost = listener;
  }

  /** A disk that cannot be listed is left out for good, unless no other one takes replicas. */
  @Override
  public CompletableFuture<List<String>> listFiles() {
    return Futures.collectAll(devices.stream().map(this::registerFiles).toList())
        .thenCompose(_ -> getUsableBytes())
        .thenApply(_ -> List.copyOf(devicesByFile.keySet()));
  }

  private CompletableFuture<Void> registerFiles(Device device) {
    return device
        .disk
        .listFiles()
        .thenAccept(names -> names.forEach(name -> devicesByFile.putIfAbsent(name, device)))
        .exceptionallyCompose(
            failure -> {
              LOG.error(
                  "Cannot list disk={}: {}",
                  device.member.name(),
                  Futures.unwrap(failure).toString());
              devices.remove(device);
              return devices.stream().anyMatch(other -> other.member.takesReplicas())
                  ? CompletableFuture.completedFuture(null)
                  : CompletableFuture.failedFuture(failure);
            });
  }

  /** Also finds the disks that have disappeared. */
  @Override
  public CompletableFuture<Long> getUsableBytes() {
    return Futures.collectAll(devices.stream().map(this::measureDevice).toList())
        .thenApply(
            _ -> listReplicaDevices().stream().mapToLong(device -> device.usableBytes).sum());
  }

  private CompletableFuture<Void> measureDevice(Device device) {
    return device
        .disk
        .getUsableBytes()
        .handle(
            (bytes, failure) -> {
              device.usableBytes = failure == null ? bytes : 0;
              if (failure != null && !device.isLost) {
                LOG.error(
                    "Lost disk={}: {}", device.member.name(), Futures.unwrap(failure).toString());
                device.isLost = true;
                devicesByFile.keySet().stream()
                    .filter(name -> device.equals(devicesByFile.get(name)))
                    .toList()
                    .forEach(onFileLost);
              }
              device.isLost = failure != null;
              return null;
            });
  }

  private boolean isHealthy(Device device) {
    return !device.isLost && scheduler.getNanoTime() - device.penaltyEndNanos >= 0;
  }

  private List<Device> listReplicaDevices() {
    List<Device> all = devices.stream().filter(device -> device.member.takesReplicas()).toList();
    List<Device> healthy = all.stream().filter(this::isHealthy).toList();
    return healthy.isEmpty() ? all : healthy;
  }

  private Device selectDevice(WriteMode mode) {
    for (Device device : devices) {
      if (mode == WriteMode.SYNCED_URGENT && device.member.takesJournal() && isHealthy(device)) {
        return device;
      }
    }
    List<Device> candidates = listReplicaDevices();
    List<Device> roomy =
        candidates.stream().filter(device -> device.usableBytes > GROWTH_MARGIN_BYTES).toList();
    if (!roomy.isEmpty()) {
      candidates = roomy;
    }
    double totalBytes = candidates.stream().mapToDouble(device -> device.usableBytes + 1.0).sum();
    candidates.forEach(device -> device.credit += (device.usableBytes + 1.0) / totalBytes);
    Device selected =
        candidates.stream().max(Comparator.comparingDouble(device -> device.credit)).orElseThrow();
    selected.credit--;
    return selected;
  }

  /** Any disk reports an unknown file as missing. */
  private Device findDevice(String name) {
    return devicesByFile.getOrDefault(name, devices.getFirst());
  }

  @Override
  public CompletableFuture<Long> getFileSize(String name) {
    return findDevice(name).disk.getFileSize(name);
  }

  @Override
  public <T> CompletableFuture<T> read(
      String name,
      long position,
      int length,
      boolean usesPageCache,
      Function<ByteBuffer, T> decoder) {
    return findDevice(name).disk.read(name, position, length, usesPageCache, decoder);
  }

  /** Fails on a disk that takes no new replica, since a rename prepares a file for reuse. */
  @Override
  public CompletableFuture<Void> rename(String name, String newName) {
    Device device = findDevice(name);
    return listReplicaDevices().contains(device)
        ? device.disk.rename(name, newName).thenRun(() -> recordRename(device, name, newName))
        : failLater("disk=%s takes no new file".formatted(device.member.name()));
  }

  private void recordRename(Device device, String name, String newName) {
    devicesByFile.remove(name);
    devicesByFile.put(newName, device);
  }

  @Override
  public CompletableFuture<Void> delete(String name) {
    return findDevice(name).disk.delete(name).thenRun(() -> devicesByFile.remove(name));
  }

  private CompletableFuture<Void> failLater(String message) {
    var result = new CompletableFuture<Void>();
    scheduler.execute(() -> result.completeExceptionally(new IOException(message)));
    return result;
  }

  @Override
  public FileWriter openWriter(String name, WriteMode mode) {
    return new RoutedWriter(name, mode);
  }

  /** Selects its disk at the first operation, since a rename may create the file before that. */
  private final class RoutedWriter implements FileWriter {
    private record Target(Device device, FileWriter writer) {}

    private final String name;
    private final WriteMode mode;
    private @Nullable Target target;

    RoutedWriter(String name, WriteMode mode) {
      this.name = name;
      this.mode = mode;
    }

    private Target getTarget() {
      if (target == null) {
        Device device = devicesByFile.computeIfAbsent(name, _ -> selectDevice(mode));
        target = new Target(device, device.disk.openWriter(name, mode));
      }
      return target;
    }

    @Override
    public CompletableFuture<Void> write(long position, int length, Consumer<ByteBuffer> encoder) {
      Device device = getTarget().device();
      if (device.isLost) {
        // An open file accepts writes even after its directory is gone.
        return failLater("disk=%s is lost".formatted(device.member.name()));
      }
      return getTarget()
          .writer()
          .write(position, length, encoder)
          .whenComplete(
              (_, failure) -> {
                if (failure != null) {
                  device.penaltyEndNanos = scheduler.getNanoTime() + FAILURE_PENALTY.toNanos();
                }
              });
    }

    @Override
    public CompletableFuture<Void> finish(long size, String finalName) {
      Device device = getTarget().device();
      return getTarget()
          .writer()
          .finish(size, finalName)
          .thenRun(() -> recordRename(device, name, finalName));
    }

    @Override
    public CompletableFuture<Void> sync() {
      return getTarget().writer().sync();
    }

    @Override
    public CompletableFuture<Void> delete() {
      return getTarget().writer().delete().thenRun(() -> devicesByFile.remove(name));
    }
  }
}

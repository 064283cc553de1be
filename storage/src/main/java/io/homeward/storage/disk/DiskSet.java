package io.homeward.storage.disk;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Presents several disks as one directory. A file stays on the disk where it was created. New files
 * go to the disks in proportion to their free space, and urgent ones to the journal's disk. Call
 * {@link #listFiles} first.
 *
 * <p>Several disks have a file of one name if it was created again while its disk was absent, or if
 * an operator has copied a disk. The largest counts, and of equal ones that on a disk which takes
 * new files. The others are listed under an alias, by which they can be read, deleted or swapped
 * in.
 */
public final class DiskSet implements Disk {
  /**
   * One disk. If it takes neither kind of new file, its files are only read and deleted.
   *
   * @param disk null if it could not be opened, for the reason {@code absenceCause}
   */
  public record Member(
      String name,
      @Nullable Disk disk,
      boolean takesReplicas,
      boolean takesJournal,
      String absenceCause) {
    public Member(String name, Disk disk, boolean takesReplicas, boolean takesJournal) {
      this(name, disk, takesReplicas, takesJournal, "");
    }
  }

  /** The alias of a duplicate is its name, this separator and the index of its disk. */
  public static final char ALIAS_SEPARATOR = '/';

  /** How long a disk gets no new file after a failed write, if another disk can take it. */
  private static final Duration FAILURE_PENALTY = Duration.ofSeconds(30);

  /** Room for a disk's open files to grow. It gets new files only when no disk has more. */
  private static final long GROWTH_MARGIN_BYTES = 1L << 30;

  private final class Device {
    final Member member;
    final DiskHealth health;
    final Disk disk;
    final PendingDeletions deletions = new PendingDeletions();
    final Map<String, String> fileFaults = new LinkedHashMap<>();
    long usableBytes;
    long penaltyEndNanos = scheduler.getNanoTime();

    /** The share of new files that this disk is owed, as in smooth weighted round robin. */
    double credit;

    Device(Member member) {
      this.member = member;
      health = new DiskHealth(member.name(), scheduler, this::reportFiles);
      disk = new MonitoredDisk(member.disk(), scheduler, health);
    }

    private void reportFiles() {
      devicesByFile.keySet().stream()
          .filter(name -> equals(devicesByFile.get(name)))
          .toList()
          .forEach(name -> lossListener.accept(name, health.isLost()));
    }

    Optional<String> findFault() {
      return health
          .findFault()
          .or(deletions::findFault)
          .or(() -> fileFaults.values().stream().reduce((first, second) -> first + " " + second));
    }
  }

  /** A file whose name another disk has too. */
  private record Duplicate(Device device, String name) {}

  private final Scheduler scheduler;
  private final List<Device> devices = new ArrayList<>();
  private final Map<String, Device> devicesByFile = new LinkedHashMap<>();
  private final Map<String, Duplicate> duplicatesByAlias = new LinkedHashMap<>();
  private BiConsumer<String, Boolean> lossListener = (_, _) -> {};

  public DiskSet(List<Member> members, Scheduler scheduler) {
    checkArgument(members.stream().anyMatch(Member::takesReplicas), "No member takes replicas");
    this.scheduler = scheduler;
    members.forEach(member -> devices.add(new Device(member)));
  }

  @Override
  public void setLossListener(BiConsumer<String, Boolean> listener) {
    lossListener = listener;
  }

  /** A disk that cannot be listed is left out for good. */
  @Override
  public CompletableFuture<List<String>> listFiles() {
    ListMultimap<String, Device> otherDevicesByFile = LinkedListMultimap.create();
    return Futures.collectAll(
            devices.stream().map(device -> registerFiles(device, otherDevicesByFile)).toList())
        .thenCompose(
            _ ->
                Futures.collectAll(
                    otherDevicesByFile.keySet().stream()
                        .map(name -> resolveDuplicates(name, otherDevicesByFile.get(name)))
                        .toList()))
        .thenCompose(_ -> getUsableBytes())
        .thenApply(
            _ ->
                Stream.concat(devicesByFile.keySet().stream(), duplicatesByAlias.keySet().stream())
                    .toList());
  }

  private CompletableFuture<Void> registerFiles(
      Device device, ListMultimap<String, Device> otherDevicesByFile) {
    if (device.member.disk() == null) {
      device.health.recordAbsence(device.member.absenceCause());
      return CompletableFuture.completedFuture(null);
    }
    return device
        .disk
        .listFiles()
        .thenAccept(
            names -> {
              for (String name : names) {
                if (!device.equals(devicesByFile.computeIfAbsent(name, _ -> device))) {
                  otherDevicesByFile.put(name, device);
                }
              }
            })
        .exceptionally(
            failure -> {
              device.health.recordAbsence(Futures.unwrap(failure).toString());
              return null;
            });
  }

  private CompletableFuture<Void> resolveDuplicates(String name, List<Device> otherDevices) {
    List<Device> holders =
        Stream.concat(Stream.of(findDevice(name)), otherDevices.stream()).toList();
    return Futures.collectAll(
            holders.stream()
                .map(device -> device.disk.getFileSize(name).exceptionally(_ -> -1L))
                .toList())
        .thenAccept(
            sizes -> {
              Device selected =
                  Collections.max(
                      holders,
                      Comparator.comparing((Device device) -> sizes.get(holders.indexOf(device)))
                          .thenComparing(
                              device ->
                                  device.member.takesReplicas() || device.member.takesJournal()));
              devicesByFile.put(name, selected);
              for (Device device : holders) {
                if (!device.equals(selected)) {
                  duplicatesByAlias.put(
                      name + ALIAS_SEPARATOR + devices.indexOf(device),
                      new Duplicate(device, name));
                }
              }
            });
  }

  @Override
  public long countOverdueDeletions(long nanos) {
    return devices.stream()
        .mapToLong(device -> device.deletions.countOverdueDeletions(nanos))
        .sum();
  }

  @Override
  public List<String> listFaults() {
    return devices.stream()
        .flatMap(
            device -> device.findFault().map(fault -> device.member.name() + ": " + fault).stream())
        .toList();
  }

  @Override
  public void recordFileFault(String name, String fault) {
    Duplicate file = duplicatesByAlias.getOrDefault(name, new Duplicate(findDevice(name), name));
    file.device().fileFaults.put(file.name(), fault);
  }

  @Override
  public boolean isWritable() {
    return devices.stream()
        .anyMatch(device -> device.member.takesReplicas() && !device.health.hasFault());
  }

  @Override
  public CompletableFuture<Void> probeDevice() {
    return Futures.collectAll(devices.stream().map(device -> device.disk.probeDevice()).toList())
        .thenApply(_ -> null);
  }

  /** Also finds the disks that have failed or recovered. */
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
              // A faulty disk is not a full one, so it keeps its last measurement.
              if (failure == null) {
                device.usableBytes = bytes;
              }
              if (!device.health.hasFault()) {
                device.deletions.retryDeletions();
              }
              return null;
            });
  }

  private boolean isHealthy(Device device) {
    return !device.health.hasFault() && scheduler.getNanoTime() - device.penaltyEndNanos >= 0;
  }

  private List<Device> listReplicaDevices() {
    List<Device> all = devices.stream().filter(device -> device.member.takesReplicas()).toList();
    List<Device> healthy = all.stream().filter(this::isHealthy).toList();
    if (!healthy.isEmpty()) {
      return healthy;
    }
    return isWritable() ? all.stream().filter(device -> !device.health.hasFault()).toList() : all;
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
    Duplicate duplicate = duplicatesByAlias.get(name);
    return duplicate == null
        ? findDevice(name).disk.getFileSize(name)
        : duplicate.device().disk.getFileSize(duplicate.name());
  }

  @Override
  public <T> CompletableFuture<T> read(
      String name,
      long position,
      int length,
      boolean usesPageCache,
      Function<ByteBuffer, T> decoder) {
    Duplicate duplicate = duplicatesByAlias.get(name);
    return duplicate == null
        ? findDevice(name).disk.read(name, position, length, usesPageCache, decoder)
        : duplicate.device().disk.read(duplicate.name(), position, length, usesPageCache, decoder);
  }

  @Override
  public void swapDuplicate(String alias) {
    Duplicate duplicate = Objects.requireNonNull(duplicatesByAlias.get(alias), alias);
    duplicatesByAlias.put(alias, new Duplicate(findDevice(duplicate.name()), duplicate.name()));
    devicesByFile.put(duplicate.name(), duplicate.device());
  }

  @Override
  public CompletableFuture<Void> rename(String name, String newName) {
    return routeRename(name, newName, disk -> disk.rename(name, newName));
  }

  @Override
  public CompletableFuture<Void> renameForReuse(String name, String newName) {
    return routeRename(name, newName, disk -> disk.renameForReuse(name, newName));
  }

  /** Fails on a disk that takes no new replica, since a rename prepares a file for writes. */
  private CompletableFuture<Void> routeRename(
      String name, String newName, Function<Disk, CompletableFuture<Void>> rename) {
    Device device = findDevice(name);
    if (!listReplicaDevices().contains(device)) {
      return failLater("disk=%s takes no new file".formatted(device.member.name()));
    }
    // A rename that times out may still take effect, so no other disk may get the new name.
    devicesByFile.put(newName, device);
    device.deletions.cancelDeletion(newName);
    return rename.apply(device.disk).thenRun(() -> devicesByFile.remove(name));
  }

  private void recordRename(Device device, String name, String newName) {
    devicesByFile.remove(name);
    // A rename replaces the file with newName on whichever disk it is.
    Device previous = devicesByFile.put(newName, device);
    if (previous != null && !previous.equals(device)) {
      deleteFile(previous, newName);
    }
  }

  @Override
  public CompletableFuture<Void> delete(String name) {
    Duplicate duplicate = duplicatesByAlias.remove(name);
    return duplicate == null
        ? deleteFile(findDevice(name), name)
        : deleteFile(duplicate.device(), duplicate.name());
  }

  private CompletableFuture<Void> deleteFile(Device device, String name) {
    device.fileFaults.remove(name);
    return device.deletions.runDeletion(
        name,
        scheduler.getNanoTime(),
        () -> device.disk.delete(name).thenRun(() -> devicesByFile.remove(name, device)));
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
        device.deletions.cancelDeletion(name);
        target = new Target(device, device.disk.openWriter(name, mode));
      }
      return target;
    }

    @Override
    public CompletableFuture<Void> write(long position, int length, Consumer<ByteBuffer> encoder) {
      Device device = getTarget().device();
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
      device.deletions.cancelDeletion(finalName);
      return getTarget()
          .writer()
          .finish(size, finalName)
          .thenRun(() -> recordRename(device, name, finalName));
    }

    @Override
    public CompletableFuture<Void> truncate(long size) {
      return getTarget().writer().truncate(size);
    }

    @Override
    public CompletableFuture<Void> sync() {
      return getTarget().writer().sync();
    }

    @Override
    public CompletableFuture<Void> delete() {
      return getTarget()
          .device()
          .deletions
          .runDeletion(
              name,
              scheduler.getNanoTime(),
              () -> getTarget().writer().delete().thenRun(() -> devicesByFile.remove(name)));
    }
  }
}

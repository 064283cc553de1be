package io.homeward.storage.node;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.math.Quantiles;
import io.homeward.common.EventLoops;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.storage.AppendRequest;
import io.homeward.protocol.storage.AppendStatus;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageSettings;
import io.homeward.storage.coding.StripeEncoder;
import io.homeward.storage.disk.Buffers;
import io.homeward.storage.disk.FileSystemDisk;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** Measures one storage node without a network. {@code benchmarks/storage.sh} runs it. */
public final class StorageBenchmark {
  private static final long EXTENT_BYTES = 64 << 20;
  private static final Duration WARM_UP = Duration.ofSeconds(4);
  private static final Duration MEASUREMENT = Duration.ofSeconds(6);

  private final Path directory;
  private final Scheduler scheduler;
  private final Random random = new Random();

  private StorageBenchmark(Path directory, Scheduler scheduler) {
    this.directory = directory;
    this.scheduler = scheduler;
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createTempDirectory(Path.of(arguments[1]), "storage-benchmark");
    try (var loops = new EventLoops("storage", 1)) {
      var benchmark = new StorageBenchmark(directory, loops.getScheduler(0));
      switch (arguments[0]) {
        case "appends" -> benchmark.measureAppends();
        case "start" -> benchmark.measureStart(Integer.getInteger("replicas", 300_000));
        case "coding" -> benchmark.measureCoding();
        default -> throw new IllegalArgumentException("Unknown benchmark=" + arguments[0]);
      }
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private ReplicaStore openStore() {
    var disk = new FileSystemDisk(directory, scheduler, !Boolean.getBoolean("buffered"));
    StorageSettings settings =
        StorageSettings.DEFAULTS.withSyncInterval(
            Duration.ofNanos(1000L * Integer.getInteger("syncMicros", 0)));
    return Futures.startOn(
            scheduler,
            () -> DirectoryLoader.loadReplicas(disk, scheduler, new UnreadableJournalFiles(disk)))
        .thenApply(
            replicas ->
                new ReplicaStore(
                    disk, scheduler, replicas, 1L << 40, settings, new SimpleMeterRegistry()))
        .join();
  }

  private ByteBuf createData(int size) {
    byte[] bytes = new byte[size];
    random.nextBytes(bytes);
    return Buffers.allocate(size).writeBytes(bytes);
  }

  private void measureAppends() {
    ReplicaStore store = openStore();
    offerAppends(store, WARM_UP);
    CompletableFuture<List<Long>> logSyncs =
        Boolean.getBoolean("logSyncs")
            ? CompletableFuture.supplyAsync(this::measureLogSyncs)
            : CompletableFuture.completedFuture(List.of(0L));
    long startCpuNanos = getServerCpuNanos();
    List<Long> latencies = offerAppends(store, MEASUREMENT);
    System.out.printf(
        "append %s, %d us CPU each; log sync %s%n",
        formatLatencies(latencies),
        (getServerCpuNanos() - startCpuNanos) / 1000 / latencies.size(),
        formatLatencies(logSyncs.join()));
  }

  /** Returns the CPU time of the event loop and the disk threads. */
  private static long getServerCpuNanos() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().matches("(storage|disk)-.*"))
        .mapToLong(
            thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
        .sum();
  }

  /** Sends open-loop appends to random extents, and returns the time from schedule to sync. */
  private List<Long> offerAppends(ReplicaStore store, Duration duration) {
    int size = Integer.getInteger("size", 20_000);
    long[] lengths = new long[Integer.getInteger("extents", 12)];
    long[] extentIds = random.longs(lengths.length).toArray();
    ByteBuf data = createData(size);
    List<CompletableFuture<Long>> latencies = new ArrayList<>();
    long endNanos = System.nanoTime() + duration.toNanos();
    for (long nextNanos = System.nanoTime(); nextNanos < endNanos; ) {
      long dueNanos = nextNanos;
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      int index = random.nextInt(lengths.length);
      if (lengths[index] + size >= EXTENT_BYTES) {
        var full = new ReplicaId(extentIds[index], 0);
        scheduler.execute(() -> store.sealReplica(full));
        scheduler.schedule(Duration.ofSeconds(1), () -> store.deleteReplica(full));
        extentIds[index] = random.nextLong();
        lengths[index] = 0;
      }
      AppendRequest request =
          AppendRequest.newBuilder()
              .setExtentId(extentIds[index])
              .setOffset(lengths[index])
              // A copy, which has a final length, bypasses the journal.
              .setFinalLength(Boolean.getBoolean("noJournal") ? EXTENT_BYTES : 0)
              .build();
      lengths[index] += size;
      latencies.add(
          Futures.startOn(scheduler, () -> store.append(request, data.retainedDuplicate()))
              .thenApply(
                  response ->
                      response.getStatus() == AppendStatus.APPEND_STATUS_OK
                          ? System.nanoTime() - dueNanos
                          : Long.MAX_VALUE));
      nextNanos += (long) (random.nextExponential() * 1e9 / Integer.getInteger("rate", 3000));
    }
    return Futures.collectAll(latencies).join();
  }

  /** Appends and syncs 4 KiB every 2 ms, as an index's log on the same disk would. */
  private List<Long> measureLogSyncs() {
    List<Long> latencies = new ArrayList<>();
    try (FileChannel log =
        FileChannel.open(
            directory.resolve("log"), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      for (long endNanos = System.nanoTime() + MEASUREMENT.toNanos();
          System.nanoTime() < endNanos; ) {
        long startNanos = System.nanoTime();
        log.write(ByteBuffer.allocate(4096));
        log.force(false);
        latencies.add(System.nanoTime() - startNanos);
        LockSupport.parkNanos(2_000_000);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return latencies;
  }

  private static String formatLatencies(List<Long> nanos) {
    return "p50 %.2f p99 %.2f max %.1f ms"
        .formatted(
            Quantiles.median().compute(nanos) / 1e6,
            Quantiles.percentiles().index(99).compute(nanos) / 1e6,
            Collections.max(nanos) / 1e6);
  }

  /** The files are empty, since starting reads only their names. */
  private void measureStart(int replicaCount) throws IOException {
    for (int i = 0; i < replicaCount; i++) {
      var name = new FileName.SealedReplica(new ReplicaId(random.nextLong(), i), 21_000_000);
      Files.createFile(directory.resolve(name.toString()));
    }
    long startHeapBytes = getLiveHeapBytes();
    long startNanos = System.nanoTime();
    ReplicaStore store = openStore();
    long elapsedMillis = (System.nanoTime() - startNanos) / 1_000_000;
    long heapBytes = getLiveHeapBytes() - startHeapBytes;
    System.out.printf(
        "%d replicas: %d ms, %d MB of heap%n",
        store.getReplicaCount(), elapsedMillis, heapBytes / 1_000_000);
  }

  private static long getLiveHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private void measureCoding() {
    int size = 3 << 20;
    ByteBuf data = createData(size);
    for (int round = 0; round < 3; round++) {
      long startNanos = System.nanoTime();
      for (int i = 0; i < 400; i++) {
        StripeEncoder.encode(Placements.createRelocatedLayout(6, 2, size), data.retainedDuplicate())
            .forEach(ByteBuf::release);
      }
      System.out.printf("6+2: %.2f GB/s%n", 400.0 * size / (System.nanoTime() - startNanos));
    }
  }
}

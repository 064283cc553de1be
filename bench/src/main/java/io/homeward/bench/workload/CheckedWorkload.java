package io.homeward.bench.workload;

import static io.homeward.bench.workload.RecordingClient.pickRandom;

import com.google.common.util.concurrent.Uninterruptibles;
import io.homeward.bench.BenchTarget;
import io.homeward.bench.client.Content;
import io.homeward.bench.history.Operation;
import io.homeward.bench.history.Operation.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * An open-loop mix of requests from all regions whose history can be checked: overwrites,
 * conditional writes, deletes, reads and listings of a few shared keys, and uploads of new keys
 * that are read at once. Each workload has its own key prefix. With versions, it also reads, lists
 * and deletes those.
 */
public final class CheckedWorkload implements AutoCloseable {
  private static final int SHARED_KEY_COUNT = 24;
  private static final int NEW_KEYS_PER_PREFIX = 16;
  private static final int MAX_CONCURRENT_STEPS = 4000;
  private static final int VERSION_STEP_PERCENT = 20;
  private static final Duration AWAIT_TIMEOUT = Duration.ofMinutes(3);

  /** The checker's time is exponential in this number. */
  private static final int MAX_CONCURRENT_WRITES_PER_KEY = 4;

  private static final class SharedKey {
    final String name;
    final Semaphore writePermits = new Semaphore(MAX_CONCURRENT_WRITES_PER_KEY);
    volatile String expectedEtag = Operation.IF_ABSENT;

    SharedKey(String name) {
      this.name = name;
    }
  }

  private final BenchTarget target;
  private final WorkloadOptions options;
  private final RecordingClient client;
  private final String prefix = "checked/" + UUID.randomUUID().toString().substring(0, 8) + "/";
  private final List<String> regions;
  private final List<SharedKey> sharedKeys;
  private final AtomicLong newKeyCount = new AtomicLong();
  private final ExecutorService steps = Executors.newVirtualThreadPerTaskExecutor();
  private final Thread arrivals = Thread.ofPlatform().daemon().unstarted(this::runArrivals);
  private volatile boolean isStopped;

  private CheckedWorkload(BenchTarget target, WorkloadOptions options) {
    options.writeRegions().forEach(target::getRegion);
    this.target = target;
    this.options = options;
    client = new RecordingClient(target, options.requestTimeout(), 0);
    regions = List.copyOf(target.regions().keySet());
    sharedKeys =
        IntStream.range(0, SHARED_KEY_COUNT)
            .mapToObj(i -> new SharedKey(prefix + "shared/" + i))
            .toList();
  }

  public static CheckedWorkload start(BenchTarget target, WorkloadOptions options) {
    var workload = new CheckedWorkload(target, options);
    workload.arrivals.start();
    return workload;
  }

  /** Returns the time on the clock of the recorded operations. */
  public long getNanoTime() {
    return client.getNanoTime();
  }

  /** Returns the operations that have ended so far. */
  public List<Operation> getHistory() {
    return client.getHistory();
  }

  /** Waits until {@code count} more writes have been acknowledged, or throws after 3 minutes. */
  public void awaitAcknowledgedWrites(long count) {
    long expectedCount = client.getAcknowledgedWriteCount() + count;
    long deadlineNanos = getNanoTime() + AWAIT_TIMEOUT.toNanos();
    while (client.getAcknowledgedWriteCount() < expectedCount) {
      if (getNanoTime() > deadlineNanos) {
        throw new AssertionError(
            "Fewer than count=%d writes were acknowledged within %s: %s"
                .formatted(
                    count,
                    AWAIT_TIMEOUT,
                    new WorkloadResult(getHistory(), List.of()).countOutcomes()));
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
    }
  }

  /** Starts no more requests, and waits for those in flight. */
  public void stopLoad() {
    isStopped = true;
    Uninterruptibles.joinUninterruptibly(arrivals);
    steps.close();
  }

  /** Stops the load, reads everything back from every region, and checks the history. */
  public WorkloadResult finish() {
    return finish(target);
  }

  /** Like {@link #finish()}, for a cluster whose endpoints have changed. */
  public WorkloadResult finish(BenchTarget readBackTarget) {
    stopLoad();
    return ReadBack.readBackAndCheck(readBackTarget, getHistory(), options);
  }

  @Override
  public void close() {
    stopLoad();
    client.close();
  }

  private void runArrivals() {
    var permits = new Semaphore(MAX_CONCURRENT_STEPS);
    long dueNanos = System.nanoTime();
    while (!isStopped) {
      if (permits.tryAcquire()) {
        steps.execute(
            () -> {
              try {
                runStep();
              } finally {
                permits.release();
              }
            });
      }
      dueNanos += (long) (ThreadLocalRandom.current().nextExponential() * 1e9 / options.rate());
      LockSupport.parkNanos(dueNanos - System.nanoTime());
    }
  }

  private void runStep() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    // Squaring makes the first keys far busier than the last.
    SharedKey key = sharedKeys.get((int) (Math.pow(random.nextDouble(), 2) * SHARED_KEY_COUNT));
    int percentile = random.nextInt(100);
    if (options.usesVersions() && random.nextInt(100) < VERSION_STEP_PERCENT) {
      if (percentile < 30) {
        rollBackNewKey();
      } else {
        useVersions(key.name);
      }
    } else if (percentile < 30) {
      uploadNewKey();
    } else if (percentile < 40 && options.usesExpiry()) {
      writeSharedKey(
          key,
          region ->
              observe(
                  key,
                  client.putObject(region, key.name, createContent(), "", /* mayExpire= */ true)));
    } else if (percentile < 50) {
      writeSharedKey(key, region -> upload(region, key.name).ifPresent(put -> observe(key, put)));
    } else if (percentile < 60) {
      writeSharedKey(
          key,
          region ->
              observe(key, client.putObject(region, key.name, createContent(), key.expectedEtag)));
    } else if (percentile < 66) {
      writeSharedKey(key, region -> observe(key, client.deleteObject(region, key.name)));
    } else if (percentile < 88) {
      observe(key, client.getObject(pickRandom(regions), key.name));
    } else if (percentile < 96) {
      observe(key, client.headObject(pickRandom(regions), key.name));
    } else {
      client.listObjects(pickRandom(regions), prefix + "shared/");
    }
  }

  private void uploadNewKey() {
    long number = newKeyCount.getAndIncrement();
    String keyPrefix = prefix + "new/" + number / NEW_KEYS_PER_PREFIX + "/";
    upload(pickWriteRegion(), keyPrefix + number);
    if (number % 4 == 0) {
      client.listObjects(pickRandom(regions), keyPrefix);
    } else {
      client.getObject(pickRandom(regions), keyPrefix + number);
    }
  }

  /** Deletes the newest version or marker of a key that has no other writer. */
  private void rollBackNewKey() {
    long number = newKeyCount.getAndIncrement();
    String key = prefix + "new/" + number / NEW_KEYS_PER_PREFIX + "/" + number;
    Operation first = client.putObject(pickWriteRegion(), key, createContent(), "");
    if (first.outcome() != Outcome.OK) {
      return;
    }
    Operation second =
        number % 2 == 0
            ? client.putObject(pickWriteRegion(), key, createContent(), "")
            : client.deleteObject(pickWriteRegion(), key);
    if (second.outcome() == Outcome.OK && !second.versionId().isEmpty()) {
      client.getObject(pickRandom(regions), key);
      client.deleteVersion(pickWriteRegion(), key, second.versionId(), first.etag());
      client.getObject(pickRandom(regions), key);
    }
  }

  /** A shared key's newest version is never deleted, so a noncurrent one stays noncurrent. */
  private void useVersions(String key) {
    List<Operation.Entry> versions =
        client.listVersions(pickRandom(regions), key).entries().stream()
            .filter(entry -> entry.key().equals(key))
            .toList();
    if (versions.size() < 2) {
      return;
    }
    Operation.Entry noncurrent = pickRandom(versions.subList(1, versions.size()));
    if (ThreadLocalRandom.current().nextBoolean()) {
      client.deleteVersion(pickWriteRegion(), key, noncurrent.versionId(), "");
    }
    if (!noncurrent.etag().isEmpty()) {
      client.getVersion(pickRandom(regions), key, noncurrent.versionId());
    }
  }

  private void writeSharedKey(SharedKey key, Consumer<String> writeInRegion) {
    if (!key.writePermits.tryAcquire()) {
      uploadNewKey();
      return;
    }
    try {
      writeInRegion.accept(pickWriteRegion());
    } finally {
      key.writePermits.release();
    }
  }

  private Optional<Operation> upload(String region, String key) {
    Content content = createContent();
    if (ThreadLocalRandom.current().nextDouble() < options.multipartFraction()) {
      return client.putInParts(
          region,
          key,
          new Content(content.id(), RecordingClient.FIRST_PART_BYTES + content.size()));
    }
    return Optional.of(client.putObject(region, key, content, ""));
  }

  private static void observe(SharedKey key, Operation operation) {
    if (operation.outcome() == Outcome.OK && !operation.etag().isEmpty()) {
      key.expectedEtag = operation.etag();
    } else if (operation.outcome() == Outcome.OK || operation.outcome() == Outcome.NOT_FOUND) {
      key.expectedEtag = Operation.IF_ABSENT;
    }
  }

  private Content createContent() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    long size = (long) (15_000 * Math.exp(1.7 * random.nextGaussian()));
    return new Content(
        random.nextLong(1, Long.MAX_VALUE),
        Math.clamp(size, Content.HEADER_SIZE, options.maxSizeBytes()));
  }

  private String pickWriteRegion() {
    return pickRandom(options.writeRegions().isEmpty() ? regions : options.writeRegions());
  }
}

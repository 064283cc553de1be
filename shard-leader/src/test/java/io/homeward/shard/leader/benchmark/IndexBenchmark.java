package io.homeward.shard.leader.benchmark;

import static org.awaitility.Awaitility.await;

import com.google.common.base.Verify;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.homeward.cluster.testing.InMemoryClusterView;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.consensus.GroupStatus.State;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.protocol.cluster.LifecycleRule;
import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.LookupRequest;
import io.homeward.protocol.index.PutObject;
import io.homeward.protocol.object.ChecksumAlgorithm;
import io.homeward.protocol.object.ListPage;
import io.homeward.protocol.object.ListQuery;
import io.homeward.shard.api.BucketRef;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.client.IndexClient;
import io.homeward.shard.leader.ExtentSettings;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Measures one index node. {@code benchmarks/index.sh} explains the arguments. */
final class IndexBenchmark {
  static final BucketRef BUCKET = new BucketRef(TestMaps.BUCKET_ID, "sin", 1);
  private static final Duration TIMEOUT = Duration.ofMinutes(30);
  private static final int PAGE_SIZE = 1000;
  private static final int OBJECTS_PER_EXTENT = 2500;
  private static final int OBJECTS_PER_DIRECTORY = 1000;

  private static final int REQUEST_RATE = Integer.getInteger("requestRate", 5000);
  private static final Duration INTERVAL = Duration.ofSeconds(10);

  private final long sessionId;
  private final AtomicLong nextNewNumber = new AtomicLong(System.currentTimeMillis() * 100);
  private final BenchmarkNode node;
  private final Path directory;
  private final long objectCount;

  private IndexBenchmark(BenchmarkNode node, Path directory, long objectCount) {
    this.node = node;
    this.directory = directory;
    this.objectCount = objectCount;
    sessionId = node.openSession(/* slot= */ 1);
  }

  /** Arguments: a directory, the number of objects, and the steps. */
  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    var view = new InMemoryClusterView(TestMaps.createMap(1, BenchmarkNode.SHARD_COUNT, "sin"));
    var network = BenchmarkNetwork.open(directory, "127.0.0.1");
    var meters = new SimpleMeterRegistry();
    long startNanos = System.nanoTime();
    try (var node = new BenchmarkNode(1, directory, network, view, meters)) {
      IntStream.rangeClosed(1, BenchmarkNode.SHARD_COUNT)
          .forEach(shardId -> awaitState(node, shardId, State.LEADER));
      printDuration("start", startNanos);
      var benchmark = new IndexBenchmark(node, directory, Long.parseLong(arguments[1]));
      for (String step : List.of(arguments).subList(2, arguments.length)) {
        benchmark.evictPageCache();
        switch (step) {
          case "warm-up", "idle" -> benchmark.measureRequests(step);
          case "list" -> benchmark.measureListings("list", 100, "");
          case "list-prefixes" -> benchmark.measureListings(step, 10, "/");
          case "scan" -> benchmark.measureExpiry(step, view, meters, /* days= */ 365);
          case "expire" -> benchmark.measureExpiry(step, view, meters, /* days= */ 1);
          case "erase" -> benchmark.measureErasure();
          case "rebuild" -> benchmark.measureRebuild(network, view);
          case "mass-delete" -> benchmark.measureMassDelete();
          default -> throw new IllegalArgumentException("Unknown step=" + step);
        }
      }
    }
  }

  private void evictPageCache() throws IOException {
    String command =
        "find \"$0\" -name '*.sst' -exec dd if={} iflag=nocache count=0 status=none ';'";
    new ProcessBuilder("sh", "-c", command, directory.toString()).start().onExit().join();
  }

  /** Every request goes to a uniformly random position, so caches help as little as possible. */
  private void measureRequests(String phase) {
    CompletableFuture<Void> commits =
        CompletableFuture.runAsync(
            () -> runOpenLoop(phase + " commit", REQUEST_RATE, this::commitNewKey));
    runOpenLoop(phase + " lookup", REQUEST_RATE, this::lookUpKey);
    commits.join();
  }

  private void measureRequestsUntil(String phase, BooleanSupplier hasEnded) {
    long startNanos = System.nanoTime();
    do {
      measureRequests(phase);
    } while (!hasEnded.getAsBoolean());
    printDuration(phase, startNanos);
  }

  private void measureListings(String name, int rate, String delimiter) {
    runOpenLoop(name, rate, client -> listFrom(client, chooseNumber(), delimiter));
  }

  /** The loaded objects are older than a day, and a rule expires them in key order. */
  private void measureExpiry(
      String phase, InMemoryClusterView view, MeterRegistry meters, int days) {
    setLifecycle(view, LifecycleRule.newBuilder().setIsEnabled(true).setExpirationDays(days));
    Counter counter = meters.counter("homeward.lifecycle.expirations");
    for (int round = 0; round < 2; round++) {
      double startCount = counter.count();
      measureRequests(phase);
      System.out.printf(
          "%s expiries_per_second=%.0f%n",
          phase, (counter.count() - startCount) / INTERVAL.toSeconds());
    }
    setLifecycle(view, LifecycleRule.newBuilder());
  }

  private static void setLifecycle(InMemoryClusterView view, LifecycleRule.Builder rule) {
    view.update(
        map ->
            map.getBucketsBuilder(0)
                .getSettingsBuilder()
                .setGeneration(System.currentTimeMillis())
                .clearLifecycle()
                .getLifecycleBuilder()
                .addRules(rule));
  }

  private void measureErasure() {
    long logIndex =
        node.callReplica(
            1,
            group -> {
              group.setEraseDeadline(ExtentSettings.DEFAULTS.eraseDeadline());
              return group.getStatus().appliedIndex();
            });
    BooleanSupplier requestErasure =
        () ->
            node.callReplica(1, group -> group.requestErasure(logIndex)).getErasedIndex()
                >= logIndex;
    Verify.verify(!requestErasure.getAsBoolean(), "logIndex=%s is already erased", logIndex);
    measureRequestsUntil("erase", requestErasure);
  }

  /** Deletes the first half of the objects, at most a million, and lists from the start. */
  private void measureMassDelete() {
    long deletedCount = Math.min(objectCount / 2, 1_000_000);
    long startNanos = System.nanoTime();
    for (long first = 0; first < deletedCount; first += PAGE_SIZE) {
      List<DeleteObject> deletes =
          LongStream.range(first, first + PAGE_SIZE)
              .mapToObj(number -> DeleteObject.newBuilder().setKey(createKey(number)).build())
              .toList();
      node.callClient(client -> client.deleteObjects(sessionId, BUCKET, deletes)).join();
    }
    printDuration("delete-" + deletedCount, startNanos);
    for (int round = 0; round < 3; round++) {
      runOpenLoop("list-after-mass-delete", 10, client -> listFrom(client, 0, ""));
    }
  }

  /**
   * The new replica shares the process and the disk with the leader. It leaves again afterwards.
   */
  private void measureRebuild(BenchmarkNetwork network, InMemoryClusterView view)
      throws IOException {
    view.update(
        map -> {
          map.addNodes(TestMaps.createNode(2, "sin", 2, /* hasIndexRole= */ true));
          map.getShardsBuilder(0).getPlacementBuilder().addVoterNodeIds(2).setIsEstablished(true);
        });
    node.setVoters(1, List.of(1, 2));
    try (var newNode = new BenchmarkNode(2, directory, network, view, new SimpleMeterRegistry())) {
      measureRequestsUntil("rebuild", () -> newNode.hasState(1, State.FOLLOWER));
      node.setVoters(1, List.of(1));
      await()
          .atMost(TIMEOUT)
          .until(() -> node.callReplica(1, ReplicatedGroup::getStatus).voterNodeIds().size() == 1);
    }
    MoreFiles.deleteRecursively(directory.resolve("node2"));
  }

  private CompletableFuture<?> commitNewKey(IndexClient client) {
    long number = nextNewNumber.getAndIncrement();
    String key = createKey(chooseNumber()).substring(0, 44) + "%016x".formatted(number);
    return client.putObject(sessionId, BUCKET, createPut(key, number)).answer();
  }

  private CompletableFuture<?> lookUpKey(IndexClient client) {
    long number = chooseNumber();
    var request = LookupRequest.newBuilder().setKey(createKey(number)).build();
    ByteString expectedMd5 = ByteString.copyFrom(hash(number).asBytes());
    return client
        .lookUpObject(BUCKET, request)
        .thenAccept(
            result -> Verify.verify(result.message().getInfo().getMd5().equals(expectedMd5)));
  }

  private CompletableFuture<ListPage> listFrom(IndexClient client, long number, String delimiter) {
    // Leave room for a full page.
    long pageSpan = delimiter.isEmpty() ? PAGE_SIZE : (long) PAGE_SIZE * OBJECTS_PER_DIRECTORY;
    long first = Math.min(number, objectCount - pageSpan);
    var query =
        ListQuery.newBuilder()
            .setPrefix("clips/")
            .setDelimiter(delimiter)
            .setStartAfter(first <= 0 ? "" : createKey(first - 1))
            .setMaxEntryCount(PAGE_SIZE);
    return client
        .listObjects(BUCKET, query.build())
        .whenComplete(
            (page, _) ->
                Verify.verify(
                    page.getObjectsCount() + page.getCommonPrefixesCount() >= PAGE_SIZE - 1));
  }

  private void runOpenLoop(
      String name, int rate, Function<IndexClient, CompletableFuture<?>> request) {
    String report =
        OpenLoop.measureLatency(
            rate,
            INTERVAL,
            () -> node.callClient(client -> request.apply(client).thenAccept(_ -> {})));
    System.out.printf("objects=%d %s %s%n", objectCount, name, report);
  }

  /** Spares the first tenth of the objects, which may have expired. */
  private long chooseNumber() {
    return ThreadLocalRandom.current().nextLong(objectCount / 10, objectCount);
  }

  /** Returns 60 bytes that sort in the order of {@code number}, of which 32 are random digits. */
  static String createKey(long number) {
    return "clips/"
        + (10_000_000 + number / OBJECTS_PER_DIRECTORY)
        + "/"
        + (10_000_000 + number % OBJECTS_PER_DIRECTORY)
        + "-"
        + hash(~number)
        + ".mp4";
  }

  /** The extents do not exist, which no measured request notices. */
  static PutObject createPut(String key, long number) {
    return createPut(key, number, number);
  }

  /** The object is at {@code position} in the order of uploads. */
  static PutObject createPut(String key, long number, long position) {
    byte[] digest = hash(number).asBytes();
    long size = 20_000L + (hash(number).asInt() & 0x7FFF);
    var put = PutObject.newBuilder().setKey(key);
    var info = put.getInfoBuilder().setSize(size).setMd5(ByteString.copyFrom(digest));
    info.getMetadataBuilder().setContentType("video/mp4");
    info.getChecksumBuilder()
        .setAlgorithm(ChecksumAlgorithm.CHECKSUM_ALGORITHM_CRC64NVME)
        .setValue(ByteString.copyFrom(hash(number + Long.MIN_VALUE).asBytes(), 0, Long.BYTES));
    put.addFragmentsBuilder()
        .setExtentId(ExtentIds.create(1, position / OBJECTS_PER_EXTENT))
        .setOffset(position % OBJECTS_PER_EXTENT * 53_001)
        .setLength(size);
    return put.build();
  }

  private static HashCode hash(long number) {
    return Hashing.murmur3_128().hashLong(number);
  }

  private static void awaitState(BenchmarkNode node, int shardId, State state) {
    await().atMost(TIMEOUT).until(() -> node.hasState(shardId, state));
  }

  private static void printDuration(String name, long startNanos) {
    System.out.printf("%s duration=%.1fs%n", name, (System.nanoTime() - startNanos) / 1e9);
  }
}

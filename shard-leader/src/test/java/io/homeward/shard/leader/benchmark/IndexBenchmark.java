package io.homeward.shard.leader.benchmark;

import static org.awaitility.Awaitility.await;

import com.google.common.base.Verify;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.homeward.cluster.testing.InMemoryClusterView;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.consensus.GroupStatus.State;
import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.LookupRequest;
import io.homeward.protocol.index.PutObject;
import io.homeward.protocol.object.ChecksumAlgorithm;
import io.homeward.protocol.object.ListPage;
import io.homeward.protocol.object.ListQuery;
import io.homeward.shard.api.BucketRef;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.client.IndexClient;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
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

  private final long sessionId;
  private final AtomicLong nextNewNumber = new AtomicLong(System.currentTimeMillis() * 100);
  private final BenchmarkNode node;
  private final long objectCount;

  private IndexBenchmark(BenchmarkNode node, long objectCount) {
    this.node = node;
    this.objectCount = objectCount;
    sessionId = node.openSession(/* slot= */ 1);
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[1]);
    var view = new InMemoryClusterView(TestMaps.createMap(1, BenchmarkNode.SHARD_COUNT, "sin"));
    var network = BenchmarkNetwork.open(directory, "127.0.0.1");
    long startNanos = System.nanoTime();
    try (var node = new BenchmarkNode(1, directory, network, view, new SimpleMeterRegistry())) {
      IntStream.rangeClosed(1, BenchmarkNode.SHARD_COUNT)
          .forEach(shardId -> awaitState(node, shardId, State.LEADER));
      printDuration("start", startNanos);
      var benchmark = new IndexBenchmark(node, Long.parseLong(arguments[2]));
      switch (arguments[0]) {
        case "load" -> benchmark.loadObjects();
        case "measure" -> benchmark.measureOperations();
        case "mass-delete" -> benchmark.measureMassDelete();
        case "rebuild" -> benchmark.measureRebuild(directory, network, view);
        default -> throw new IllegalArgumentException("Unknown step=" + arguments[0]);
      }
    }
  }

  private void loadObjects() {
    long startNanos = System.nanoTime();
    var nextNumber = new AtomicLong();
    IntStream.range(0, BenchmarkNode.CLIENT_COUNT)
        .parallel()
        .forEach(clientIndex -> loadThroughClient(clientIndex, nextNumber));
    printDuration("load", startNanos);
  }

  private void loadThroughClient(int clientIndex, AtomicLong nextNumber) {
    long loadSessionId = node.openSession(2 + clientIndex);
    var window = new Semaphore(4000);
    for (long number; (number = nextNumber.getAndIncrement()) < objectCount; ) {
      window.acquireUninterruptibly();
      PutObject put = createPut(createKey(number), number);
      putUntilAccepted(clientIndex, loadSessionId, put).thenRun(window::release);
    }
    window.acquireUninterruptibly(4000);
  }

  private CompletableFuture<Void> putUntilAccepted(
      int clientIndex, long loadSessionId, PutObject put) {
    return node.callClient(
            clientIndex, client -> client.putObject(loadSessionId, BUCKET, put).answer())
        .thenAccept(_ -> {})
        .exceptionallyCompose(_ -> putUntilAccepted(clientIndex, loadSessionId, put));
  }

  /** Every request goes to a uniformly random position, so caches help as little as possible. */
  private void measureOperations() {
    for (String phase : List.of("warm-up ", "")) {
      runOpenLoop(phase + "commit", 5000, this::commitNewKey);
      runOpenLoop(phase + "lookup", 5000, this::lookUpKey);
      runOpenLoop(phase + "list", 100, client -> listFrom(client, chooseNumber(), ""));
      runOpenLoop(
          phase + "list-with-delimiter", 10, client -> listFrom(client, chooseNumber(), "/"));
    }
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

  private void measureRebuild(Path directory, BenchmarkNetwork network, InMemoryClusterView view) {
    view.update(
        map -> {
          map.addNodes(TestMaps.createNode(2, "sin", 2, /* hasIndexRole= */ true));
          map.getShardsBuilder(0).getPlacementBuilder().addVoterNodeIds(2).setIsEstablished(true);
        });
    // A leader takes no snapshot for a new replica in its first 10 s.
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(10));
    long startNanos = System.nanoTime();
    node.setVoters(1, List.of(1, 2));
    try (var newNode = new BenchmarkNode(2, directory, network, view, new SimpleMeterRegistry())) {
      awaitState(newNode, 1, State.FOLLOWER);
      printDuration("rebuild-one-shard", startNanos);
    }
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
            Duration.ofSeconds(10),
            () -> node.callClient(client -> request.apply(client).thenAccept(_ -> {})));
    System.out.printf("objects=%d %s %s%n", objectCount, name, report);
  }

  private long chooseNumber() {
    return ThreadLocalRandom.current().nextLong(objectCount);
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
    byte[] digest = hash(number).asBytes();
    long size = 20_000L + (hash(number).asInt() & 0x7FFF);
    var put = PutObject.newBuilder().setKey(key);
    var info = put.getInfoBuilder().setSize(size).setMd5(ByteString.copyFrom(digest));
    info.getMetadataBuilder().setContentType("video/mp4");
    info.getChecksumBuilder()
        .setAlgorithm(ChecksumAlgorithm.CHECKSUM_ALGORITHM_CRC64NVME)
        .setValue(ByteString.copyFrom(hash(number + Long.MIN_VALUE).asBytes(), 0, Long.BYTES));
    put.addFragmentsBuilder()
        .setExtentId(ExtentIds.create(1, number / OBJECTS_PER_EXTENT))
        .setOffset(number % OBJECTS_PER_EXTENT * 53_001)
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

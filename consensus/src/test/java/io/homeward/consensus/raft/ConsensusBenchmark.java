package io.homeward.consensus.raft;

import static io.homeward.consensus.raft.RaftTestCluster.FIVE_NODES;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Parser;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.common.Units;
import io.homeward.consensus.ConsensusSettings;
import io.homeward.consensus.EntryContext;
import io.homeward.consensus.GroupOptions;
import io.homeward.consensus.GroupStatus.State;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.consensus.StateMachine;
import io.homeward.consensus.store.KeyValueBatch;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Measures five hosts in one process. {@code benchmarks/consensus.sh} explains the arguments. */
final class ConsensusBenchmark {
  private static final int KEY_BYTES = 60;
  private static final int COMMAND_BYTES = 250;
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  private record Replica(Scheduler scheduler, ReplicatedGroup<BytesValue, Boolean> group) {}

  /** Reads and then writes one row per command, as a commit does with its object row. */
  private static final class RowStateMachine implements StateMachine<BytesValue, Boolean> {
    @Override
    public Parser<BytesValue> getCommandParser() {
      return BytesValue.parser();
    }

    @Override
    public Boolean applyCommand(KeyValueBatch batch, EntryContext context, BytesValue command) {
      byte[] key = command.getValue().substring(0, KEY_BYTES).toByteArray();
      boolean isNew = batch.get(key) == null;
      batch.put(key, command.getValue().substring(KEY_BYTES).toByteArray());
      return isNew;
    }
  }

  private final LoopbackNetwork network = new LoopbackNetwork();
  private final Map<Integer, LoopbackNetwork.Node> nodes = new ConcurrentHashMap<>();
  private final Map<Integer, List<Replica>> replicas = new ConcurrentHashMap<>();
  private final Path directory;
  private final int groupCount;
  private final ConsensusSettings settings;

  private ConsensusBenchmark(Path directory, int groupCount, Duration batchInterval) {
    this.directory = directory;
    this.groupCount = groupCount;
    ConsensusSettings defaults = ConsensusSettings.DEFAULTS;
    settings =
        new ConsensusSettings(
            defaults.electionTimeout(),
            batchInterval,
            defaults.snapshotIntervalBytes(),
            defaults.blockCacheBytes(),
            defaults.writeBufferBytes(),
            Optional.empty());
  }

  public static void main(String[] arguments) throws Exception {
    var benchmark =
        new ConsensusBenchmark(
            Path.of(arguments[0]),
            Integer.parseInt(arguments[2]),
            Units.parseDuration(arguments[3]));
    int[] values = Arrays.stream(arguments).skip(4).mapToInt(Integer::parseInt).toArray();
    try {
      FIVE_NODES.forEach(benchmark::startNode);
      benchmark.spreadLeaders();
      if (arguments[1].equals("rebuild")) {
        benchmark.measureRebuild(values[0]);
      } else {
        benchmark.runOpenLoop(20_000, 10);
        for (int rate : values) {
          System.out.println(benchmark.runOpenLoop(rate, 8));
        }
      }
    } finally {
      benchmark.nodes.values().forEach(benchmark.network::stopNode);
    }
  }

  private void startNode(int nodeId) {
    var node =
        network.startNode(
            nodeId, directory.resolve("node" + nodeId), settings, _ -> System.exit(1));
    Scheduler scheduler = node.loops().getScheduler(0);
    List<Replica> opened = new ArrayList<>();
    for (int groupId = 0; groupId < groupCount; groupId++) {
      var options = new GroupOptions(groupId, FIVE_NODES, true);
      opened.add(
          new Replica(scheduler, node.host().openGroup(options, scheduler, new RowStateMachine())));
    }
    nodes.put(nodeId, node);
    replicas.put(nodeId, opened);
  }

  private void spreadLeaders() {
    for (int groupId = 0; groupId < groupCount; groupId++) {
      int index = groupId;
      int nodeId = FIVE_NODES.get(groupId % FIVE_NODES.size());
      measureWait(
          () -> {
            Replica leader = findLeader(index);
            Futures.startOn(leader.scheduler(), () -> leader.group().transferLeadership(nodeId));
            return replicas.get(nodeId).get(index).group().getLeadership().isLeader();
          });
    }
  }

  private Replica findLeader(int groupId) {
    return replicas.values().stream()
        .map(ofNode -> ofNode.get(groupId))
        .filter(replica -> replica.group().getLeadership().isLeader())
        .findAny()
        .orElse(replicas.get(1).get(groupId));
  }

  private CompletableFuture<Boolean> proposeRandomRow() {
    byte[] row = new byte[COMMAND_BYTES];
    ThreadLocalRandom.current().nextBytes(row);
    row[0] = 0;
    Replica leader = findLeader(ThreadLocalRandom.current().nextInt(groupCount));
    BytesValue command = BytesValue.of(ByteString.copyFrom(row));
    return Futures.startOn(leader.scheduler(), () -> leader.group().propose(command));
  }

  private String runOpenLoop(int rate, int seconds) throws InterruptedException {
    long[] latencies = new long[rate * seconds];
    var remaining = new CountDownLatch(latencies.length);
    long startCpuNanos = getServerCpuNanos();
    long startNanos = System.nanoTime();
    for (int i = 0; i < latencies.length; i++) {
      int index = i;
      long dueNanos = startNanos + i * 1_000_000_000L / rate;
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      proposeRandomRow()
          .whenComplete(
              (_, failure) -> {
                latencies[index] = failure == null ? System.nanoTime() - dueNanos : Long.MAX_VALUE;
                remaining.countDown();
              });
    }
    remaining.await();
    long cpuNanos = getServerCpuNanos() - startCpuNanos;
    Arrays.sort(latencies);
    return "groups=%d batch_interval=%s rate=%d p50=%.1fms p99=%.1fms cpu_per_commit=%dus"
        .formatted(
            groupCount,
            settings.batchInterval().toMillis() + "ms",
            rate,
            latencies[latencies.length / 2] / 1e6,
            latencies[(int) (latencies.length * 0.99)] / 1e6,
            cpuNanos / 1000 / latencies.length);
  }

  /** Excludes the calling thread, which generates the load. */
  private static long getServerCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos()
        - ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private void measureRebuild(int rowCount) throws IOException {
    var window = new Semaphore(10_000);
    var writtenCount = new AtomicLong();
    while (writtenCount.get() < rowCount) {
      window.acquireUninterruptibly();
      proposeRandomRow()
          .thenRun(writtenCount::incrementAndGet)
          .whenComplete((_, _) -> window.release());
    }
    window.acquireUninterruptibly(10_000);
    for (boolean isDiskEmpty : List.of(false, true)) {
      network.stopNode(nodes.remove(5));
      if (isDiskEmpty) {
        MoreFiles.deleteRecursively(directory.resolve("node5"));
      }
      startNode(5);
      Duration duration =
          measureWait(() -> IntStream.range(0, groupCount).allMatch(id -> isVoter(5, id)));
      System.out.printf(
          "groups=%d rows=%d empty_disk=%b voter_after=%dms%n",
          groupCount, writtenCount.get(), isDiskEmpty, duration.toMillis());
    }
  }

  private boolean isVoter(int nodeId, int groupId) {
    Replica replica = replicas.get(nodeId).get(groupId);
    State state =
        CompletableFuture.supplyAsync(
                () -> replica.group().getStatus().state(), replica.scheduler())
            .join();
    return state == State.FOLLOWER || state == State.LEADER;
  }

  private static Duration measureWait(Callable<Boolean> condition) {
    long startNanos = System.nanoTime();
    await().atMost(TIMEOUT).until(condition);
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }
}

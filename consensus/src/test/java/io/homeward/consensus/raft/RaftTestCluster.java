package io.homeward.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.StringValue;
import io.homeward.common.Futures;
import io.homeward.common.WallClock;
import io.homeward.consensus.ConsensusSettings;
import io.homeward.consensus.EntryContext;
import io.homeward.consensus.GroupOptions;
import io.homeward.consensus.GroupStatus;
import io.homeward.consensus.LogPositions;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.consensus.WitnessReport;
import io.homeward.consensus.disk.DiskCopies;
import io.homeward.consensus.jraft.JraftRuntime;
import io.homeward.protocol.consensus.LogPosition;
import io.homeward.protocol.consensus.RaftRequest;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcException;
import io.homeward.rpc.TrafficClass;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.awaitility.core.ConditionFactory;

/** One group on real hosts, sockets and disks in this process, with a record of its writes. */
final class RaftTestCluster implements AutoCloseable {
  static final List<Integer> FIVE_NODES = List.of(1, 2, 3, 4, 5);

  private static final int GROUP_ID = 7;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Set<GroupStatus.State> VOTING_STATES =
      Set.of(GroupStatus.State.LEADER, GroupStatus.State.FOLLOWER);
  private static final ConsensusSettings SETTINGS =
      new ConsensusSettings(
          Duration.ofMillis(500), Duration.ZERO, 16 << 10, 8 << 20, 1 << 20, Optional.empty());

  private record Node(
      LoopbackNetwork.Node process, ReplicatedGroup<StringValue, EntryContext> group) {}

  private final Path directory;
  private final LoopbackNetwork network = new LoopbackNetwork();
  private final Map<Integer, Node> nodes = new ConcurrentSkipListMap<>();
  private final Map<Integer, Throwable> fatalErrors = new ConcurrentHashMap<>();
  private final List<String> acknowledgedValues = new ArrayList<>();
  private final Set<String> concurrentValues = ConcurrentHashMap.newKeySet();
  private volatile LogPosition witnessedCommit = LogPosition.getDefaultInstance();
  private volatile boolean isWitnessReachable = true;
  private volatile boolean hasDivergedCommit;
  private List<Integer> placement = FIVE_NODES;
  private int writeCount;

  RaftTestCluster(Path directory) {
    this.directory = directory;
  }

  static ConditionFactory awaitWithTimeout() {
    return await().pollInterval(Duration.ofMillis(20)).atMost(TIMEOUT);
  }

  /** Starts five voters of a new group, and returns their leader. */
  int createGroup() {
    FIVE_NODES.forEach(nodeId -> startNode(nodeId, true));
    writeValues(1);
    return awaitVoters(FIVE_NODES);
  }

  void startNode(int nodeId, boolean mayCreate) {
    LoopbackNetwork.Node process =
        network.startNode(
            nodeId, getDirectory(nodeId), SETTINGS, failure -> fatalErrors.put(nodeId, failure));

    var group =
        process
            .host()
            .openGroup(
                new GroupOptions(GROUP_ID, placement, mayCreate),
                process.loops().getScheduler(nodeId),
                new ListStateMachine());
    process
        .loops()
        .getScheduler(nodeId)
        .execute(
            () ->
                group.setCommitWitness(
                    () ->
                        CompletableFuture.completedFuture(
                            new WitnessReport(
                                witnessedCommit,
                                isWitnessReachable,
                                hasDivergedCommit,
                                Set.of(witnessedCommit)))));
    nodes.put(nodeId, new Node(process, group));
  }

  /** Sets the voters in the options of the nodes that start from now on. */
  void setPlacement(List<Integer> nodeIds) {
    placement = nodeIds;
  }

  WallClock getWallClock(int nodeId) {
    return network.getWallClock(nodeId);
  }

  void witnessCommit(EntryContext entry) {
    witnessedCommit = LogPositions.create(entry.term(), entry.index());
  }

  void witnessCommit(EntryContext entry, long segmentId) {
    witnessCommit(entry);
    witnessedCommit = witnessedCommit.toBuilder().setSegmentId(segmentId).build();
  }

  void witnessDivergedCommit() {
    hasDivergedCommit = true;
  }

  void setWitnessReachable(boolean isReachable) {
    isWitnessReachable = isReachable;
  }

  /** Returns whether a Raft message of {@code nodeId} has just reached {@code targetNodeId}. */
  boolean isConnected(int nodeId, int targetNodeId) {
    LoopbackNetwork.Node process = nodes.get(nodeId).process();
    return process
        .rpc()
        .getClient(process.consensusLoop().getScheduler(0))
        .call(
            targetNodeId,
            JraftRuntime.RAFT_METHOD,
            RaftRequest.getDefaultInstance(),
            new CallOptions(TrafficClass.CONSENSUS, TIMEOUT))
        .handle(
            (_, failure) ->
                Futures.unwrap(failure) instanceof RpcException refusal
                    && refusal.getReason() == RpcException.Reason.REMOTE_ERROR)
        .join();
  }

  void stopNode(int nodeId) {
    network.stopNode(nodes.remove(nodeId).process());
  }

  /** Runs {@code task} on every node's event loops, except that of the Raft messages. */
  void occupyLoops(Runnable task) {
    nodes
        .values()
        .forEach(
            node -> node.process().loops().getSchedulers().forEach(loop -> loop.execute(task)));
  }

  /** Blocks the thread of the node's Raft messages for {@code duration}, and waits as long. */
  void pauseMessages(int nodeId, Duration duration) {
    CompletableFuture.runAsync(
            () -> Uninterruptibles.sleepUninterruptibly(duration),
            nodes.get(nodeId).process().consensusLoop().getScheduler(0))
        .join();
  }

  Path getDirectory(int nodeId) {
    return directory.resolve("node" + nodeId);
  }

  Path getDivergedDirectory(int nodeId) {
    return getDirectory(nodeId).resolve("diverged");
  }

  void deleteDisk(int nodeId) throws IOException {
    MoreFiles.deleteRecursively(getDirectory(nodeId));
  }

  void backUpDisk(int nodeId) throws IOException {
    DiskCopies.copyTree(getDirectory(nodeId), directory.resolve("backup" + nodeId));
  }

  /** Restores the backup so that the node cannot detect it, like a snapshot of the device. */
  void restoreDisk(int nodeId) throws IOException {
    restoreFileCopy(nodeId);
    DiskCopies.removeMarkers(getDirectory(nodeId));
  }

  void restoreFileCopy(int nodeId) throws IOException {
    deleteDisk(nodeId);
    Files.move(directory.resolve("backup" + nodeId), getDirectory(nodeId));
  }

  /** Cuts {@code nodeIds} off from the others. Writes and reads use only the others. */
  void isolate(Integer... nodeIds) {
    network.isolate(Set.of(nodeIds));
  }

  void delayResponses(RaftRequest.Kind kind, Duration delay) {
    network.delayResponses(kind, delay);
  }

  <T> CompletableFuture<T> callAsync(
      int nodeId,
      Function<ReplicatedGroup<StringValue, EntryContext>, CompletableFuture<T>> operation) {
    Node node = nodes.get(nodeId);
    return Futures.startOn(
            node.process().loops().getScheduler(nodeId), () -> operation.apply(node.group()))
        .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  /** Retries {@code operation}, which must be idempotent, until a leader completes it. */
  <T> T callLeader(
      Function<ReplicatedGroup<StringValue, EntryContext>, CompletableFuture<T>> operation) {
    return awaitWithTimeout()
        .ignoreException(CompletionException.class)
        .until(() -> Optional.ofNullable(callAsync(awaitLeader(), operation).join()), _ -> true)
        .orElse(null);
  }

  GroupStatus getStatus(int nodeId) {
    return callAsync(nodeId, group -> CompletableFuture.completedFuture(group.getStatus())).join();
  }

  List<Integer> listLeaders() {
    return nodes.entrySet().stream()
        .filter(node -> node.getValue().group().getLeadership().isLeader())
        .map(Map.Entry::getKey)
        .filter(nodeId -> !network.isIsolated(nodeId))
        .toList();
  }

  int awaitLeader() {
    return awaitWithTimeout().until(this::listLeaders, leaders -> !leaders.isEmpty()).getFirst();
  }

  /** Waits until exactly {@code nodeIds} are live voters, and returns their leader. */
  int awaitVoters(List<Integer> nodeIds) {
    return awaitWithTimeout()
        .until(() -> findLeaderOfVoters(nodeIds), Optional::isPresent)
        .orElseThrow();
  }

  /** Asks the leader last: until a restarted node joins, its old identity may count as live. */
  private Optional<Integer> findLeaderOfVoters(List<Integer> nodeIds) {
    if (!nodeIds.stream().allMatch(id -> VOTING_STATES.contains(getStatus(id).state()))) {
      return Optional.empty();
    }
    return Optional.of(getStatus(awaitLeader()))
        .filter(
            status ->
                status.state() == GroupStatus.State.LEADER
                    && status.voterNodeIds().equals(nodeIds)
                    && status.unavailableNodeIds().isEmpty())
        .map(status -> status.leadership().leaderNodeId());
  }

  /** Proposes {@code count} new values to each supposed leader, and does not wait. */
  void startWrites(int count) {
    for (int leader : listLeaders()) {
      proposeValues(leader, count).thenAccept(concurrentValues::addAll);
    }
  }

  /** Proposes new values concurrently, and further ones until {@code count} are acknowledged. */
  void writeValues(int count) {
    int expectedCount = acknowledgedValues.size() + count;
    awaitWithTimeout()
        .until(
            () -> {
              int missingCount = expectedCount - acknowledgedValues.size();
              acknowledgedValues.addAll(proposeValues(awaitLeader(), missingCount).join());
              return acknowledgedValues.size() == expectedCount;
            });
  }

  /** Returns the acknowledged values, in the order in which they were proposed. */
  private CompletableFuture<List<String>> proposeValues(int nodeId, int count) {
    List<CompletableFuture<Optional<String>>> writes = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      String value = "%0100d".formatted(writeCount++);
      writes.add(
          callAsync(nodeId, group -> group.propose(StringValue.of(value)))
              .handle((_, failure) -> Optional.of(value).filter(_ -> failure == null)));
    }
    return Futures.collectAll(writes)
        .thenApply(results -> results.stream().flatMap(Optional::stream).toList());
  }

  void forgetWrites(int count) {
    acknowledgedValues
        .subList(acknowledgedValues.size() - count, acknowledgedValues.size())
        .clear();
  }

  /** Checks that the leader has every acknowledged value once, and that {@code nodeIds} agree. */
  void assertConsistent(List<Integer> nodeIds) {
    writeValues(1);
    Set<String> missingValues = new HashSet<>(concurrentValues);
    List<String> expected = callLeader(group -> group.read(ListStateMachine::listValues));
    expected.forEach(missingValues::remove);
    assertThat(missingValues).isEmpty();
    assertThat(expected).doesNotHaveDuplicates().containsSubsequence(acknowledgedValues);
    for (int nodeId : nodeIds) {
      awaitWithTimeout().until(() -> listLocalValues(nodeId).equals(expected));
    }
  }

  List<String> listLocalValues(int nodeId) {
    return callAsync(
            nodeId,
            group ->
                CompletableFuture.completedFuture(
                    ListStateMachine.listValues(group.getLocalState())))
        .join();
  }

  @Override
  public void close() {
    List.copyOf(nodes.keySet()).forEach(this::stopNode);
    assertThat(fatalErrors).isEmpty();
  }
}

package io.homeward.consensus.jraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcResponseClosureAdapter;
import com.google.common.collect.Comparators;
import io.homeward.common.Scheduler;
import io.homeward.consensus.ConsensusException;
import io.homeward.consensus.disk.DiskException;
import io.homeward.consensus.disk.GroupDisk;
import io.homeward.protocol.consensus.Member;
import io.homeward.protocol.consensus.RaftRequest;
import io.homeward.protocol.consensus.RaftResponse;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A JRaft node that runs under one {@link Member} identity, once. Any thread may call it. Its
 * futures complete on arbitrary threads.
 */
public final class RaftNode {
  static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(100);

  private static final Duration SNAPSHOT_INSTALL_TIMEOUT = Duration.ofHours(6);

  private final JraftRuntime runtime;
  private final Member member;
  private final GroupDisk disk;
  private final RaftListener listener;
  private final NodeImpl node;
  private final ListenerStateMachine stateMachine;
  private final RaftSender.RoutedNodeOptions options;
  private final ElectionSchedule elections;
  private final SharedLogServices storage;
  private final RaftReceiver receiver;
  private final ReadIndexRequest readIndexRequest;

  /** Held for reading while a request may touch the disk, which is closed after {@link #stop}. */
  private final ReadWriteLock stopLock = new ReentrantReadWriteLock();

  private final RunningTasks blockingRequests = new RunningTasks();
  private final MessageGaps gaps = new MessageGaps();
  private volatile Duration requestedTimeout = Duration.ZERO;
  private volatile @Nullable NodeQueues queues;
  private volatile boolean isStopped;

  public RaftNode(
      JraftRuntime runtime,
      int groupId,
      Member member,
      GroupDisk disk,
      RaftListener listener,
      MeterRegistry meters) {
    this.runtime = runtime;
    this.member = member;
    this.disk = disk;
    this.listener = listener;
    node = new NodeImpl(runtime.getGroupName(groupId), Members.toPeerId(member));
    elections = new ElectionSchedule(node);
    receiver = new RaftReceiver(node, disk, elections, listener::isApplyQueueFull);
    readIndexRequest =
        ReadIndexRequest.newBuilder()
            .setGroupId(node.getGroupId())
            .setServerId(node.getServerId().toString())
            .build();
    options =
        new RaftSender.RoutedNodeOptions(
            runtime, groupId, listener::isStalled, this::listVoters, this::recordMessage);
    stateMachine = new ListenerStateMachine(member.getNodeId(), listener);
    options.setFsm(stateMachine);
    storage = new SharedLogServices(disk.getLog(), listener::onFailure, meters);
    options.setServiceFactory(storage);
    options.setSnapshotUri(disk.getSnapshotDirectory().toString());
    options.setSnapshotIntervalSecs(0);
    options.setRpcInstallSnapshotTimeout((int) SNAPSHOT_INSTALL_TIMEOUT.toMillis());
    options.setRpcProcessorThreadPoolSize(3);
    options.setDisableCli(true);
    options.setRaftOptions(createRaftOptions());
  }

  private static RaftOptions createRaftOptions() {
    var raftOptions = new RaftOptions();
    raftOptions.setSync(true);
    raftOptions.setSyncMeta(true);
    raftOptions.setEnableLogEntryChecksum(true);

    raftOptions.setDisruptorBufferSize(1024);
    raftOptions.setMaxByteCountPerRpc(JraftRuntime.SNAPSHOT_CHUNK_BYTES);
    raftOptions.setOpenStatistics(false);
    // Together they bound what a catch-up reads in one task of the network thread.
    raftOptions.setMaxBodySize(128 << 10);
    raftOptions.setMaxReplicatorInflightMsgs(16);
    return raftOptions;
  }

  /** Blocks until the node has loaded its snapshot. It is in no configuration yet. */
  public void start(Duration electionTimeout) throws IOException {
    requestedTimeout = electionTimeout;
    options.setElectionTimeoutMs((int) electionTimeout.toMillis());
    deriveIntervals(electionTimeout);
    NodeManager.getInstance().addAddress(node.getServerId().getEndpoint());
    if (!ScopedValue.where(SleepingTimerFactory.NANOS_UNTIL_ELECTION, elections::getRemainingNanos)
        .call(() -> node.init(options))) {
      stop();
      throw new DiskException(
          DiskException.Kind.UNEXPLAINED,
          "JRaft cannot start " + node.getNodeId() + "; see its log messages",
          null);
    }
    queues = new NodeQueues(runtime, node, storage, stateMachine::isLeading);
    stateMachine.markStarted();
    runtime.getLeaderWatch().addSchedule(elections);
  }

  /** Blocks until the node acknowledges nothing more and has finished with the disk. */
  public void stop() {
    synchronized (this) {
      isStopped = true;
    }
    runtime.getLeaderWatch().removeSchedule(elections);
    node.shutdown();
    try {
      node.join();
    } catch (InterruptedException e) {
      throw new IllegalStateException("Interrupted while stopping " + node.getNodeId(), e);
    }
    Optional.ofNullable(queues).ifPresent(NodeQueues::close);
    blockingRequests.interruptAll();
    stopLock.writeLock().lock();
    try {
      NodeManager.getInstance().removeAddress(node.getServerId().getEndpoint());
    } finally {
      stopLock.writeLock().unlock();
    }
  }

  /** Makes this node, and no other, a candidate among {@code voters}. Blocks. */
  public void campaign(List<Member> voters) throws IOException {
    Status status = node.resetPeers(new Configuration(Members.toPeerIds(voters)));
    if (!status.isOk()) {
      throw new IOException("JRaft refused the resumed configuration: " + status);
    }
    String self = node.getServerId().toString();
    node.handleTimeoutNowRequest(
        TimeoutNowRequest.newBuilder()
            .setGroupId(node.getGroupId())
            .setServerId(self)
            .setPeerId(self)
            .setTerm(disk.getLog().getTerm())
            .build(),
        RaftReceiver.createClosure(new CompletableFuture<>()));
  }

  /** Call it on the thread that has read {@code request}, which keeps appends in order. */
  public CompletableFuture<RaftResponse> handleRequest(RaftRequest request) {
    var response = new CompletableFuture<RaftResponse>();
    if (listener.isStalled()) {
      response.completeExceptionally(
          new ConsensusException(ConsensusException.Reason.REFUSED, "The replica is stalled"));
    } else if (request.getKind() == RaftRequest.Kind.KIND_APPEND_ENTRIES) {
      recordMessage();
      var acknowledgement = new CompletableFuture<RaftResponse>();
      receiver.handleRequest(request, acknowledgement);
      return acknowledgement.isDone()
          ? acknowledgement
          : acknowledgement.whenCompleteAsync(
              (_, _) -> {}, runtime.getLogWriter().getAcknowledgementExecutor());
    } else {
      runtime
          .getBlockingExecutor()
          .execute(() -> blockingRequests.runTask(() -> handleBlockingRequest(request, response)));
    }
    return response;
  }

  private void handleBlockingRequest(
      RaftRequest request, CompletableFuture<RaftResponse> response) {
    stopLock.readLock().lock();
    try {
      if (isStopped) {
        response.completeExceptionally(new IOException("The replica has stopped"));
      } else {
        receiver.handleRequest(request, response);
      }
    } finally {
      stopLock.readLock().unlock();
    }
  }

  public Member getMember() {
    return member;
  }

  /**
   * {@code proposal} runs only on a failure, and not after {@link #stop}. A success arrives with
   * the committed entry.
   *
   * @param caller the current scheduler, whose other proposals and reads share packets with this
   *     one
   */
  public void propose(Scheduler caller, long expectedTerm, byte[] data, Closure proposal) {
    runtime
        .getNetworkInbox()
        .addTask(
            caller,
            () -> {
              if (!isStopped) {
                node.apply(new Task(ByteBuffer.wrap(data), proposal, expectedTerm));
              }
            });
  }

  /** Returns whether a majority, asked after this call, still follows this node in {@code term}. */
  public CompletableFuture<Boolean> confirmLeadership(Scheduler caller, long term) {
    var isConfirmed = new CompletableFuture<Boolean>();
    runtime.getNetworkInbox().addTask(caller, () -> sendHeartbeats(term, isConfirmed));
    return isConfirmed;
  }

  private void sendHeartbeats(long term, CompletableFuture<Boolean> isConfirmed) {
    node.handleReadIndexRequest(
        readIndexRequest,
        new RpcResponseClosureAdapter<ReadIndexResponse>() {
          @Override
          public void run(Status status) {
            isConfirmed.complete(
                status.isOk() && getResponse().getSuccess() && disk.getLog().getTerm() == term);
          }
        });
  }

  /**
   * Call it about once a second, after {@link #start}. An unchanged value restarts no timer. The
   * timeout is longer while {@link MessageGaps} demands it.
   */
  public void setElectionTimeout(Duration electionTimeout) {
    elections.updateTurn();
    requestedTimeout = electionTimeout;
    applyElectionTimeout();
  }

  private void recordMessage() {
    if (gaps.recordMessage(
        System.nanoTime(), requestedTimeout.toNanos(), elections.getTimeoutNanos())) {
      // Without CPU, the group's scheduler may not call again for seconds.
      runtime.getBlockingExecutor().execute(this::applyElectionTimeout);
    }
  }

  private synchronized void applyElectionTimeout() {
    Duration electionTimeout =
        Comparators.max(requestedTimeout, gaps.getMinTimeout(System.nanoTime()));
    int timeoutMillis = (int) electionTimeout.toMillis();
    if (timeoutMillis != options.getElectionTimeoutMs() && !isStopped) {
      deriveIntervals(electionTimeout);
      NodeTimers.resetTimers(node, timeoutMillis);
    }
  }

  private void deriveIntervals(Duration electionTimeout) {
    elections.setTimeout(electionTimeout);
    options
        .getRaftOptions()
        .setMaxElectionDelayMs((int) ElectionSchedule.getJitter(electionTimeout).toMillis());
    // Heartbeats must suit a follower whose timeout is shorter than the leader's.

    long factor = Math.max(5, electionTimeout.dividedBy(HEARTBEAT_INTERVAL));
    options.getRaftOptions().setElectionHeartbeatFactor((int) factor);
  }

  /** Returns the voters of the latest configuration in the log, committed or not. */
  public List<Member> listVoters() {
    return Members.fromPeerIds(node.getCurrentConf().getPeers());
  }

  public List<Member> listLearners() {
    return Members.fromPeerIds(node.getCurrentConf().getLearners());
  }

  /** Returns the voters that answered within the election timeout, or none on a follower. */
  public List<Member> listLiveVoters() {
    try {
      return Members.fromPeerIds(node.listAlivePeers());
    } catch (IllegalStateException notLeader) {
      return List.of();
    }
  }

  public List<Integer> listLaggingNodeIds() {
    return options.listLaggingNodeIds();
  }

  public CompletableFuture<Void> addVoter(Member voter) {
    return runOperation(done -> node.addPeer(Members.toPeerId(voter), done));
  }

  public CompletableFuture<Void> removeVoter(Member voter) {
    return runOperation(done -> node.removePeer(Members.toPeerId(voter), done));
  }

  public CompletableFuture<Void> setLearners(List<Member> learners) {
    List<PeerId> peers = Members.toPeerIds(learners);
    return runOperation(
        done -> {
          if (peers.isEmpty()) {
            node.removeLearners(node.listLearners(), done);
          } else {
            node.resetLearners(peers, done);
          }
        });
  }

  public CompletableFuture<Void> transferLeadership(Member voter) {
    // JRaft waits until the voter has every entry.
    runtime.getNetworkScheduler().execute(runtime.getAppendDispatcher()::flushAll);
    return runOperation(done -> done.run(node.transferLeadershipTo(Members.toPeerId(voter))));
  }

  public CompletableFuture<Void> takeSnapshot() {
    return runOperation(node::snapshot);
  }

  private CompletableFuture<Void> runOperation(Consumer<Closure> operation) {
    var result = new CompletableFuture<Status>();
    return CompletableFuture.runAsync(
            () -> operation.accept(result::complete), runtime.getBlockingExecutor())
        .thenCompose(_ -> result)
        .handle(
            (status, failure) -> {
              if (failure != null || !status.isOk()) {
                throw new ConsensusException(
                    ConsensusException.Reason.REFUSED,
                    String.valueOf(failure == null ? status : failure));
              }
              return null;
            });
  }
}

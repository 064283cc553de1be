package io.homeward.consensus.jraft;

import com.alipay.sofa.jraft.storage.impl.LogManagerImpl;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotCopier;
import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import io.homeward.common.Scheduler;
import io.homeward.protocol.consensus.RaftRequest;
import io.homeward.protocol.consensus.RaftResponse;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.auth.Callers;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads and the network that the JRaft nodes of one host share. */
public final class JraftRuntime {
  public static final RpcMethod<RaftRequest, RaftResponse> RAFT_METHOD =
      new RpcMethod<>(
          100, "consensus.raft", Callers.INDEX_NODES, RaftRequest.parser(), RaftResponse.parser());

  static final int SNAPSHOT_CHUNK_BYTES = 1 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(JraftRuntime.class);
  private static final AtomicInteger HOST_COUNT = new AtomicInteger();
  private static final int MAX_BLOCKING_THREAD_COUNT = 2048;

  /**
   * Recognizes the lambdas with which the log manager wakes a replicator, by the waiter that they
   * capture. Its other task, at a shutdown, blocks while the queue of a stalled disk is full.
   */
  private static final ClassValue<Boolean> IS_REPLICATOR_WAKE_UP =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> taskClass) {
          return taskClass.getNestHost() == LogManagerImpl.class
              && Arrays.stream(taskClass.getDeclaredFields())
                  .anyMatch(field -> field.getType().getSimpleName().equals("WaitMeta"));
        }
      };

  static {
    // JRaft sizes its static pools by the core count, and we use few of them.
    System.setProperty("jraft.available_processors", "1");
    System.setProperty("jraft.append.entries.threads.send", "1");
    // JRaft reads a chunk into a buffer that it grows by this step, copying it each time.
    System.setProperty("jraft.byte_buf.size", Integer.toString(SNAPSHOT_CHUNK_BYTES));
    // JRaft's messages were generated before protobuf 22. Only authenticated peers can send them.
    System.setProperty("com.google.protobuf.use_unsafe_pre22_gencode", "true");
  }

  private final int hostNumber = HOST_COUNT.incrementAndGet();
  private final RpcClient rpcClient;
  private final LogThread logThread;
  private final NetworkInbox networkInbox;
  private final LogWriter logWriter;
  private final LeaderWatch leaderWatch;
  private final AppendDispatcher appendDispatcher;
  private final ThreadPoolExecutor blockingExecutor = new GroupThreadPool();
  private final Map<Integer, String> groupNames = new ConcurrentHashMap<>();

  public JraftRuntime(RpcClient rpcClient, LogThread logThread) {
    this.logThread = logThread;
    this.rpcClient = rpcClient;
    leaderWatch = new LeaderWatch(rpcClient);
    networkInbox = new NetworkInbox(rpcClient.getScheduler());
    logWriter = new LogWriter(logThread.scheduler(), rpcClient.getScheduler(), networkInbox);
    appendDispatcher = new AppendDispatcher(rpcClient.getScheduler(), logWriter::getRoundAgeNanos);
    rpcClient.getScheduler().execute(SlicedCrc64::install);
    logThread.scheduler().execute(SlicedCrc64::install);
  }

  /** Returns the class of the calls that carry log entries. */
  TrafficClass getEntryTrafficClass() {
    return logThread.isUsedByPeers().getAsBoolean()
        ? TrafficClass.LOG_ENTRIES
        : TrafficClass.CONSENSUS;
  }

  /** Opens the connections that an election and the new leader's first entries need. */
  public void keepConnected(int nodeId) {
    rpcClient.keepConnected(nodeId, TrafficClass.CONSENSUS);
    rpcClient.keepConnected(nodeId, getEntryTrafficClass());
  }

  LeaderWatch getLeaderWatch() {
    return leaderWatch;
  }

  NetworkInbox getNetworkInbox() {
    return networkInbox;
  }

  LogWriter getLogWriter() {
    return logWriter;
  }

  AppendDispatcher getAppendDispatcher() {
    return appendDispatcher;
  }

  public RpcClient getRpcClient() {
    return rpcClient;
  }

  /** Returns the thread that sends all requests, and receives all but those with entries. */
  public Scheduler getNetworkScheduler() {
    return rpcClient.getScheduler();
  }

  /** Returns threads for tasks that wait for the disk or for each other. They end when idle. */
  public Executor getBlockingExecutor() {
    return blockingExecutor;
  }

  /** JRaft keeps thread pools in a static map by this name, which no receiver compares. */
  String getGroupName(int groupId) {
    return groupNames.computeIfAbsent(
        groupId,
        _ -> {
          String name = "group" + groupId + "-" + hostNumber;
          ThreadPoolsFactory.registerThreadPool(name, blockingExecutor);
          return name;
        });
  }

  private final class GroupThreadPool extends ThreadPoolExecutor {
    GroupThreadPool() {
      super(
          0,
          MAX_BLOCKING_THREAD_COUNT,
          10,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          Thread.ofPlatform().daemon().name("raft-blocking-", 1).factory());
    }

    @Override
    protected void beforeExecute(Thread thread, Runnable task) {
      SlicedCrc64.install();
    }

    @Override
    public Future<?> submit(Runnable task) {
      if (IS_REPLICATOR_WAKE_UP.get(task.getClass())) {
        // One task per follower and entry, which only builds a request. Running it on the thread
        // that sends the request saves four thread switches per entry.
        return CompletableFuture.runAsync(task, getNetworkScheduler());
      }
      if (task.getClass().getNestHost() == LocalSnapshotCopier.class) {
        var download = new UncancellableTask(task);
        execute(download);
        return download;
      }
      return super.submit(task);
    }
  }

  /**
   * JRaft does not wait for a snapshot download whose future it has cancelled, so the download
   * could delete the files of its successor. It ends promptly by its own flag as well.
   */
  private static final class UncancellableTask extends FutureTask<Boolean> {
    UncancellableTask(Runnable task) {
      super(task, true);
    }

    /** An exception from the future would leave JRaft waiting for the download forever. */
    @Override
    protected void setException(Throwable failure) {
      LOG.warn("A snapshot download failed", failure);
      set(false);
    }

    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
      return false;
    }
  }
}

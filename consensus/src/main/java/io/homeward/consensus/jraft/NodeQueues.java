package io.homeward.consensus.jraft;

import static io.homeward.consensus.jraft.PrivateFields.readField;

import com.alipay.sofa.jraft.FSMCaller;
import com.alipay.sofa.jraft.ReadOnlyService;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.storage.LogManager;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * Runs the three queues between a proposal and its result on the host's shared threads. JRaft has a
 * thread for each queue of each group, and waking those costs more than their work.
 */
final class NodeQueues {
  private final JraftRuntime runtime;
  private final BooleanSupplier isLeading;
  private final LogWriter.GroupQueue logEvents;
  private final EventQueue stateMachineEvents;
  private final EventQueue proposals;
  private final AtomicBoolean isDeliveryScheduled = new AtomicBoolean();

  /**
   * Blocks. {@code node} must be initialized, and must not have received a request.
   *
   * @param isLeading whether the state machine has received all entries of earlier terms, and leads
   */
  NodeQueues(
      JraftRuntime runtime, NodeImpl node, SharedLogServices storage, BooleanSupplier isLeading) {
    this.runtime = runtime;
    this.isLeading = isLeading;
    logEvents =
        runtime.getLogWriter().addGroup(readField(node, "logManager", LogManager.class), storage);
    stateMachineEvents =
        new EventQueue(
            readField(node, "fsmCaller", FSMCaller.class), "disruptor", this::scheduleDelivery);
    proposals = new EventQueue(node, "applyDisruptor", this::runProposals);
    stateMachineEvents.replaceRing("taskQueue");
    proposals.replaceRing("applyQueue");
    // Only reads that we never start wait in this service, yet it polls for them.
    readField(
            readField(node, "readOnlyService", ReadOnlyService.class),
            "scheduledExecutorService",
            ExecutorService.class)
        .shutdown();
  }

  /** Blocks until no event runs. Call it after the node has shut down. */
  void close() {
    proposals.close();
    logEvents.close();
    stateMachineEvents.close();
  }

  /** The publisher holds no lock, and appending an entry does not wait for the disk. */
  private void runProposals() {
    synchronized (proposals) {
      proposals.runEvents(proposals.listEvents().size());
    }
  }

  private void scheduleDelivery() {
    if (!isDeliveryScheduled.compareAndSet(false, true)) {
      return;
    }
    if (isLeading.getAsBoolean() && runtime.getNetworkScheduler().isCurrentThread()) {
      runtime.getNetworkScheduler().execute(this::deliverOwnCommits);
    } else {
      runtime.getBlockingExecutor().execute(this::deliverAllEvents);
    }
  }

  /** A leader's own entries are in memory and need no parsing. Any other event may block. */
  private void deliverOwnCommits() {
    List<Object> events = stateMachineEvents.listEvents();
    if (isLeading.getAsBoolean() && events.stream().allMatch(NodeQueues::isCommit)) {
      deliverEvents(events.size());
    } else {
      runtime.getBlockingExecutor().execute(this::deliverAllEvents);
    }
  }

  private void deliverAllEvents() {
    deliverEvents(stateMachineEvents.listEvents().size());
  }

  private void deliverEvents(int eventCount) {
    stateMachineEvents.runEvents(eventCount);
    isDeliveryScheduled.set(false);
    if (stateMachineEvents.hasEvents()) {
      scheduleDelivery();
    }
  }

  private static boolean isCommit(Object event) {
    return readField(event, "type", Enum.class).name().equals("COMMITTED");
  }
}

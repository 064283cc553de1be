package io.homeward.consensus.testing;

import com.google.protobuf.MessageLite;
import io.homeward.common.Scheduler;
import io.homeward.consensus.GroupHost;
import io.homeward.consensus.GroupOptions;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.consensus.StateMachine;
import io.homeward.consensus.membership.Lineage;
import io.homeward.consensus.store.KeyValueReader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A model of consensus for single-threaded tests and the simulation. Each group has one log, and
 * each replica applies it to its own store, from the start after every opening.
 *
 * <p>By default the first voter to open a group leads it, and one running voter is enough for
 * progress. With a {@link Connectivity}, a leader commits and reads only while it reaches a
 * majority, a deposed leader learns of it late, and a group that loses its majority resumes.
 */
public final class InMemoryConsensus {
  /** The state of the network between the replicas. */
  @FunctionalInterface
  public interface Connectivity {
    boolean canSend(int sourceNodeId, int targetNodeId);

    /** A commit or a read waits for the round trips from the leader to a majority. */
    default Duration getRoundTrip(int firstNodeId, int secondNodeId) {
      return Duration.ZERO;
    }
  }

  private static final Duration DEFAULT_COMMIT_DELAY = Duration.ofMillis(2);

  private final @Nullable Connectivity connectivity;
  private final Scheduler scheduler;
  private final Duration commitDelay;
  private final Map<Integer, InMemoryLog> logs = new TreeMap<>();
  private UnaryOperator<MessageLite> commandRewriter = UnaryOperator.identity();

  /** {@code scheduler} must not be one that is stopped or paused. */
  public InMemoryConsensus(Scheduler scheduler) {
    this(scheduler, DEFAULT_COMMIT_DELAY);
  }

  public InMemoryConsensus(Scheduler scheduler, Duration commitDelay) {
    this(scheduler, commitDelay, null);
  }

  public InMemoryConsensus(Scheduler scheduler, Connectivity connectivity) {
    this(scheduler, DEFAULT_COMMIT_DELAY, connectivity);
  }

  private InMemoryConsensus(
      Scheduler scheduler, Duration commitDelay, @Nullable Connectivity connectivity) {
    this.connectivity = connectivity;
    this.scheduler = scheduler;
    this.commitDelay = commitDelay;
  }

  public GroupHost createHost(int nodeId) {
    return new GroupHost() {
      @Override
      public <C extends MessageLite, R> ReplicatedGroup<C, R> openGroup(
          GroupOptions options, Scheduler groupScheduler, StateMachine<C, R> stateMachine) {
        InMemoryLog log =
            logs.computeIfAbsent(
                options.groupId(),
                _ -> new InMemoryLog(scheduler, commitDelay, connectivity, options.voterNodeIds()));
        var replica =
            new InMemoryReplica<>(
                nodeId,
                log,
                groupScheduler,
                stateMachine,
                command -> commandRewriter.apply(command));
        log.addReplica(nodeId, replica);
        return replica;
      }
    };
  }

  /** Replaces each proposed command, as the leader of another release would have made it. */
  public void setCommandRewriter(UnaryOperator<MessageLite> rewriter) {
    commandRewriter = rewriter;
  }

  /** Stops the replicas of {@code nodeId}. Other voters take over the groups that it led. */
  public void stopNode(int nodeId) {
    logs.values().forEach(log -> log.removeReplica(nodeId));
  }

  /**
   * Starts a term led by {@code nodeId}, if it has a quorum. The older half of the commands in
   * flight is committed and the rest is lost; all of them fail with an unknown outcome.
   */
  public void electLeader(int groupId, int nodeId) {
    getLog(groupId).electLeader(nodeId);
  }

  /** Sets the target voters, as a group's leader does. */
  public void setVoters(int groupId, List<Integer> nodeIds) {
    getLog(groupId).setVoters(nodeIds);
  }

  /** Takes the quorum from a group, which deposes its leader, or gives it back. */
  public void setAvailable(int groupId, boolean isAvailable) {
    getLog(groupId).setAvailable(isAvailable);
  }

  /** A stalled follower counts towards the quorum, but applies no entry. */
  public void setStalled(int groupId, int nodeId, boolean isStalled) {
    getLog(groupId).setStalled(nodeId, isStalled);
  }

  /** Returns the number of commands that a group has committed. */
  public int getCommitCount(int groupId) {
    return getLog(groupId).getCommittedEntries().size();
  }

  /**
   * Resumes a group from disks that hold only its first {@code keptCommitCount} commands. If that
   * loses any, the group's nodes must be stopped. The term continues from the last kept command, so
   * it may repeat one of the lost history.
   */
  public void resumeGroup(int groupId, int keptCommitCount, boolean isForced) {
    getLog(groupId).resume(keptCommitCount, isForced);
  }

  public Lineage getLineage(int groupId) {
    return getLog(groupId).getLineage();
  }

  /** Returns the true leader, or {@link io.homeward.consensus.Leadership#NO_LEADER}. */
  public int getLeaderNodeId(int groupId) {
    return getLog(groupId).getLeaderNodeId();
  }

  /** Returns the rows of the running replica that has applied the most, to check invariants. */
  public KeyValueReader getLatestState(int groupId) {
    return getLog(groupId).getLatestState();
  }

  private InMemoryLog getLog(int groupId) {
    return Objects.requireNonNull(logs.get(groupId), "No replica has opened groupId=" + groupId);
  }
}

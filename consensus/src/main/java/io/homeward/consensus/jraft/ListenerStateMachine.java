package io.homeward.consensus.jraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.EnumOutter.ErrorType;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.util.Utils;
import io.homeward.consensus.Leadership;
import io.homeward.consensus.disk.DiskException;
import io.homeward.consensus.disk.SnapshotFiles;
import io.homeward.consensus.jraft.RaftListener.CommittedEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Translates JRaft's callbacks for a {@link RaftListener}. */
final class ListenerStateMachine extends StateMachineAdapter {

  /** Keeps a replay from occupying the scheduler in one long task. */
  private static final int MAX_DELIVERY_BYTES = 64 << 10;

  private final int nodeId;
  private final RaftListener listener;
  private volatile boolean isStarted;
  private volatile boolean isLeading;
  private long term;

  ListenerStateMachine(int nodeId, RaftListener listener) {
    this.nodeId = nodeId;
    this.listener = listener;
  }

  @Override
  public void onApply(Iterator iterator) {
    while (iterator.hasNext()) {
      List<CommittedEntry> entries = new ArrayList<>();
      for (int byteCount = 0; iterator.hasNext() && byteCount < MAX_DELIVERY_BYTES; ) {
        // The buffer is shared with the log and the replicators.
        var data = iterator.getData().slice();
        entries.add(
            new CommittedEntry(iterator.getTerm(), iterator.getIndex(), data, iterator.done()));
        byteCount += data.remaining();
        iterator.next();
      }
      try {
        listener.onCommitted(entries);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    var files = new SnapshotFiles(Path.of(writer.getPath()));
    listener
        .saveCheckpoint(files.getCheckpointDirectory())
        .thenRun(() -> addFiles(writer, files))
        .whenComplete(
            (_, failure) ->
                done.run(failure == null ? Status.OK() : new Status(RaftError.EIO, "%s", failure)));
  }

  private void addFiles(SnapshotWriter writer, SnapshotFiles files) {
    try {
      files.writeChecksum(writer.getCurrentMeta()).forEach(writer::addFile);
    } catch (IOException e) {
      listener.onFailure(DiskException.wrap(files.directory(), e));
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public boolean onSnapshotLoad(SnapshotReader reader) {
    try {
      listener.loadCheckpoint(
          new SnapshotFiles(Path.of(reader.getPath())).getCheckpointDirectory(),
          reader.load().getLastIncludedIndex());
      return true;
    } catch (IOException | UncheckedIOException e) {
      listener.onFailure(e);
      return false;
    } finally {
      // JRaft closes only the reader that it opens at the start. An open one keeps its snapshot.
      if (isStarted) {
        Utils.closeQuietly(reader);
      }
    }
  }

  /** Call it once the node has loaded its own snapshot. */
  void markStarted() {
    isStarted = true;
  }

  /** Any thread may call it. */
  boolean isLeading() {
    return isLeading;
  }

  @Override
  public void onLeaderStart(long leaderTerm) {
    isLeading = true;
    term = leaderTerm;
    listener.onLeadershipChanged(new Leadership(term, nodeId, true));
  }

  @Override
  public void onLeaderStop(Status status) {
    isLeading = false;
    reportLeaderLoss(status);
  }

  @Override
  public void onStartFollowing(LeaderChangeContext context) {
    term = context.getTerm();
    int leaderNodeId = Members.fromEndpoint(context.getLeaderId().getEndpoint()).getNodeId();
    listener.onLeadershipChanged(new Leadership(term, leaderNodeId, false));
  }

  @Override
  public void onStopFollowing(LeaderChangeContext context) {
    reportLeaderLoss(context.getStatus());
  }

  private void reportLeaderLoss(Status status) {
    listener.onLeadershipChanged(new Leadership(term, Leadership.NO_LEADER, false));
    if (status.getRaftError() == RaftError.ERAFTTIMEDOUT) {
      listener.onTimeout();
    }
  }

  @Override
  public void onConfigurationCommitted(Configuration configuration) {
    // Callers read the latest configuration from the node.
  }

  @Override
  public void onError(RaftException failure) {
    String message = failure.getStatus().toString();
    listener.onFailure(
        failure.getType() == ErrorType.ERROR_TYPE_STATE_MACHINE
            ? new IOException(message, failure)
            : new DiskException(DiskException.Kind.UNEXPLAINED, message, failure));
  }
}

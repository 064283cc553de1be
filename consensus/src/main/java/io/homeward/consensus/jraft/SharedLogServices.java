package io.homeward.consensus.jraft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import io.homeward.common.WaitStage;
import io.homeward.consensus.disk.GroupLog;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gives JRaft a {@link GroupLog} in place of a log and a vote file of its own. */
final class SharedLogServices extends DefaultJRaftServiceFactory {
  private final GroupLog log;
  private final Consumer<Throwable> onFailure;
  private final Timer syncWait;
  private final EntryTerms terms = new EntryTerms();
  private volatile boolean hasFailed;

  /** Whether {@link #appendTogether} has handled the entries that JRaft appends now. */
  private boolean isAppendDone;

  SharedLogServices(GroupLog log, Consumer<Throwable> onFailure, MeterRegistry meters) {
    this.log = log;
    this.onFailure = onFailure;
    syncWait = WaitStage.LOG_SYNC.register(meters);
  }

  @Override
  public LogStorage createLogStorage(String uri, RaftOptions raftOptions) {
    return new EntryStorage();
  }

  @Override
  public SnapshotStorage createSnapshotStorage(NodeOptions options) {
    return new VerifyingSnapshotStorage(options);
  }

  @Override
  public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions raftOptions) {
    return new TermStorage();
  }

  /**
   * Returns false on a failure, the only signal after which JRaft acknowledges nothing. The failure
   * is final: a later fsync could succeed although the kernel has dropped the earlier pages.
   */
  private boolean tryWrite(Runnable write) {
    try {
      if (!hasFailed) {
        write.run();
      }
    } catch (UncheckedIOException e) {
      recordFailure(e);
    }
    return !hasFailed;
  }

  /**
   * Writes the entries of several groups with one sync, and then runs {@code replayAppends}, in
   * which JRaft must append exactly these entries. It gets the outcome of that write.
   */
  static void appendTogether(
      Map<SharedLogServices, List<LogEntry>> appends, Runnable replayAppends) {
    Map<GroupLog, List<LogEntry>> entriesByLog = new LinkedHashMap<>();
    appends.forEach(
        (storage, entries) -> {
          entries.forEach(entry -> storage.terms.recordEntry(entry.getId()));
          if (!storage.hasFailed) {
            entriesByLog.put(storage.log, entries);
          }
        });
    long startNanos = System.nanoTime();
    Map<GroupLog, RuntimeException> failures = GroupLog.appendTogether(entriesByLog);
    long syncNanos = System.nanoTime() - startNanos;
    for (SharedLogServices storage : appends.keySet()) {
      storage.syncWait.record(syncNanos, TimeUnit.NANOSECONDS);
      storage.isAppendDone = true;
      Optional.ofNullable(failures.get(storage.log)).ifPresent(storage::recordFailure);
    }
    replayAppends.run();
    appends.keySet().forEach(storage -> storage.isAppendDone = false);
  }

  private void recordFailure(RuntimeException failure) {
    hasFailed = true;
    onFailure.accept(failure);
  }

  private final class EntryStorage implements LogStorage {

    @Override
    public boolean init(LogStorageOptions options) {
      LogEntry first = log.findFirstEntry();
      if (first != null) {
        terms.recordEntry(first.getId());
      }
      for (LogEntry entry : log.listConfigurationEntries()) {
        // Every leader begins its term with a configuration entry.
        terms.recordEntry(entry.getId());
        Configuration previous =
            entry.getOldPeers() == null
                ? new Configuration()
                : new Configuration(entry.getOldPeers(), entry.getOldLearners());
        var current = new Configuration(entry.getPeers(), entry.getLearners());
        options
            .getConfigurationManager()
            .add(new ConfigurationEntry(entry.getId().copy(), current, previous));
      }
      return true;
    }

    @Override
    public long getFirstLogIndex() {
      LogEntry entry = log.findFirstEntry();
      return entry == null ? 1 : entry.getId().getIndex();
    }

    @Override
    public long getLastLogIndex() {
      LogEntry entry = log.findLastEntry();
      return entry == null ? 0 : entry.getId().getIndex();
    }

    @Override
    public @Nullable LogEntry getEntry(long index) {
      try {
        return log.findEntry(index);
      } catch (UncheckedIOException e) {
        // JRaft stops on a missing entry, whereas an exception would leave its locks held.
        onFailure.accept(e);
        return isReadingTerm() ? createEntryWithoutData(index) : null;
      }
    }

    /**
     * A replicator that gets no term for an index within the log throws without releasing its lock,
     * after which the node cannot stop. JRaft reads terms through {@link #getEntry} too, so only
     * the stack shows that the entry will be neither sent nor applied.
     */
    private static boolean isReadingTerm() {
      return StackWalker.getInstance()
          .walk(
              frames ->
                  frames.anyMatch(frame -> frame.getMethodName().equals("getTermFromLogStorage")));
    }

    private LogEntry createEntryWithoutData(long index) {
      var entry = new LogEntry(EntryType.ENTRY_TYPE_UNKNOWN);
      entry.setId(new LogId(index, terms.getTerm(index)));
      return entry;
    }

    @Override
    @SuppressWarnings("deprecation") // The interface requires it.
    public long getTerm(long index) {
      return terms.getTerm(index);
    }

    @Override
    public boolean appendEntry(LogEntry entry) {
      return appendEntries(List.of(entry)) == 1;
    }

    @Override
    public int appendEntries(List<LogEntry> entries) {
      if (!isAppendDone) {
        appendTogether(Map.of(SharedLogServices.this, entries), () -> {});
      }
      return hasFailed ? 0 : entries.size();
    }

    @Override
    public boolean truncatePrefix(long firstIndexKept) {
      terms.truncatePrefix(firstIndexKept);
      return tryWrite(() -> log.deleteEntries(0, firstIndexKept));
    }

    @Override
    public boolean truncateSuffix(long lastIndexKept) {
      return tryWrite(() -> log.deleteEntries(lastIndexKept + 1, Long.MAX_VALUE));
    }

    @Override
    public boolean reset(long nextLogIndex) {
      return truncateSuffix(0);
    }

    @Override
    public void shutdown() {
      // The log outlives this JRaft node.
    }
  }

  /**
   * Never waits for the disk, because JRaft calls it under the lock that the event loops need. An
   * identity ends with its JRaft node, so it can neither vote twice in a term nor return to an
   * earlier one, whatever a crash loses.
   */
  private final class TermStorage implements RaftMetaStorage {
    @Override
    public boolean init(RaftMetaStorageOptions options) {
      return true;
    }

    @Override
    public long getTerm() {
      return log.getTerm();
    }

    @Override
    public boolean setTerm(long term) {
      log.advanceTerm(term);
      return !hasFailed;
    }

    @Override
    public PeerId getVotedFor() {
      return PeerId.emptyPeer();
    }

    @Override
    public boolean setVotedFor(PeerId peerId) {
      return !hasFailed;
    }

    @Override
    public boolean setTermAndVotedFor(long term, PeerId peerId) {
      return setTerm(term);
    }

    @Override
    public void shutdown() {
      // The log outlives this JRaft node.
    }
  }
}

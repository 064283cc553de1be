package io.homeward.storage.node;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.common.WaitStage;
import io.homeward.storage.disk.Disk;
import io.homeward.storage.disk.Disk.FileWriter;
import io.homeward.storage.disk.Disk.WriteMode;
import io.homeward.storage.node.JournalFormat.Entry;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the small appends of all replicas durable with one write and one sync per group. A segment
 * is reused once its replicas have flushed to their own files; overwriting it needs no sync of file
 * system metadata. Whenever the journal cannot take an append, its replica flushes instead.
 */
final class Journal {
  static final int MAX_SEGMENT_COUNT = 4;
  static final int MAX_GROUP_BYTES = 1 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(Journal.class);

  /** A segment that is not overwritten this soon is deleted, so deleted objects do not linger. */
  private static final Duration MAX_SEGMENT_AGE = Duration.ofSeconds(10);

  /** While one group's write stalls, the queue is pruned after each such amount of new bytes. */
  private static final int PRUNING_INTERVAL_BYTES = 4 << 20;

  private record Submission(
      ReplicaWriter writer, Entry entry, Runnable onSynced, long queuedNanos) {}

  private static final class Segment {
    final long nonce;
    final FileWriter file;
    final long createdNanos;
    final Set<ReplicaWriter> writers = new LinkedHashSet<>();
    int position;
    long startNanos;

    /** The segment is deleted instead of being overwritten again. */
    boolean isErased;

    Segment(long nonce, FileWriter file, long createdNanos) {
      this.createdNanos = createdNanos;
      this.nonce = nonce;
      this.file = file;
    }
  }

  private final Disk disk;
  private final Scheduler scheduler;
  private final JournalPolicy policy;
  private final int segmentBytes;
  private final long syncIntervalNanos;
  private final Counter syncCounter;
  private final Counter entryCounter;
  private final Timer queueWait;
  private final Timer syncWait;
  private final Deque<Submission> queue = new ArrayDeque<>();
  private final Deque<Segment> freeSegments = new ArrayDeque<>();
  private @Nullable Segment activeSegment;
  private final List<Segment> segments = new ArrayList<>();
  private long nextSequence;
  private long lastGroupNanos;
  private long unprunedBytes;

  /** Whether a group is being written, or scheduled to be. */
  private boolean isBusy;

  Journal(
      Disk disk,
      Scheduler scheduler,
      JournalPolicy policy,
      int segmentBytes,
      Duration syncInterval,
      MeterRegistry meters) {
    this.disk = disk;
    this.scheduler = scheduler;
    this.policy = policy;
    this.segmentBytes = segmentBytes;
    syncIntervalNanos = syncInterval.toNanos();
    lastGroupNanos = scheduler.getNanoTime() - syncIntervalNanos;
    syncCounter =
        Counter.builder("homeward.storage.journal.syncs")
            .description("Syncs of the journal")
            .register(meters);
    entryCounter =
        Counter.builder("homeward.storage.journal.appends")
            .description("Entries written to the journal")
            .register(meters);
    queueWait = WaitStage.JOURNAL_QUEUE.register(meters);
    syncWait = WaitStage.JOURNAL_SYNC.register(meters);
  }

  /** Runs {@code onSynced} or makes {@code writer} flush. Takes ownership of the entry's data. */
  void submit(ReplicaWriter writer, Entry entry, Runnable onSynced) {
    queue.add(new Submission(writer, entry, onSynced, scheduler.getNanoTime()));
    unprunedBytes += entry.data().readableBytes();
    if (unprunedBytes >= PRUNING_INTERVAL_BYTES) {
      pruneQueue();
    }
    if (!isBusy) {
      isBusy = true;
      scheduleGroup();
    }
  }

  /**
   * Drops the entries that their replica's file has overtaken. Their appends are acknowledged, so
   * no limit counts their memory any more.
   */
  private void pruneQueue() {
    unprunedBytes = 0;
    for (int count = queue.size(); count > 0; count--) {
      Submission submission = queue.remove();
      if (submission.writer().needsJournalEntry(submission.entry().getEndOffset())) {
        queue.add(submission);
      } else {
        submission.entry().data().release();
      }
    }
  }

  private void scheduleGroup() {
    long delayNanos = lastGroupNanos + syncIntervalNanos - scheduler.getNanoTime();
    if (delayNanos > 0) {
      scheduler.schedule(Duration.ofNanos(delayNanos), this::writeGroup);
    } else {
      // Appends that arrived in the same pass of the event loop join the group.
      scheduler.execute(this::writeGroup);
    }
  }

  /**
   * Has the replicas with many queued bytes write them to their own files instead. The queue is
   * long only while the disk is busy, and those bytes are then written once.
   */
  private void divertLongRuns() {
    Map<ReplicaWriter, Integer> byteCounts = new LinkedHashMap<>();
    for (Submission submission : queue) {
      byteCounts.merge(
          submission.writer(), submission.entry().data().readableBytes(), Integer::sum);
    }
    byteCounts.values().removeIf(byteCount -> !policy.deservesOwnSync(byteCount));
    for (int count = byteCounts.isEmpty() ? 0 : queue.size(); count > 0; count--) {
      Submission submission = queue.remove();
      if (byteCounts.containsKey(submission.writer())) {
        submission.entry().data().release();
      } else {
        queue.add(submission);
      }
    }
    byteCounts.keySet().forEach(ReplicaWriter::flush);
  }

  private void writeGroup() {
    pruneQueue();
    if (queue.size() > 1) {
      divertLongRuns();
    }
    if (queue.isEmpty()) {
      isBusy = false;
      return;
    }
    List<Submission> group = new ArrayList<>();
    List<Entry> entries = new ArrayList<>();
    int bodyLength = 0;
    long startNanos = scheduler.getNanoTime();
    while (!queue.isEmpty() && bodyLength < Math.min(MAX_GROUP_BYTES, 1 + segmentBytes / 2)) {
      Submission submission = queue.remove();
      queueWait.record(startNanos - submission.queuedNanos(), NANOSECONDS);
      group.add(submission);
      entries.add(submission.entry());
      bodyLength += submission.entry().getEncodedSize();
    }
    if (queue.isEmpty()) {
      lastGroupNanos = scheduler.getNanoTime();
    }
    int groupSize = JournalFormat.getGroupSize(bodyLength);
    Segment segment = findSegment(groupSize);
    if (segment == null) {
      finishGroup(group, /* isSynced= */ false);
      return;
    }
    group.forEach(submission -> segment.writers.add(submission.writer()));
    int position = segment.position;
    segment.position += groupSize;
    segment
        .file
        .write(
            position,
            groupSize,
            buffer -> JournalFormat.encodeGroup(segment.nonce, entries, buffer))
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                long durationNanos = scheduler.getNanoTime() - startNanos;
                policy.recordJournalWrite(groupSize, durationNanos, startNanos + durationNanos);
                syncWait.record(durationNanos, NANOSECONDS);
                syncCounter.increment();
                entryCounter.increment(group.size());
              } else {
                LOG.warn("Journal write failed: {}", Futures.unwrap(failure).toString());
                retireSegment(segment, /* isReusable= */ false);
              }
              finishGroup(group, failure == null);
            });
  }

  private void finishGroup(List<Submission> group, boolean isSynced) {
    scheduler.checkOwnership("the journal");
    for (Submission submission : group) {
      submission.entry().data().release();
      if (isSynced) {
        submission.onSynced().run();
      } else {
        submission.writer().flush();
      }
    }
    isBusy = !queue.isEmpty();
    if (isBusy) {
      scheduleGroup();
    }
  }

  private @Nullable Segment findSegment(int groupSize) {
    if (groupSize > segmentBytes) {
      return null;
    }
    Segment current = activeSegment;
    if (current != null) {
      boolean isExpired = isExpired(current);
      if (!isExpired && current.position + groupSize <= segmentBytes) {
        return current;
      }
      retireSegment(current, !isExpired);
    }
    Segment next = freeSegments.pollLast();
    if (next == null && segments.size() < MAX_SEGMENT_COUNT) {
      var name = new FileName.JournalSegment(nextSequence++, new SecureRandom().nextLong());
      next =
          new Segment(
              name.nonce(),
              disk.openWriter(name.toString(), WriteMode.SYNCED_URGENT),
              scheduler.getNanoTime());
      segments.add(next);
    }
    if (next != null) {
      next.position = 0;
      next.startNanos = scheduler.getNanoTime();
    }
    activeSegment = next;
    return next;
  }

  private boolean isExpired(Segment segment) {
    return segment.isErased
        || scheduler.getNanoTime() - segment.startNanos > MAX_SEGMENT_AGE.toNanos();
  }

  private void retireSegment(Segment segment, boolean isReusable) {
    activeSegment = null;
    List<ReplicaWriter> writers = List.copyOf(segment.writers);
    segment.writers.clear();
    Futures.collectAll(writers.stream().map(ReplicaWriter::flush).toList())
        .thenRun(
            () -> {
              if (isReusable && !segment.isErased) {
                freeSegments.addLast(segment);
              } else {
                deleteSegment(segment);
              }
            });
  }

  private void deleteSegment(Segment segment) {
    segment.file.delete().whenComplete((_, _) -> segments.remove(segment));
  }

  /** Has every journaled append written to its replica's file. Retired segments already do. */
  void flushActiveSegment() {
    if (activeSegment != null) {
      List.copyOf(activeSegment.writers).forEach(ReplicaWriter::flush);
    }
  }

  /** Deletes the segments that no recent append has overwritten. */
  void expireSegments() {
    if (!isBusy && activeSegment != null && isExpired(activeSegment)) {
      retireSegment(activeSegment, /* isReusable= */ false);
    }
    while (!freeSegments.isEmpty() && isExpired(freeSegments.getFirst())) {
      deleteSegment(freeSegments.removeFirst());
    }
  }

  /**
   * Starts to delete the segments that existed at {@code nanos}, since reuse may never overwrite
   * their ends. Returns how many remain.
   */
  int eraseSegmentsCreatedBy(long nanos) {
    List<Segment> erased =
        segments.stream().filter(each -> each.createdNanos - nanos <= 0).toList();
    for (Segment segment : erased) {
      segment.isErased = true;
      if (freeSegments.remove(segment)) {
        deleteSegment(segment);
      }
    }
    expireSegments();
    return erased.size();
  }
}

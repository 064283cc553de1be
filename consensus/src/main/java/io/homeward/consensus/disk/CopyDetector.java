package io.homeward.consensus.disk;

import com.google.common.primitives.Longs;
import com.google.protobuf.InvalidProtocolBufferException;
import io.homeward.common.DurableFiles;
import io.homeward.common.FileExistence;
import io.homeward.protocol.consensus.CopyRecord;
import io.homeward.protocol.consensus.MarkerIdentity;
import io.homeward.protocol.consensus.Member;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that a node's shared log is a file copy, which may lack entries that the original has
 * acknowledged. Each of its replicas is then possibly old until it has been a voter again.
 *
 * <p>The log stores the identity of a {@link MarkerFiles marker}. A new marker replaces it whenever
 * the log opens or has changed, so an older log names a marker that is gone or is itself a copy,
 * even after a restore in place that skips unchanged files. A snapshot preserves that identity, but
 * has another {@link VolumeIdentity} if it has become a new device, or a lower generation than the
 * {@link GenerationFiles}. Only a rollback of all devices in place needs {@link #markRestored}.
 */
public final class CopyDetector {
  private static final Logger LOG = LoggerFactory.getLogger(CopyDetector.class);

  /** Sorts after the keys of all groups. Release 0.3.0 ignores it, and the markers too. */
  static final byte[] RECORD_KEY = {(byte) 0xFF, 1};

  /** In place of an instance id: the replica has been a voter since the copy. */
  private static final long CAUGHT_UP = 0;

  private final MarkerFiles markers;
  private final GenerationFiles generationFiles;
  private final VolumeIdentity volumes;

  /** The highest generation that this process has read or written. */
  private long generation;

  private volatile CopyRecord record = CopyRecord.getDefaultInstance();
  private @Nullable SharedLog log;

  /** The log's sequence number after the last renewal of the marker. */
  private long renewedSequenceNumber;

  private boolean hasRenewalFailed;

  /** The record for a log that has replaced a damaged one, until that log has its own. */
  private CopyRecord inheritedRecord = CopyRecord.getDefaultInstance();

  CopyDetector(Path consensusDirectory, List<Path> generationFiles, VolumeIdentity volumes) {
    this.generationFiles = new GenerationFiles(generationFiles);
    this.volumes = volumes;
    markers = new MarkerFiles(consensusDirectory);
  }

  /** Makes the log of a stopped node count as a copy at its next opening. */
  public static void markRestored(Path consensusDirectory) throws IOException {
    var markers = new MarkerFiles(consensusDirectory);
    markers.deleteMarkersExcept(markers.createMarker(/* isCopy= */ true));
    DurableFiles.syncPath(consensusDirectory);
  }

  /**
   * Detects a copy of a log that an earlier release wrote last, if the copy preserved the mtimes.
   * Call it before each opening, which replaces RocksDB's file {@code CURRENT}.
   */
  void inspectClosedLog(Path logDirectory) throws IOException {
    Path file = logDirectory.resolve("CURRENT");
    if (FileExistence.isPresent(file)) {
      BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
      Duration birthDelay =
          Duration.between(
              attributes.lastModifiedTime().toInstant(), attributes.creationTime().toInstant());
      if (birthDelay.compareTo(MarkerFiles.TIME_TOLERANCE) > 0) {
        markRestored(markers.directory());
      }
    }
  }

  /** Call it before a damaged log is replaced by one with only the keys of its groups. */
  synchronized void prepareLogReplacement() throws IOException {
    CopyRecord.Builder inherited = record.toBuilder();
    if (log == null) {
      markers.findUncopiedMarker().ifPresent(inherited::setMarker);
    }
    inheritedRecord = inherited.build();
  }

  /** Call it after each opening, before any replica uses {@code openedLog}. */
  synchronized void attachLog(SharedLog openedLog) {
    CopyRecord stored = readRecord(openedLog);
    long externalGeneration = log == null ? generationFiles.readHighestGeneration() : 0;
    boolean isSnapshot =
        stored.hasMarker()
            && (stored.getGeneration() < externalGeneration || isOnAnotherVolume(stored));
    generation = Longs.max(generation, stored.getGeneration(), externalGeneration);
    if (stored.equals(CopyRecord.getDefaultInstance())) {
      stored = inheritedRecord;
    }
    if (!isSnapshot && hasOriginalMarker(stored)) {
      record = stored;
    } else {
      LOG.warn(
          "The Raft log of directory={} is a copy or a snapshot. Its replicas count as possibly old until they have caught up",
          markers.directory());
      record = CopyRecord.newBuilder().setIsCopy(true).build();
    }
    log = openedLog;
    renewedSequenceNumber = -1;
    renewMarker();
  }

  private boolean isOnAnotherVolume(CopyRecord stored) {
    String volumeId = volumes.readId(markers.directory());
    return !volumeId.isEmpty()
        && !stored.getVolumeId().isEmpty()
        && !volumeId.equals(stored.getVolumeId());
  }

  /**
   * A log without a marker is new or from an earlier release, unless the directory has one. A log
   * that reopens with this process's last record needs none, since a clean-up job may have deleted
   * it together with the file whose loss closed the log.
   */
  private boolean hasOriginalMarker(CopyRecord stored) {
    try {
      if (markers.listMarkers().isEmpty()) {
        return !stored.hasMarker() || (log != null && stored.equals(record));
      }
      return stored.hasMarker() && markers.hasOriginal(stored.getMarker());
    } catch (IOException e) {
      LOG.warn("Cannot read the markers in directory={}", markers.directory(), e);
      return false;
    }
  }

  /**
   * Replaces the marker if the log or the marker has changed since the last call. Blocks. After a
   * failure the previous marker stays valid, and the next call repeats the attempt.
   */
  public synchronized void renewMarker() {
    SharedLog current = log;
    if (current == null || current.findFailure() != null) {
      return;
    }
    try {
      boolean hasOriginal = record.hasMarker() && markers.hasOriginal(record.getMarker());
      if (hasOriginal && current.call(RocksDB::getLatestSequenceNumber) == renewedSequenceNumber) {
        return;
      }
      MarkerIdentity previous = record.getMarker();
      // Both markers exist during the write, so the log names an original after any crash.
      long sequenceNumber = current.call(RocksDB::getLatestSequenceNumber);
      writeRecord(
          current,
          record.toBuilder()
              .setMarker(markers.createMarker(record.getIsCopy()))
              .setGeneration(++generation)
              .setVolumeId(volumes.readId(markers.directory()))
              .build());
      try {
        if (hasOriginal) {
          markers.invalidateMarker(previous);
        }
      } finally {
        markers.deleteMarkersExcept(record.getMarker());
      }
      generationFiles.writeGeneration(generation);
      renewedSequenceNumber = sequenceNumber + 1;
      hasRenewalFailed = false;
    } catch (IOException | UncheckedIOException e) {
      if (!hasRenewalFailed) {
        LOG.warn("Cannot renew the marker in directory={}", markers.directory(), e);
      }
      hasRenewalFailed = true;
    }
  }

  /**
   * Returns whether a replica may lack entries that its node has acknowledged. Never blocks.
   *
   * @param storedVoters the last configuration in its log. The entry that adds an identity follows
   *     the leader's whole history.
   */
  public boolean isPossiblyOld(int groupId, List<Member> storedVoters) {
    CopyRecord current = record;
    Long instanceId = current.getInstanceIdsByGroupIdMap().get(groupId);
    boolean hasCaughtUp =
        instanceId != null
            && (instanceId == CAUGHT_UP
                || storedVoters.stream().anyMatch(voter -> voter.getInstanceId() == instanceId));
    return current.getIsCopy() && !hasCaughtUp;
  }

  /** Call it before a replica starts under the new identity {@code member}. Blocks. */
  public void recordStart(int groupId, Member member, List<Member> storedVoters) {
    if (!record.getIsCopy()) {
      return;
    }
    synchronized (this) {
      long instanceId = isPossiblyOld(groupId, storedVoters) ? member.getInstanceId() : CAUGHT_UP;
      CopyRecord changed = record.toBuilder().putInstanceIdsByGroupId(groupId, instanceId).build();
      if (log != null && !changed.equals(record)) {
        writeRecord(log, changed);
      }
    }
  }

  private static CopyRecord readRecord(SharedLog source) {
    byte[] encoded =
        source.call(database -> Optional.ofNullable(database.get(RECORD_KEY))).orElse(new byte[0]);
    try {
      return CopyRecord.parseFrom(encoded);
    } catch (InvalidProtocolBufferException _) {
      return CopyRecord.newBuilder().setIsCopy(true).build();
    }
  }

  private void writeRecord(SharedLog target, CopyRecord changed) {
    try (var batch = new WriteBatch()) {
      batch.put(RECORD_KEY, changed.toByteArray());
      target.writeSynced(batch);
      record = changed;
      inheritedRecord = CopyRecord.getDefaultInstance();
    } catch (RocksDBException e) {
      throw new UncheckedIOException(DiskException.wrap(markers.directory(), e));
    }
  }
}

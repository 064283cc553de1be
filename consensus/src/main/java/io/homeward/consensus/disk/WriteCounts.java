package io.homeward.consensus.disk;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.homeward.common.DurableFiles;
import io.homeward.common.FileExistence;
import io.homeward.common.PathIdentity;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * The file in a {@link SharedLog} that counts each group's acknowledged writes. Every write also
 * stores its count in the database, so a database with a lower count has lost an acknowledged
 * write. RocksDB cannot tell that from a torn write. Any thread may call it.
 *
 * <p>A count is written after the sync of its write, and is itself synced only by {@link #sync}. A
 * power loss can therefore leave it too low, but never too high.
 */
final class WriteCounts implements Closeable {
  static final String FILE_NAME = "write-counts";

  /** A record is a group id, its count, and the CRC32C of both. */
  private static final int RECORD_BYTES = 16;

  private static final int CHECKSUM_POSITION = Integer.BYTES + Long.BYTES;

  private record Slot(long position, long count) {}

  private final Path path;
  private final Map<Integer, Slot> slotsByGroupId;
  private RandomAccessFile file;
  private PathIdentity identity;
  private boolean isSynced = true;

  WriteCounts(Path logDirectory) throws IOException {
    path = logDirectory.resolve(FILE_NAME);
    slotsByGroupId = readSlots(path);
    DurableFiles.breakHardLink(path);
    file = new RandomAccessFile(path.toFile(), "rw");
    identity = PathIdentity.trackExisting(path);
  }

  /** Returns the count that {@code database} holds for {@code groupId}. */
  static long readStoredCount(RocksDB database, int groupId) throws RocksDBException {
    byte[] encoded = database.get(GroupLog.createWriteCountKey(groupId));
    return encoded == null ? 0 : Longs.fromByteArray(encoded);
  }

  /** Returns the count in the file of the closed log in {@code logDirectory}. */
  static long readAcknowledgedCount(Path logDirectory, int groupId) throws IOException {
    Slot slot = readSlots(logDirectory.resolve(FILE_NAME)).get(groupId);
    return slot == null ? 0 : slot.count();
  }

  /** Omits damaged records. A log that no release after 0.3.0 has opened has no such file. */
  private static Map<Integer, Slot> readSlots(Path path) throws IOException {
    Map<Integer, Slot> slots = new HashMap<>();
    byte[] content = FileExistence.isPresent(path) ? Files.readAllBytes(path) : new byte[0];
    for (int position = 0; position + RECORD_BYTES <= content.length; position += RECORD_BYTES) {
      ByteBuffer record = ByteBuffer.wrap(content, position, RECORD_BYTES);
      int groupId = record.getInt();
      long count = record.getLong();
      if (record.getInt() == computeChecksum(content, position)) {
        slots.merge(
            groupId,
            new Slot(position, count),
            (first, second) -> first.count() > second.count() ? first : second);
      }
    }
    return slots;
  }

  private static int computeChecksum(byte[] bytes, int position) {
    return Hashing.crc32c().hashBytes(bytes, position, CHECKSUM_POSITION).asInt();
  }

  synchronized Map<Integer, Long> getCountsByGroupId() {
    Map<Integer, Long> counts = new TreeMap<>();
    slotsByGroupId.forEach((groupId, slot) -> counts.put(groupId, slot.count()));
    return counts;
  }

  synchronized long getCount(int groupId) {
    Slot slot = slotsByGroupId.get(groupId);
    return slot == null ? 0 : slot.count();
  }

  /** The counts must be durable in the database. */
  synchronized void recordCounts(Map<Integer, Long> countsByGroupId) throws IOException {
    countsByGroupId.forEach(
        (groupId, count) -> {
          Slot previous = slotsByGroupId.get(groupId);
          slotsByGroupId.put(
              groupId, new Slot(previous == null ? getEndPosition() : previous.position(), count));
        });
    writeSlots();
  }

  private long getEndPosition() {
    return slotsByGroupId.values().stream()
        .mapToLong(slot -> slot.position() + RECORD_BYTES)
        .max()
        .orElse(0);
  }

  private void writeSlots() throws IOException {
    ByteBuffer records = ByteBuffer.allocate((int) getEndPosition());
    slotsByGroupId.forEach(
        (groupId, slot) -> {
          int position = (int) slot.position();
          records.position(position).putInt(groupId).putLong(slot.count());
          records.putInt(computeChecksum(records.array(), position));
        });
    file.seek(0);
    file.write(records.array());
    isSynced = false;
  }

  /** Makes the counts durable, in a new file if theirs is gone. No writer waits for the sync. */
  void sync() throws IOException {
    if (prepareSync()) {
      DurableFiles.syncPath(path);
    }
  }

  private synchronized boolean prepareSync() throws IOException {
    if (identity.findLoss().isPresent()) {
      file.close();
      file = new RandomAccessFile(path.toFile(), "rw");
      identity = PathIdentity.trackExisting(path);
      writeSlots();
    }
    boolean needsSync = !isSynced;
    isSynced = true;
    return needsSync;
  }

  @Override
  public synchronized void close() throws IOException {
    file.close();
  }
}

package io.homeward.storage.node;

import io.homeward.storage.cache.CacheFiles;
import io.homeward.storage.disk.DiskSet;
import java.util.HexFormat;

/**
 * The name of a file in the storage directory. A sealed replica's name holds its length, so a node
 * starts from one directory listing, and checks a sealed file's size only before it reports on it.
 */
sealed interface FileName {
  /** Marks the version of the directory's formats. */
  record Format(long version) implements FileName {
    @Override
    public String toString() {
      return "format-" + Long.toHexString(version);
    }
  }

  /** A replica that takes appends, or did when the node stopped. */
  record OpenReplica(ReplicaId id) implements FileName {
    @Override
    public String toString() {
      return "open-" + formatId(id);
    }
  }

  /** A replica that never changes again. */
  record SealedReplica(ReplicaId id, long length) implements FileName {
    @Override
    public String toString() {
      return "replica-" + formatId(id) + "-" + Long.toHexString(length);
    }
  }

  /** One file of the journal. */
  record JournalSegment(long sequence, long nonce) implements FileName {
    @Override
    public String toString() {
      return "journal-" + Long.toHexString(sequence) + "-" + Long.toHexString(nonce);
    }
  }

  /** Journal entries that a start could not write to their replica's file. */
  record UnappliedEntries(ReplicaId id, long nonce) implements FileName {
    @Override
    public String toString() {
      return "unapplied-" + formatId(id) + "-" + Long.toHexString(nonce);
    }
  }

  /** The file of a deleted replica, in the {@link FilePool}. */
  record Free(long sequence) implements FileName {
    @Override
    public String toString() {
      return "free-" + Long.toHexString(sequence);
    }
  }

  /** A second file with the name {@code original}, which {@link DiskSet} lists as {@code alias}. */
  record Duplicate(FileName original, String alias) implements FileName {
    @Override
    public String toString() {
      return alias;
    }
  }

  /** A file of the read cache, which does not outlive its process. */
  record Cache() implements FileName {}

  /** A file that Homeward did not write. It is left alone. */
  record Unknown() implements FileName {}

  static FileName parse(String name) {
    int separatorIndex = name.indexOf(DiskSet.ALIAS_SEPARATOR);
    if (separatorIndex >= 0) {
      return new Duplicate(parse(name.substring(0, separatorIndex)), name);
    }
    if (name.startsWith(CacheFiles.NAME_PREFIX)) {
      return new Cache();
    }
    String[] fields = name.split("-", -1);
    long[] numbers = new long[3];
    try {
      for (int i = 1; i < Math.min(fields.length, numbers.length + 1); i++) {
        numbers[i - 1] = HexFormat.fromHexDigitsToLong(fields[i]);
      }
    } catch (IllegalArgumentException e) {
      return new Unknown();
    }
    FileName parsed =
        switch (fields[0]) {
          case "format" -> new Format(numbers[0]);
          case "open" -> new OpenReplica(new ReplicaId(numbers[0], numbers[1]));
          case "replica" -> new SealedReplica(new ReplicaId(numbers[0], numbers[1]), numbers[2]);
          case "journal" -> new JournalSegment(numbers[0], numbers[1]);
          case "unapplied" ->
              new UnappliedEntries(new ReplicaId(numbers[0], numbers[1]), numbers[2]);
          case "free" -> new Free(numbers[0]);
          default -> new Unknown();
        };
    return numbers[2] >= 0 && parsed.toString().equals(name) ? parsed : new Unknown();
  }

  private static String formatId(ReplicaId id) {
    return Long.toHexString(id.extentId()) + "-" + Long.toHexString(id.replicaId());
  }
}

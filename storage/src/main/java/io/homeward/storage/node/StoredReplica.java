package io.homeward.storage.node;

import io.homeward.protocol.storage.ReplicaInfo;
import io.homeward.storage.disk.BlockFile;
import io.homeward.storage.disk.Disk;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a node keeps in memory for each replica. */
final class StoredReplica {
  final ReplicaId id;

  /** Null once the file is sealed. */
  @Nullable ReplicaWriter writer;

  long sealedLength;

  /** The space that the {@link SpaceReservations} counts for this replica. */
  long reservedBytes;

  long lastAppendNanos;

  /** Empty for a replica from before the node's start. */
  OptionalLong firstAppendNanos = OptionalLong.empty();

  /** Whether only the file's name, from before the node's start, shows {@link #sealedLength}. */
  boolean needsSizeCheck;

  boolean isCorrupt;
  boolean isOnLostDisk;

  /** Further files that may hold bytes of this replica, and are deleted with it. */
  List<FileName> extraFiles = List.of();

  StoredReplica(ReplicaId id) {
    this.id = id;
  }

  void addExtraFile(FileName name) {
    extraFiles = Stream.concat(extraFiles.stream(), Stream.of(name)).toList();
  }

  boolean needsRepair() {
    return isCorrupt || isOnLostDisk;
  }

  /** Returns how many bytes are durable and readable. */
  long getLength() {
    return writer == null ? sealedLength : writer.getDurableLength();
  }

  BlockFile getFile(Disk disk) {
    FileName name =
        writer == null
            ? new FileName.SealedReplica(id, sealedLength)
            : new FileName.OpenReplica(id);
    return new BlockFile(disk, name.toString(), id.getFormat());
  }

  ReplicaInfo toInfo() {
    return ReplicaInfo.newBuilder()
        .setKey(id.toKey())
        .setLength(getLength())
        .setOpen(writer != null && writer.getRefusal() == null)
        .setCorrupt(needsRepair())
        .build();
  }
}

package io.homeward.consensus.disk;

import com.google.common.base.Throwables;
import io.homeward.common.SystemError;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** A failure of a replica's files. It stops that replica, and nothing else on its node. */
public final class DiskException extends IOException {
  /** What the failure says about the stored bytes. */
  public enum Kind {
    /** Stored bytes are wrong, missing or unreadable. */
    DAMAGED,
    /** A write found no space. */
    FULL,
    /** An operation failed for another reason. */
    UNEXPLAINED,
    /** The shared log has failed. {@link NodeDisk} finds out which groups that has damaged. */
    SHARED_LOG
  }

  private final Kind kind;

  public DiskException(Kind kind, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.kind = kind;
  }

  /** Classifies {@code cause}, which an access to {@code subject} has thrown. */
  public static DiskException wrap(Object subject, Throwable cause) {
    return find(cause)
        .orElseGet(
            () ->
                new DiskException(
                    classify(cause),
                    subject + ": " + Throwables.getRootCause(cause).getMessage(),
                    cause));
  }

  /** Returns the first instance among {@code failure} and its causes. */
  public static Optional<DiskException> find(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .filter(DiskException.class::isInstance)
        .map(DiskException.class::cast)
        .findFirst();
  }

  static DiskException createDamage(Object subject, String finding) {
    return new DiskException(Kind.DAMAGED, subject + ": " + finding, null);
  }

  /** Not {@link Kind#DAMAGED}: the files may return intact, and a reopening examines them. */
  static DiskException createLoss(String subject, String finding) {
    return new DiskException(Kind.UNEXPLAINED, subject + " is gone: " + finding, null);
  }

  static DiskException createDirectoryLoss(Path directory) {
    return createLoss("The directory=" + directory, "Restore it, or restart the node");
  }

  public Kind getKind() {
    return kind;
  }

  /** Returns whether the device has reported {@code EIO}, which a later attempt may not get. */
  boolean isIoError() {
    return SystemError.EIO.isReportedBy(Throwables.getRootCause(this));
  }

  /** Neither RocksDB nor the JDK reports {@code errno}, except as its message. */
  private static Kind classify(Throwable failure) {
    Throwable root = Throwables.getRootCause(failure);
    if (SystemError.isOutOfSpace(root)) {
      return Kind.FULL;
    }
    boolean isCorruption =
        root instanceof RocksDBException rocks
            && rocks.getStatus() != null
            && (rocks.getStatus().getCode() == Status.Code.Corruption
                || rocks.getStatus().getCode() == Status.Code.NotSupported);
    return isCorruption
            || root instanceof NoSuchFileException
            || SystemError.ENOENT.isReportedBy(root)
            || SystemError.EIO.isReportedBy(root)
        ? Kind.DAMAGED
        : Kind.UNEXPLAINED;
  }
}

package io.homeward.storage;

import org.jspecify.annotations.Nullable;

/** A read or copy that failed. It may be retried, and has changed no replica that is in use. */
public final class StorageException extends RuntimeException {
  /** Which side failed, and so what a retry should wait for or change. */
  public enum Reason {
    /** A source node did not answer, and the others did not suffice. Back off from the source. */
    SOURCE_UNREACHABLE,
    /** The source nodes answered, but lack good copies of the bytes. The extent may have moved. */
    SOURCE_DAMAGED,
    /** The target node has no space. */
    TARGET_FULL,
    /** The target node did not answer, or could not write. */
    TARGET_FAILED
  }

  private final Reason reason;
  private final int nodeId;
  private final int damagedSourceCount;
  private final boolean isCutOff;

  public StorageException(Reason reason, int nodeId, String message) {
    this(
        reason,
        nodeId,
        reason + ": " + message,
        reason == Reason.SOURCE_DAMAGED ? 1 : 0,
        /* isCutOff= */ false);
  }

  private StorageException(
      Reason reason,
      int nodeId,
      @Nullable String message,
      int damagedSourceCount,
      boolean isCutOff) {
    super(message, null, false, false);
    this.damagedSourceCount = damagedSourceCount;
    this.reason = reason;
    this.nodeId = nodeId;
    this.isCutOff = isCutOff;
  }

  public static StorageException createCutOff(String region) {
    Reason reason = Reason.SOURCE_UNREACHABLE;
    return new StorageException(
        reason, 0, reason + ": The only copies are in region=" + region, 0, /* isCutOff= */ true);
  }

  /** Returns whether the whole region with the only copies is silent. */
  public boolean isCutOff() {
    return isCutOff;
  }

  public Reason getReason() {
    return reason;
  }

  /** Returns the node at fault, or 0 if there is no single one. */
  public int getNodeId() {
    return nodeId;
  }

  /** Returns how many sources answered that they lack a good copy, whatever the reason is. */
  public int getDamagedSourceCount() {
    return damagedSourceCount;
  }

  public StorageException withDamagedSourceCount(int count) {
    return new StorageException(reason, nodeId, getMessage(), count, isCutOff);
  }
}

package io.homeward.storage;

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

  public StorageException(Reason reason, int nodeId, String message) {
    super(reason + ": " + message, null, false, false);
    this.reason = reason;
    this.nodeId = nodeId;
  }

  public Reason getReason() {
    return reason;
  }

  /** Returns the node at fault, or 0 if there is no single one. */
  public int getNodeId() {
    return nodeId;
  }
}

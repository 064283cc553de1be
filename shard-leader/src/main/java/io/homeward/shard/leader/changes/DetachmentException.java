package io.homeward.shard.leader.changes;

/** A sink cannot continue from its queue's position, and asks for its subscriber's detachment. */
public final class DetachmentException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public DetachmentException(String reason) {
    super(reason);
  }
}

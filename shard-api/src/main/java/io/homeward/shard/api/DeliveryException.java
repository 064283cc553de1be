package io.homeward.shard.api;

import java.io.IOException;
import java.util.Set;

/** A target has not acknowledged all events of a call. The message has no secret. */
public final class DeliveryException extends IOException {
  private static final long serialVersionUID = 1;

  public enum Kind {
    /** Other events would have failed too. */
    UNREACHABLE,
    /** The target has answered, and may accept other events. */
    REFUSED,
    /** The target asks for fewer requests. */
    THROTTLED,
    TIMED_OUT,
    /** Either the events or the target's load may be the cause. */
    UNKNOWN
  }

  private final Kind kind;
  private final transient Set<Integer> acknowledgedIndexes;

  public DeliveryException(Kind kind, String message) {
    this(kind, message, Set.of());
  }

  public DeliveryException(Kind kind, String message, Set<Integer> acknowledgedIndexes) {
    super(message);
    this.kind = kind;
    this.acknowledgedIndexes = acknowledgedIndexes;
  }

  public Kind getKind() {
    return kind;
  }

  /** Returns the indexes of the call's events that need no repetition. */
  public Set<Integer> getAcknowledgedIndexes() {
    return acknowledgedIndexes;
  }
}

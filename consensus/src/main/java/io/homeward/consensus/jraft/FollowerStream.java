package io.homeward.consensus.jraft;

import io.homeward.common.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;

/** The appends and heartbeats of all groups to one node, and that node's recent latency. */
final class FollowerStream {
  /** A lazy follower replaces an eager one only if it is faster by this margin and factor. */
  private static final long SWITCH_MARGIN_NANOS = Duration.ofMillis(1).toNanos();

  private static final int SWITCH_FACTOR = 2;
  private static final long FAILURE_LATENCY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int SMOOTHING_DIVISOR = 8;
  private static final int MAX_HELD_BYTES = 128 << 10;

  private final Scheduler scheduler;
  private final Runnable onEagerFailure;
  private final List<AppendMessage> heldMessages = new ArrayList<>();
  private final SequencedMap<AppendMessage, Long> sendNanosByMessage = new LinkedHashMap<>();
  private int heldBytes;
  private long appendLatencyNanos;
  private long heartbeatLatencyNanos;
  private boolean isEager;
  private boolean isPreferred;

  /** {@code onEagerFailure} runs when a message fails that a majority may have depended on. */
  FollowerStream(Scheduler scheduler, Runnable onEagerFailure) {
    this.scheduler = scheduler;
    this.onEagerFailure = onEagerFailure;
  }

  void setEager(boolean isEager) {
    this.isEager = isEager;
  }

  /** A preferred follower replaces an eager one without a margin. */
  void setPreferred(boolean isPreferred) {
    this.isPreferred = isPreferred;
  }

  long getLatencyNanos() {
    return Math.max(appendLatencyNanos, heartbeatLatencyNanos);
  }

  /** Returns the cost by which followers are ranked. It grows while a message is unanswered. */
  long estimateCostNanos(long nowNanos) {
    long waitNanos =
        sendNanosByMessage.isEmpty() ? 0 : nowNanos - sendNanosByMessage.firstEntry().getValue();
    long latencyNanos = Math.max(waitNanos, getLatencyNanos());
    return isEager || isPreferred
        ? latencyNanos
        : SWITCH_FACTOR * latencyNanos + SWITCH_MARGIN_NANOS;
  }

  void holdMessage(AppendMessage message) {
    heldBytes += message.getDataSize();
    for (AppendMessage held : heldMessages.reversed()) {
      if (held.tryMerge(message)) {
        return;
      }
      // A group's appends and probes keep their order. JRaft's heartbeats have none.
      if (held.getSource().equals(message.getSource())
          && (held.isProbe() || held.hasEntries() == message.hasEntries())) {
        break;
      }
    }
    heldMessages.add(message);
  }

  boolean isHolding() {
    return !heldMessages.isEmpty();
  }

  boolean isFull() {
    return heldBytes >= MAX_HELD_BYTES;
  }

  void flush() {
    List<AppendMessage> messages = List.copyOf(heldMessages);
    heldMessages.clear();
    heldBytes = 0;
    for (AppendMessage message : messages) {
      sendNanosByMessage.put(message, scheduler.getNanoTime());
      message.send(isAccepted -> recordResponse(message, isAccepted));
    }
  }

  private void recordResponse(AppendMessage message, boolean isAccepted) {
    long sendNanos = Objects.requireNonNull(sendNanosByMessage.remove(message));
    long nanos = isAccepted ? scheduler.getNanoTime() - sendNanos : FAILURE_LATENCY_NANOS;
    if (message.hasEntries()) {
      appendLatencyNanos += (nanos - appendLatencyNanos) / SMOOTHING_DIVISOR;
    } else if (!message.isProbe()) {
      heartbeatLatencyNanos += (nanos - heartbeatLatencyNanos) / SMOOTHING_DIVISOR;
    }
    if (!isAccepted && isEager) {
      onEagerFailure.run();
    }
  }
}

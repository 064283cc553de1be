package io.homeward.shard.api;

import io.homeward.protocol.cluster.NotificationTarget;
import io.homeward.protocol.index.ChangeRow;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sends events out of the cluster. Any thread may call it, and no call blocks. */
public interface EventPublisher {
  /**
   * One change that a notification rule has selected.
   *
   * @param dataRegion where a new object's first bytes are now; otherwise the home region
   */
  record Event(
      long bucketId,
      String bucketName,
      String homeRegion,
      String dataRegion,
      ChangeRow row,
      EventSource source) {
    private static final HexFormat SEQUENCER_FORMAT = HexFormat.of().withUpperCase();

    /** It rises per key. With a fixed length, sequencers compare equally as text and as numbers. */
    public String formatSequencer() {
      return SEQUENCER_FORMAT.toHexDigits(row.getEvent().getSettingsGeneration(), 14)
          + SEQUENCER_FORMAT.toHexDigits(row.getEvent().getResumeNumber(), 12)
          + SEQUENCER_FORMAT.toHexDigits(row.getSequence());
    }
  }

  /**
   * Completes, on any thread, once {@code target} has acknowledged all of {@code events}. It fails
   * with a {@link DeliveryException}, at the latest after a timeout. The events have one source.
   */
  CompletableFuture<?> publishEvents(NotificationTarget target, List<Event> events);
}

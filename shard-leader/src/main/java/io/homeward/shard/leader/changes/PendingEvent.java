package io.homeward.shard.leader.changes;

import com.google.common.collect.Range;
import io.homeward.shard.api.EventPublisher.Event;

/**
 * An event that has been read from its queue.
 *
 * @param sequences ends with the event's sequence, and contains no other row of the queue
 */
record PendingEvent(Event event, Range<Long> sequences) {
  private static final int BASE_BYTES = 2048;

  /** A key is held as a row, and twice as JSON, in which a byte may take three characters. */
  private static final int BYTES_PER_STORED_BYTE = 8;

  /** Estimates the memory of rows, and of the requests that carry them. */
  static long estimateBytes(long rowCount, long storedBytes) {
    return BASE_BYTES * rowCount + BYTES_PER_STORED_BYTE * storedBytes;
  }

  long estimateBytes() {
    return estimateBytes(1, event.row().getSerializedSize());
  }
}

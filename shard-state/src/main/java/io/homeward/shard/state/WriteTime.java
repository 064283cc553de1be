package io.homeward.shard.state;

/**
 * The input from which {@link ModificationDates} dates a write.
 *
 * @param nowMillis the wall clock of the leader that logged the write
 * @param tracksDates {@code Write.tracks_dates}
 * @param minimumDateMillis {@code Write.minimum_date_millis}
 */
record WriteTime(long nowMillis, boolean tracksDates, long minimumDateMillis) {
  WriteTime(long nowMillis, boolean tracksDates) {
    this(nowMillis, tracksDates, /* minimumDateMillis= */ 0);
  }
}

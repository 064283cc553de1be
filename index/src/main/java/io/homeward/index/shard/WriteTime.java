package io.homeward.index.shard;

/**
 * The input from which {@link ModificationDates} dates a write.
 *
 * @param nowMillis the wall clock of the leader that logged the write
 * @param tracksDates {@code Write.tracks_dates}
 */
record WriteTime(long nowMillis, boolean tracksDates) {}

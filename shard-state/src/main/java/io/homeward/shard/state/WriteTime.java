package io.homeward.shard.state;

import io.homeward.protocol.index.ChangeCause;
import io.homeward.protocol.index.Requester;
import io.homeward.protocol.index.Write;

/**
 * The input from which {@link ModificationDates} dates a write, and {@link ChangeLog} describes it.
 *
 * @param nowMillis the wall clock of the leader that logged the write
 * @param tracksDates {@code Write.tracks_dates}
 * @param minimumDateMillis {@code Write.minimum_date_millis}
 * @param featureVersion {@code Write.feature_version}
 */
record WriteTime(
    long nowMillis,
    boolean tracksDates,
    long minimumDateMillis,
    int featureVersion,
    ChangeCause cause,
    Requester requester) {
  WriteTime(long nowMillis, Write write) {
    this(
        nowMillis,
        write.getTracksDates(),
        write.getMinimumDateMillis(),
        write.getFeatureVersion(),
        ChangeCauses.getCause(write),
        write.getRequester());
  }

  WriteTime(long nowMillis, boolean tracksDates) {
    this(
        nowMillis,
        tracksDates,
        /* minimumDateMillis= */ 0,
        /* featureVersion= */ 0,
        ChangeCause.CHANGE_CAUSE_INTERNAL,
        Requester.getDefaultInstance());
  }

  WriteTime withCause(ChangeCause newCause) {
    return new WriteTime(
        nowMillis, tracksDates, minimumDateMillis, featureVersion, newCause, requester);
  }
}

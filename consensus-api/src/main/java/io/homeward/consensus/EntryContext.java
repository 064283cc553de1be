package io.homeward.consensus;

/**
 * What the log records about the entry that holds a command. Many commands share an entry.
 *
 * @param term the term of the leader that proposed the entry; it needs all 64 bits
 * @param index the entry's position in the log
 * @param stampMillis that leader's {@link LeaderClock} when it proposed the entry. The pair {@code
 *     (term, stampMillis)} never decreases along the log.
 * @param epochMillis that leader's wall clock, on which safety must not depend
 */
public record EntryContext(long term, long index, long stampMillis, long epochMillis) {
  /**
   * Returns how often an operator has forced the group to resume. Commits may have been lost each
   * time, so a state machine that allocates ids skips ahead when this count grows.
   */
  public int getForcedResumeCount() {
    return Terms.getForcedResumeCount(term);
  }
}

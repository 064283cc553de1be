package io.homeward.consensus;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/**
 * The tunables of a node's replicated groups.
 *
 * @param electionTimeout how long a follower waits for its leader before it starts an election. It
 *     grows up to eightfold while timeouts repeat, as on an overloaded machine.
 * @param batchInterval a group proposes one log entry per interval, unless entries are full, and
 *     confirms one round of reads. Longer intervals save CPU and fsyncs, and add as much to a
 *     commit.
 * @param snapshotIntervalBytes the log growth after which a replica takes a snapshot. It bounds the
 *     replay after a restart.
 * @param blockCacheBytes the cache of index blocks, outside the heap, shared by all groups
 * @param writeBufferBytes a group flushes its rows at twice this size, and buffers at most four
 *     times as much, outside the heap
 * @param logDirectory a directory on another device for the Raft log, whose syncs then never wait
 *     for copies and compactions
 */
public record ConsensusSettings(
    Duration electionTimeout,
    Duration batchInterval,
    long snapshotIntervalBytes,
    long blockCacheBytes,
    long writeBufferBytes,
    Optional<Path> logDirectory) {
  public static final ConsensusSettings DEFAULTS =
      new ConsensusSettings(
          Duration.ofMillis(500),
          Duration.ofMillis(2),
          32 << 20,
          256 << 20,
          16 << 20,
          Optional.empty());

  public ConsensusSettings {
    if (electionTimeout.toMillis() < 100) {
      throw new IllegalArgumentException(
          "electionTimeout=%s must be at least 100ms".formatted(electionTimeout));
    }
    if (batchInterval.isNegative() || batchInterval.compareTo(electionTimeout) >= 0) {
      throw new IllegalArgumentException(
          "batchInterval=%s must be from zero to below electionTimeout=%s"
              .formatted(batchInterval, electionTimeout));
    }
    if (snapshotIntervalBytes <= 0 || blockCacheBytes <= 0 || writeBufferBytes <= 0) {
      throw new IllegalArgumentException(
          "snapshotIntervalBytes=%d, blockCacheBytes=%d and writeBufferBytes=%d must be positive"
              .formatted(snapshotIntervalBytes, blockCacheBytes, writeBufferBytes));
    }
  }
}

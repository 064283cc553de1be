package io.homeward.common;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.stream.IntStream;

/** The waits of an upload, in the order of its path. Each has a histogram with the same buckets. */
public enum WaitStage {
  ACCEPT("s3.accept", "From a connection's handshake until an event loop serves it (Linux only)"),
  EVENT_LOOP("gateway.loop", "How long a task waits for a gateway's event loop, sampled"),
  ADMISSION("gateway.admission", "From an upload's authorization until its body may be read"),
  JOURNAL_QUEUE("storage.journal.queue", "From a small append until its journal group is written"),
  JOURNAL_SYNC("storage.journal.sync", "The write and sync of one journal group"),
  REPLICA_SYNC("storage.replica.sync", "From an upload's append to a fast disk until its sync"),
  NEARBY_SYNC("gateway.sync", "From an upload's last byte until all replicas have synced it"),
  COMMIT("gateway.commit", "From an upload's last sync until the index has answered"),
  LINK("index.link", "A commit's round trip, without the time that the index node reports"),
  SHARD_QUEUE("consensus.queue", "From a log entry's first command until the entry is proposed"),
  LOG_SYNC("consensus.log.sync", "The write and sync of log entries on one replica"),
  REPLICATION("consensus.replication", "From a log entry's proposal until a majority has it"),
  APPLY("consensus.apply", "From a log entry's commit until the leader has applied it");

  /** Fine near zero, and again around the round trips between regions. */
  private static final Duration[] BUCKET_BOUNDS =
      IntStream.of(
              1, 2, 3, 5, 7, 10, 15, 20, 30, 50, 75, 100, 150, 175, 185, 200, 225, 250, 300, 500,
              1000, 2000, 5000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private final String meterName;
  private final String description;

  WaitStage(String name, String description) {
    meterName = "homeward." + name + ".wait";
    this.description = description;
  }

  /** Returns the histogram, which all callers with the same {@code meters} share. */
  public Timer register(MeterRegistry meters) {
    return Timer.builder(meterName)
        .description(description)
        .serviceLevelObjectives(BUCKET_BOUNDS)
        .register(meters);
  }
}

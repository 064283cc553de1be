package io.homeward.s3.accesslog;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.homeward.common.Deadlines;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Queues access records, which its own thread formats and writes a few times a second. A request
 * never waits for that thread or wakes it: what the disk does not take is dropped and counted.
 */
public final class AccessLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AccessLog.class);
  private static final JsonFactory JSON = new JsonFactoryBuilder().rootValueSeparator("").build();
  private static final long WRITE_PERIOD_MILLIS = 200;
  private static final long MAX_QUEUED_BYTES = 32 << 20;
  private static final int MAX_BATCH_BYTES = 256 << 10;
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration CLOSE_POLL_INTERVAL = Duration.ofMillis(10);
  private static final double MAX_WARNINGS_PER_SECOND = 1.0 / 60;

  /** Receives whole lines, and may block. */
  public interface Output {
    void appendLines(byte[] lines) throws IOException;
  }

  private record Entry(AccessRecord record, long sentBytes, long durationNanos, long heapBytes) {}

  private final Output output;
  private final Counter droppedLines;
  private final Queue<Entry> queue = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final LongAdder expectedRecordCount = new LongAdder();
  private final RateLimiter warnings = RateLimiter.create(MAX_WARNINGS_PER_SECOND);
  private final ScheduledExecutorService writer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("access-log").daemon().factory());

  @SuppressWarnings("FutureReturnValueIgnored") // The task handles its failures.
  public AccessLog(Output output, MeterRegistry meters) {
    this.output = output;
    droppedLines = registerDroppedLines(meters);
    writer.scheduleWithFixedDelay(
        this::writeQueue, WRITE_PERIOD_MILLIS, WRITE_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** A gateway without a log exports the counter too, for the alert that uses it. */
  public static Counter registerDroppedLines(MeterRegistry meters) {
    return Counter.builder("homeward.s3.access.log.dropped.lines")
        .description("Requests that the access log lacks, because its disk was slow or failed")
        .register(meters);
  }

  /** Makes {@link #close} wait for one more {@link #append}. Any thread may call it. */
  public void expectRecord() {
    expectedRecordCount.increment();
  }

  /** Any thread may call it. */
  public void append(AccessRecord record, long sentBytes, long durationNanos) {
    long heapBytes = record.estimateHeapBytes();
    if (queuedBytes.addAndGet(heapBytes) > MAX_QUEUED_BYTES) {
      queuedBytes.addAndGet(-heapBytes);
      countDroppedLines(1, "the disk is too slow");
    } else {
      queue.add(new Entry(record, sentBytes, durationNanos, heapBytes));
    }
    expectedRecordCount.decrement();
  }

  /** Writes the lines of all requests, whose connections must be closing, unless the disk hangs. */
  @Override
  public synchronized void close() {
    if (!writer.isShutdown()) {
      awaitExpectedRecords();
      writer.execute(this::writeQueue);
      writer.shutdown();
      if (!Uninterruptibles.awaitTerminationUninterruptibly(writer, CLOSE_TIMEOUT)) {
        LOG.warn("The access log lacks its last lines, because its disk is too slow");
      }
    }
  }

  /** A write whose connection has closed may still commit until its deadline. */
  private void awaitExpectedRecords() {
    long endNanos = System.nanoTime() + Deadlines.REFUSAL.toNanos();
    while (expectedRecordCount.sum() > 0 && System.nanoTime() - endNanos < 0) {
      Uninterruptibles.sleepUninterruptibly(CLOSE_POLL_INTERVAL);
    }
    int missingCount = expectedRecordCount.intValue();
    if (missingCount > 0) {
      countDroppedLines(missingCount, "requests are still running at the shutdown");
    }
  }

  private void writeQueue() {
    boolean isBatchFull;
    do {
      isBatchFull = !queue.isEmpty() && writeBatch();
    } while (isBatchFull);
  }

  /** Returns whether the batch reached its size limit. */
  private boolean writeBatch() {
    var lines = new ByteArrayOutputStream(MAX_BATCH_BYTES);
    int lineCount = 0;
    try {
      try (JsonGenerator json = JSON.createGenerator(lines)) {
        while (lines.size() < MAX_BATCH_BYTES && !queue.isEmpty()) {
          Entry entry = queue.remove();
          queuedBytes.addAndGet(-entry.heapBytes());
          lineCount++;
          entry.record().writeLine(json, entry.sentBytes(), entry.durationNanos());
        }
      }
      output.appendLines(lines.toByteArray());
    } catch (IOException | RuntimeException e) {
      countDroppedLines(lineCount, e.toString());
    }
    return lines.size() >= MAX_BATCH_BYTES;
  }

  private void countDroppedLines(int lineCount, String cause) {
    droppedLines.increment(lineCount);
    if (warnings.tryAcquire()) {
      LOG.warn("The access log drops lines: {}", cause);
    }
  }
}

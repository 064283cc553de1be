package io.homeward.common;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Warns of the defects among the failures that a background task retries or ignores. A fault of a
 * node, disk or link causes only checked exceptions and Homeward's own. Any thread may call.
 */
public final class UnexpectedFailures {
  public static final String MESSAGE = "A background task failed unexpectedly";

  private static final Logger LOG = LoggerFactory.getLogger(UnexpectedFailures.class);
  private static final Duration WARNING_INTERVAL = Duration.ofMinutes(1);

  /** An origin is a class and the line that threw it, so the code bounds their number. */
  private static final Map<String, Long> WARNED_NANOS_BY_ORIGIN = new ConcurrentHashMap<>();

  private UnexpectedFailures() {}

  /** Logs {@code failure} if it is unexpected, at most once per minute and origin. */
  public static void report(@Nullable Throwable failure) {
    if (failure == null) {
      return;
    }
    Throwable cause = Futures.unwrap(failure);
    if (isExpected(cause)) {
      return;
    }
    StackTraceElement[] frames = cause.getStackTrace();
    String origin = cause.getClass().getName() + (frames.length == 0 ? "" : frames[0]);
    long nowNanos = System.nanoTime();
    Long warnedNanos = WARNED_NANOS_BY_ORIGIN.get(origin);
    if (warnedNanos == null || nowNanos - warnedNanos >= WARNING_INTERVAL.toNanos()) {
      WARNED_NANOS_BY_ORIGIN.put(origin, nowNanos);
      LOG.warn(MESSAGE, cause);
    }
  }

  private static boolean isExpected(Throwable cause) {
    return switch (cause) {
      case CancellationException _, RejectedExecutionException _, UncheckedIOException _ -> true;
      case RuntimeException _ -> cause.getClass().getName().startsWith("io.homeward.");
      default -> cause instanceof Exception;
    };
  }
}

package io.homeward.common;

import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes the first {@link OutOfMemoryError} to the process's handler. The JVM's {@code
 * ExitOnOutOfMemoryError} covers neither direct memory nor threads, and futures and Netty catch
 * those errors. Any thread may call.
 */
public final class MemoryExhaustion {
  private static final int MAX_CAUSE_DEPTH = 16;
  private static final AtomicReference<@Nullable Consumer<Throwable>> HANDLER =
      new AtomicReference<>();

  private MemoryExhaustion() {}

  /** {@code handler} runs at most once, so it may log the error. */
  public static void setHandler(Consumer<Throwable> handler) {
    HANDLER.set(handler);
  }

  /** Invokes the handler if {@code failure} or one of its causes is an {@link OutOfMemoryError}. */
  public static void inspectFailure(@Nullable Throwable failure) {
    Throwable cause = failure;
    for (int depth = 0; cause != null && depth < MAX_CAUSE_DEPTH; depth++) {
      if (cause instanceof OutOfMemoryError) {
        Consumer<Throwable> handler = HANDLER.getAndSet(null);
        if (handler != null) {
          handler.accept(cause);
        }
        return;
      }
      cause = cause.getCause();
    }
  }
}

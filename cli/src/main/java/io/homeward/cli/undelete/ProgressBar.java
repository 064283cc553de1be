package io.homeward.cli.undelete;

import java.io.PrintWriter;
import java.time.Duration;

/**
 * One line that a terminal redraws. Elsewhere it is a new line every few seconds. Not thread-safe.
 */
final class ProgressBar {
  private static final int WIDTH = 30;
  private static final String ERASE_LINE = "\r\033[K";

  private final PrintWriter output;
  private final boolean isTerminal;
  private final long drawIntervalNanos;
  private long nextDrawNanos;

  ProgressBar(PrintWriter output, boolean isTerminal) {
    this.output = output;
    this.isTerminal = isTerminal;
    drawIntervalNanos = isTerminal ? 0 : Duration.ofSeconds(5).toNanos();
    nextDrawNanos = System.nanoTime() + drawIntervalNanos;
  }

  void showProgress(long doneCount, long totalCount) {
    long percent = Math.min(100, 100 * doneCount / Math.max(1, totalCount));
    int filledWidth = (int) (percent * WIDTH / 100);
    if (doneCount == totalCount) {
      nextDrawNanos = System.nanoTime();
    }
    showText(
        "[%s%s] %3d%% %d of %d keys"
            .formatted(
                "#".repeat(filledWidth),
                "-".repeat(WIDTH - filledWidth),
                percent,
                doneCount,
                totalCount));
  }

  void showText(String text) {
    if (System.nanoTime() - nextDrawNanos >= 0) {
      nextDrawNanos = System.nanoTime() + drawIntervalNanos;
      output.print(isTerminal ? ERASE_LINE + text : text + System.lineSeparator());
      output.flush();
    }
  }

  /** Call it before other text is printed. */
  void eraseLine() {
    if (isTerminal) {
      output.print(ERASE_LINE);
      output.flush();
    }
  }
}

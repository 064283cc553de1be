package io.homeward.cli.admin;

import io.homeward.bench.UnitConverters.ToDuration;
import io.homeward.operations.api.AdminClient;
import io.homeward.operations.api.AdminException;
import io.homeward.operations.api.Progress;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Repeats the step of an online operation until it is done, and prints each change in progress. */
abstract class OperationCommand extends AdminCommand {
  private static final Duration STEP_INTERVAL = Duration.ofMillis(400);

  private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(2);

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = ToDuration.class,
      description = "Stop waiting after this long. Run the command again to resume.")
  private @Nullable Duration timeout;

  abstract Progress runStep(AdminClient client, long checkpoint);

  /** Without --timeout, the command gives up once every step for this long has been unavailable. */
  Duration getOutageTimeout() {
    return OUTAGE_TIMEOUT;
  }

  /** Does the caller's part of a step. */
  void handleProgress(Progress progress, PrintWriter output)
      throws IOException, InterruptedException {}

  @Override
  void run(AdminClient client, PrintWriter output) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    long lastAnswerNanos = startNanos;
    Progress last = Progress.createRunning("");
    while (true) {
      Progress progress;
      try {
        progress = runStep(client, last.checkpoint());
        lastAnswerNanos = System.nanoTime();
      } catch (AdminException e) {
        if (e.getStatusCode() != AdminException.UNAVAILABLE
            || (timeout == null && hasElapsed(lastAnswerNanos, getOutageTimeout()))) {
          throw e;
        }
        progress = Progress.createRunning("Retrying: " + e.getMessage(), last.checkpoint());
      }
      if (!progress.message().equals(last.message())) {
        output.println(progress.message());
        output.flush();
      }
      if (progress.isDone()) {
        return;
      }
      if (timeout != null && hasElapsed(startNanos, timeout)) {
        throw new IllegalStateException(
            "Not done within --timeout; run the command again to resume. " + progress.message());
      }
      handleProgress(progress, output);
      last = progress;
      Thread.sleep(STEP_INTERVAL);
    }
  }

  static boolean hasElapsed(long startNanos, Duration duration) {
    return System.nanoTime() - startNanos >= duration.toNanos();
  }
}

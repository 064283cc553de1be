package io.homeward.cli.admin;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.homeward.bench.UnitConverters.ToDuration;
import io.homeward.operations.api.AdminClient;
import io.homeward.operations.api.AdminMessages.RestartStep;
import io.homeward.operations.api.AdminMessages.Step;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.api.Progress;
import io.homeward.operations.api.Progress.RestartTarget;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Restarts the nodes one by one, with the operator's own restart command. */
@Command(
    name = "rolling-restart",
    description = "Restart every node, each only while all the others are healthy.")
public final class RollingRestartCommand extends OperationCommand {
  @Option(
      names = "--command",
      paramLabel = "SHELL",
      description = {
        "Restarts the node $$HOMEWARD_NODE on $$HOMEWARD_HOST, for example:",
        "'ssh $$HOMEWARD_HOST sudo systemctl restart homeward'"
      })
  private @Nullable String command;

  @Option(names = "--region", paramLabel = "REGION", description = "Restart only this region.")
  private String region = "";

  @Option(names = "--cancel", description = "End an unfinished rolling restart.")
  private boolean isCancellation;

  @Option(
      names = "--drain-time",
      paramLabel = "DURATION",
      converter = ToDuration.class,
      defaultValue = "45s",
      description = {
        "How long a gateway serves on after it turns unready (default: ${DEFAULT-VALUE}).",
        "Allow for the health check to notice, plus the DNS TTL."
      })
  private Duration drainTime;

  private @Nullable RestartTarget drainingTarget;
  private long drainStartNanos;
  private @Nullable RestartTarget lastTarget;

  @Override
  Progress runStep(AdminClient client, long checkpoint) {
    checkArgument(isCancellation == (command == null), "Give either --command or --cancel");
    Progress progress =
        isCancellation
            ? client.call(AdminMethods.CANCEL_ROLLING_RESTART, new Step(region, checkpoint))
            : client.call(
                AdminMethods.ROLLING_RESTART,
                new RestartStep(
                    region, checkpoint, true, lastTarget == null ? 0 : lastTarget.bootId()));
    RestartTarget target = progress.nodeToRestart();
    // The steps go on during the drain, so a failure elsewhere still postpones the restart.
    return target == null || isDrained(client, target)
        ? progress
        : Progress.createRunning(
            target.name() + ": Serving until clients have moved to other gateways.",
            progress.checkpoint());
  }

  private boolean isDrained(AdminClient client, RestartTarget target) {
    if (!target.equals(drainingTarget)) {
      if (client.getStatus().nodes().stream()
          .noneMatch(node -> node.name().equals(target.name()) && node.endpoint() != null)) {
        return true;
      }
      drainingTarget = target;
      drainStartNanos = System.nanoTime();
    }
    return hasElapsed(drainStartNanos, drainTime);
  }

  @Override
  void handleProgress(Progress progress, PrintWriter output)
      throws IOException, InterruptedException {
    RestartTarget target = progress.nodeToRestart();
    if (target == null || target.equals(lastTarget)) {
      return;
    }
    lastTarget = target;
    var builder = new ProcessBuilder("sh", "-c", command).redirectErrorStream(true);
    builder.environment().put("HOMEWARD_NODE", target.name());
    builder.environment().put("HOMEWARD_HOST", target.host());
    Process process = builder.start();
    process.getOutputStream().close();
    try (var processOutput = process.inputReader(UTF_8)) {
      processOutput.transferTo(output);
    }
    int exitCode = process.waitFor();
    checkState(
        exitCode == 0,
        "--command failed for node=%s with exit code %s; run rolling-restart again to resume",
        target.name(),
        exitCode);
  }
}

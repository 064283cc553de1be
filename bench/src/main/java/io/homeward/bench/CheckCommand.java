package io.homeward.bench;

import static com.google.common.base.Preconditions.checkState;

import io.homeward.bench.history.EventChecker;
import io.homeward.bench.history.HistoryChecker;
import io.homeward.bench.history.HistoryFile;
import io.homeward.bench.history.Operation;
import io.homeward.bench.history.ReceivedEvent;
import io.homeward.bench.workload.ReadBack;
import io.homeward.bench.workload.WorkloadOptions;
import io.homeward.bench.workload.WorkloadResult;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code check} command. */
@Command(
    name = "check",
    mixinStandardHelpOptions = true,
    description =
        "Reads every key of a history from 'bench record' back from every region, and checks that"
            + " all reads, writes and listings are linearizable per key.")
public final class CheckCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private TargetOptions targetOptions;

  @Option(names = "--offline", description = "Checks the history alone, without the read-back.")
  private boolean isOffline;

  @Option(
      names = "--events",
      paramLabel = "FILE",
      description =
          "Also checks what 'bench receive-events' has saved of the bucket's created and removed objects.")
  private @Nullable Path eventFile;

  @Parameters(paramLabel = "HISTORY_FILE")
  private Path historyFile;

  @Override
  public Integer call() throws IOException {
    List<Operation> history = HistoryFile.read(historyFile);
    WorkloadResult result =
        isOffline
            ? new WorkloadResult(history, HistoryChecker.findViolations(history))
            : ReadBack.readBackAndCheck(
                targetOptions.resolveTarget(), history, WorkloadOptions.DEFAULTS);
    if (eventFile != null) {
      List<String> eventViolations =
          EventChecker.findViolations(history, HistoryFile.read(eventFile, ReceivedEvent.class));
      result =
          new WorkloadResult(
              history,
              Stream.concat(result.violations().stream(), eventViolations.stream()).toList());
    }
    PrintWriter output = spec.commandLine().getOut();
    result.printOutcomes(output);
    output.println(result.describeViolations());
    output.flush();
    checkState(
        result.hasAcknowledgedWrite() || !result.violations().isEmpty(),
        "No write in %s succeeded, so the check proves nothing",
        historyFile);
    return result.violations().isEmpty() ? 0 : 1;
  }
}

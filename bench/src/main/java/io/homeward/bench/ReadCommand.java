package io.homeward.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Comparator.comparingDouble;

import io.homeward.bench.load.Dataset;
import io.homeward.bench.load.DatasetReader;
import io.homeward.bench.load.DatasetReader.ReadKind;
import io.homeward.bench.load.DatasetWriter;
import io.homeward.bench.load.LoadReport;
import java.io.PrintWriter;
import java.util.Collections;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code bench read} command. */
@Command(
    name = "read",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Offers open-loop reads of a fixed set of objects, and verifies the answers.")
final class ReadCommand implements Runnable {
  /** A page of 1,000 keys takes about as long to check as an object of this size. */
  private static final long LIST_PAGE_COST_BYTES = 1_000_000;

  @Spec private CommandSpec spec;
  @Mixin private TargetOptions targetOptions;
  @Mixin private LoadOptions loadOptions;

  @Option(names = "--fill", description = "Uploads the objects instead of reading them.")
  private boolean shouldFill;

  @Option(names = "--objects", defaultValue = "100000", description = "The number of objects.")
  private int objectCount;

  @Option(
      names = "--size",
      defaultValue = "20KB",
      converter = UnitConverters.ToBytes.class,
      description = "The size of each object.")
  private long sizeBytes;

  @Option(
      names = "--operation",
      defaultValue = "GET",
      description = "GET or HEAD of Zipf-distributed keys, or LIST of 1,000 keys.")
  private ReadKind kind;

  @Option(names = "--region", description = "Where requests go; if unset, the nearest to home.")
  private @Nullable String region;

  @Option(names = "--rate", defaultValue = "1000", description = "Requests per second.")
  private double rate;

  @Override
  public void run() {
    BenchTarget target = targetOptions.resolveTarget();
    String regionName =
        region != null
            ? region
            : Collections.min(
                target.regions().keySet(),
                comparingDouble(name -> target.getRegion(name).homeRoundTripMillis()));
    var dataset = new Dataset(objectCount, sizeBytes);
    if (shouldFill) {
      DatasetWriter.writeDataset(target, regionName, dataset);
      return;
    }
    checkArgument(rate > 0, "rate=%s must be positive", rate);
    LoadReport report =
        DatasetReader.readDataset(
            target,
            new DatasetReader.Plan(
                dataset,
                regionName,
                kind,
                rate,
                loadOptions.warmUp,
                loadOptions.duration,
                loadOptions.resolveThreadCount(
                    rate,
                    switch (kind) {
                      case GET -> sizeBytes;
                      case HEAD -> 0;
                      case LIST -> LIST_PAGE_COST_BYTES;
                    })),
            targetOptions.findSimulatorProcessDirectory());
    PrintWriter output = spec.commandLine().getOut();
    report.print(output);
    output.flush();
    checkState(
        report.getWrongAnswerCount() == 0,
        "%s wrong answers; the objects must exist from a run with --fill and the same --objects and --size",
        report.getWrongAnswerCount());
  }
}

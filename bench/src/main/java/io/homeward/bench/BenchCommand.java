package io.homeward.bench;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Comparator.comparingDouble;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.util.concurrent.Uninterruptibles;
import io.homeward.bench.client.Balancer;
import io.homeward.bench.history.HistoryFile;
import io.homeward.bench.load.LoadGenerator;
import io.homeward.bench.load.LoadPlan;
import io.homeward.bench.load.LoadReport;
import io.homeward.bench.load.SizeDistribution;
import io.homeward.bench.workload.CheckedWorkload;
import io.homeward.bench.workload.WorkloadOptions;
import io.homeward.bench.workload.WorkloadResult;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code bench} command. */
@Command(
    name = "bench",
    subcommands = {ReadCommand.class, ReceiveEventsCommand.class},
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Offers open-loop S3 load, verifies every byte read, and prints latencies.")
public final class BenchCommand implements Callable<Integer> {
  private static final ObjectMapper JSON = new ObjectMapper();

  @Spec private CommandSpec spec;
  @Mixin private TargetOptions targetOptions;
  @Mixin private LoadOptions loadOptions;

  @Option(names = "--region", description = "Where uploads go; if unset, the farthest from home.")
  private @Nullable String uploadRegion;

  @Option(
      names = "--read-region",
      description = "Where reads go; if unset, another distant region.")
  private @Nullable String readRegion;

  @Option(names = "--rate", defaultValue = "200", description = "Uploads per second.")
  private double rate;

  @Option(
      names = "--size",
      defaultValue = "peak",
      description = "A size such as 20KB, peak (mean 52 KB) or daily (mean 750 KB).")
  private String size;

  @Option(
      names = "--max-size",
      defaultValue = "4GB",
      converter = UnitConverters.ToBytes.class,
      description = "Cuts larger sizes to this one.")
  private long maxSizeBytes;

  @Option(
      names = "--keys",
      defaultValue = "hot-prefix",
      description = "hot-prefix (time-ordered), zipf-prefix, or zipf (overwrites).")
  private String keyPattern;

  @Option(
      names = "--read-fraction",
      defaultValue = "0.05",
      description = "Share of uploads that are read at once.")
  private double readFraction;

  @Option(names = "--list-rate", defaultValue = "0", description = "1,000-key listings per second.")
  private double listRate;

  @Option(
      names = "--get-rate",
      defaultValue = "0",
      description = "Reads per second of a few hot objects.")
  private double getRate;

  @Option(
      names = "--stalled-viewers",
      defaultValue = "0",
      description = "Downloads that stop reading, until --timeout.")
  private int stalledViewerCount;

  @Option(
      names = "--retries",
      defaultValue = "0",
      description = "Repetitions of a failed upload, with the backoff of the AWS SDKs.")
  private int retryCount;

  @Option(
      names = "--balancing",
      defaultValue = "even",
      description =
          "How a request finds its gateway: even (at random), pool (an SDK's connections to a name with many addresses), or least-requests (a load balancer).")
  private String balancing;

  @Option(
      names = "--spike-rate",
      defaultValue = "0",
      description = "Uploads per second during the spike.")
  private double spikeRate;

  @Option(
      names = "--spike-start",
      defaultValue = "0",
      converter = UnitConverters.ToDuration.class,
      description = "When the spike starts, after the warm-up.")
  private Duration spikeStart;

  @Option(
      names = "--spike-duration",
      defaultValue = "0",
      converter = UnitConverters.ToDuration.class,
      description = "How long the spike lasts.")
  private Duration spikeDuration;

  @Option(
      names = "--timeout",
      defaultValue = "30s",
      converter = UnitConverters.ToDuration.class,
      description = "A request fails after this time without progress.")
  private Duration timeout;

  @Option(
      names = "--start-at",
      paramLabel = "EPOCH_SECONDS",
      description = "Start time, the same for generators on several machines.")
  private @Nullable Long startEpochSecond;

  @Option(names = "--output", paramLabel = "FILE", description = "Saves the result for merge.")
  private @Nullable Path outputFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    BenchTarget target = targetOptions.resolveTarget();
    List<String> farthestFirst =
        target.regions().keySet().stream()
            .sorted(comparingDouble(name -> -target.getRegion(name).homeRoundTripMillis()))
            .toList();
    String uploads = uploadRegion == null ? farthestFirst.getFirst() : uploadRegion;
    String otherRegion =
        farthestFirst.stream().filter(name -> !name.equals(uploads)).findFirst().orElse(uploads);
    SizeDistribution sizes = SizeDistribution.parse(size, maxSizeBytes);
    var plan =
        new LoadPlan(
            uploads,
            readRegion == null ? otherRegion : readRegion,
            rate,
            sizes,
            parseChoice(
                LoadPlan.KeyPattern.class, "--keys", keyPattern, "hot-prefix, zipf-prefix or zipf"),
            readFraction,
            listRate,
            getRate,
            stalledViewerCount,
            retryCount,
            parseChoice(
                Balancer.Policy.class, "--balancing", balancing, "even, pool or least-requests"),
            new LoadPlan.Spike(spikeRate, spikeStart, spikeDuration),
            loadOptions.warmUp,
            loadOptions.duration,
            timeout,
            loadOptions.resolveThreadCount(
                Math.max(rate, spikeRate) * (1 + readFraction) + getRate + listRate,
                sizes.estimateMeanSize()));
    Instant start =
        startEpochSecond == null
            ? Instant.now().plusMillis(200)
            : Instant.ofEpochSecond(startEpochSecond);
    GeneratorWarmUp.runBefore(start);
    LoadReport report =
        LoadGenerator.run(target, plan, start, targetOptions.findSimulatorProcessDirectory());
    if (outputFile != null) {
      JSON.writeValue(outputFile.toFile(), report.toJson(/* withHistograms= */ true));
    }
    return printReport(report);
  }

  @Command(
      name = "merge",
      mixinStandardHelpOptions = true,
      description = "Adds up the --output files of generators that ran at the same time.")
  int mergeResults(@Parameters(paramLabel = "FILE", arity = "1..*") List<Path> files)
      throws IOException {
    List<LoadReport> reports = new ArrayList<>();
    for (Path file : files) {
      reports.add(LoadReport.fromJson(JSON.readTree(file.toFile())));
    }
    return printReport(reports.stream().reduce(LoadReport::add).orElseThrow());
  }

  @Command(
      name = "record",
      mixinStandardHelpOptions = true,
      showDefaultValues = true,
      description =
          "Runs a mix of all operations from all regions and saves its history for check.")
  int recordHistory(
      @Mixin TargetOptions options,
      @Option(names = "--rate", defaultValue = "50", description = "Steps per second.")
          double stepRate,
      @Option(
              names = "--duration",
              defaultValue = "60s",
              converter = UnitConverters.ToDuration.class,
              description = "How long the load runs.")
          Duration loadDuration,
      @Option(
              names = "--versions",
              description =
                  "Also reads, lists and deletes versions. The bucket's versioning must be enabled.")
          boolean usesVersions,
      @Option(
              names = "--expiry",
              description =
                  "Tags half of the overwrites with expires=true. A lifecycle rule may expire those.")
          boolean usesExpiry,
      @Parameters(paramLabel = "HISTORY_FILE") Path historyFile)
      throws IOException {
    if (!(stepRate > 0)) {
      throw new IllegalArgumentException("rate=" + stepRate + " must be positive");
    }
    try (var workload =
        CheckedWorkload.start(
            options.resolveTarget(),
            WorkloadOptions.DEFAULTS
                .withRate(stepRate)
                .withVersions(usesVersions)
                .withExpiry(usesExpiry))) {
      Uninterruptibles.sleepUninterruptibly(loadDuration);
      workload.stopLoad();
      var result = new WorkloadResult(workload.getHistory(), List.of());
      HistoryFile.write(historyFile, result.operations());
      result.printOutcomes(getOutput());
      getOutput()
          .printf(
              "Saved %d operations in %s, of which %d failed%n",
              result.operations().size(), historyFile, result.getFailures().size())
          .flush();
      checkState(
          result.hasAcknowledgedWrite(), "No write succeeded, so the history cannot be checked");
    }
    return 0;
  }

  private static <E extends Enum<E>> E parseChoice(
      Class<E> type, String optionName, String text, String choices) {
    try {
      return Enum.valueOf(type, text.toUpperCase(Locale.ROOT).replace('-', '_'));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "%s '%s' is not %s".formatted(optionName, text, choices), e);
    }
  }

  private int printReport(LoadReport report) {
    report.print(getOutput());
    getOutput().flush();
    if (report.getWrongAnswerCount() > 0 || (report.getUploadCount() == 0 && rate > 0)) {
      throw new IllegalStateException(
          "%d wrong answers, %d successful uploads"
              .formatted(report.getWrongAnswerCount(), report.getUploadCount()));
    }
    return 0;
  }

  private PrintWriter getOutput() {
    return spec.commandLine().getOut();
  }
}

package io.homeward.cli.undelete;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.homeward.cli.AdminTarget;
import io.homeward.cli.ClusterOptions;
import io.homeward.cli.gateway.GatewayClient;
import io.homeward.cli.gateway.GatewayOptions;
import io.homeward.cli.undelete.UndeleteReport.Outcome;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.s3.wire.Extensions;
import io.homeward.s3.wire.XmlElement;
import java.io.Console;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Undoes a mass delete or overwrite, through the S3 API of the gateways in the bucket's home. */
@Command(
    name = "undelete",
    description = {
      "Make the versions that were current at an earlier time current again.",
      "It removes later delete markers, or copies the version. No object is destroyed.",
      "Prints one JSON object per changed key, and fails if any was skipped or failed."
    })
public final class UndeleteCommand implements Callable<Integer> {
  private static final int MAX_CONSECUTIVE_FAILURE_COUNT = 100;
  private static final int MAX_CONCURRENCY = 1024;

  @Mixin private ClusterOptions clusterOptions;
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "BUCKET", description = "A bucket whose versioning is enabled.")
  private String bucket;

  @Option(
      names = "--prefix",
      paramLabel = "PREFIX",
      description = "Only the keys that start with this text (default: all).")
  private String prefix = "";

  @Option(
      names = "--as-of",
      required = true,
      paramLabel = "TIME",
      description =
          "Such as 2027-01-09T14:30:00Z, '2027-01-09 14:30' (local time) or '10 minutes ago'.")
  private String asOfText;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      description =
          "Skip the keys that changed after this time (default: the start of the command).")
  private @Nullable String untilText;

  @Option(names = "--dry-run", description = "Only print what would be done.")
  private boolean isDryRun;

  @Option(
      names = "--concurrency",
      paramLabel = "COUNT",
      description = "The keys to restore at once (default: ${DEFAULT-VALUE}).")
  private int concurrency = 32;

  @Mixin private GatewayOptions gatewayOptions;

  @Override
  public Integer call() throws IOException {
    long startNanos = System.nanoTime();
    ZonedDateTime now = ZonedDateTime.now(ZoneId.systemDefault());
    Instant asOf = TimeParser.parseTime(asOfText, now);
    Instant until = untilText == null ? Instant.MAX : TimeParser.parseTime(untilText, now);
    checkArgument(
        asOf.getEpochSecond() <= now.toEpochSecond(),
        "--as-of '%s' is %s, which is in the future",
        asOfText,
        formatTime(asOf));
    checkArgument(
        asOf.isBefore(until), "--until '%s' must be later than --as-of '%s'", untilText, asOfText);
    checkArgument(
        concurrency >= 1 && concurrency <= MAX_CONCURRENCY,
        "--concurrency %s must be from 1 to %s",
        concurrency,
        MAX_CONCURRENCY);
    bucket = GatewayOptions.parseBucketName(bucket);
    AdminTarget target = clusterOptions.resolveTarget();
    try (var client = gatewayOptions.createClient(target, bucket)) {
      checkState(
          client
              .getDocument(Map.of("versioning", ""), "VersioningConfiguration")
              .getChildText("Status")
              .equals("Enabled"),
          "The versioning of bucket=%s must be enabled. If it never was, no earlier versions exist.",
          bucket);
      // Read before the request: its duration must not make a write before the start count as
      // newer.
      long elapsedNanos = System.nanoTime() - startNanos;
      Instant startTime = getClusterTime(client).minusNanos(elapsedNanos);
      var restorer =
          new VersionRestorer(
              client, target.createClient().getStatus().featureVersion() >= FeatureVersion.V5);
      return restoreKeys(restorer, asOf, until.isBefore(startTime) ? until : startTime);
    }
  }

  /** The first scan only counts, so that the progress has a total and no plan is held in memory. */
  private int restoreKeys(VersionRestorer restorer, Instant asOf, Instant until) {
    GatewayClient client = restorer.client();
    PrintWriter notices = spec.commandLine().getErr();
    notices.printf(
        "%s %s/%s as of %s%n",
        isDryRun ? "Dry run: restoring" : "Restoring", bucket, prefix, formatTime(asOf));
    var bar =
        new ProgressBar(
            notices, Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent());
    var changeCount = new AtomicLong();
    var versionCount = new AtomicLong();
    new ChangeScanner(asOf, _ -> changeCount.incrementAndGet())
        .scanBucket(
            client,
            prefix,
            count -> bar.showText("Scanned %d versions".formatted(versionCount.addAndGet(count))));
    checkArgument(
        versionCount.get() > 0,
        "No key of bucket=%s starts with prefix=%s, which is matched literally",
        bucket,
        prefix);
    var report = new UndeleteReport(spec.commandLine().getOut(), bar, changeCount.get());
    var permits = new Semaphore(concurrency);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Consumer<KeyChange> startRestoration =
          change -> {
            permits.acquireUninterruptibly();
            checkState(
                report.getConsecutiveFailureCount() < MAX_CONSECUTIVE_FAILURE_COUNT,
                "Stopped after %s consecutive failures; run the command again to resume",
                MAX_CONSECUTIVE_FAILURE_COUNT);
            executor.execute(
                () -> {
                  try {
                    report.addOutcome(change, restoreKey(restorer, change, until), "");
                  } catch (RuntimeException e) {
                    report.addOutcome(
                        change, Outcome.FAILED, Objects.toString(e.getMessage(), e.toString()));
                  } finally {
                    permits.release();
                  }
                });
          };
      new ChangeScanner(asOf, startRestoration).scanBucket(client, prefix, _ -> {});
    } finally {
      bar.eraseLine();
    }
    notices.println(report.formatSummary());
    notices.flush();
    return report.hasUnrestoredKeys() ? ExitCode.SOFTWARE : ExitCode.OK;
  }

  private Outcome restoreKey(VersionRestorer restorer, KeyChange change, Instant until) {
    ListedVersion target = change.target();
    if (target == null) {
      return change.isTargetDestroyed() ? Outcome.VERSION_DESTROYED : Outcome.NO_EARLIER_VERSION;
    }
    if (change.newest().etag().equals(target.etag()) && restorer.isCurrentCopyOf(target)) {
      return Outcome.UNCHANGED;
    }
    if (change.newest().modifiedTime().isAfter(until)) {
      return Outcome.NEWER_WRITE;
    }
    if (isDryRun) {
      return Outcome.WOULD_RESTORE;
    }
    return restorer.restoreVersion(change, target);
  }

  /** Versions are dated by the cluster's clocks, from which this machine's may differ. */
  private Instant getClusterTime(GatewayClient client) {
    XmlElement page =
        client.getDocument(
            Map.of(
                "versions",
                "",
                "prefix",
                prefix,
                "encoding-type",
                "url",
                "max-keys",
                "0",
                Extensions.EXACT_VERSIONS,
                "true"),
            "ListVersionsResult");
    return Instant.ofEpochMilli(Long.parseLong(page.getChildText(Extensions.NOW_MILLIS_ELEMENT)));
  }

  private static String formatTime(Instant time) {
    return DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSS xxx", Locale.ROOT)
        .format(time.atZone(ZoneId.systemDefault()));
  }
}

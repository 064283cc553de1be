package io.homeward.cli.erase;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.homeward.cli.AdminTarget;
import io.homeward.cli.ClusterOptions;
import io.homeward.cli.gateway.GatewayClient;
import io.homeward.cli.gateway.GatewayOptions;
import io.homeward.operations.api.AdminClient;
import io.homeward.operations.api.AdminException;
import io.homeward.operations.api.AdminJson;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.api.Erasure;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Erases deleted objects now, instead of within the erase deadline. */
@Command(
    name = "erase",
    description = {
      "Make everything that has been deleted unreadable now, key names included.",
      "With --wait, print a receipt, and exit with 1 if a node or a copy of the index was not reached."
    })
public final class EraseCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(400);
  private static final Duration OUTAGE_TIMEOUT = Duration.ofSeconds(30);

  /** What {@code --bucket} has deleted. */
  private record Deletion(String bucket, String prefix, long versionCount, long uploadCount) {}

  @Mixin private ClusterOptions clusterOptions;
  @Mixin private GatewayOptions gatewayOptions;
  @Spec private CommandSpec spec;

  @Option(
      names = "--wait",
      description = "Return once the erasure has finished. Otherwise it runs in the background.")
  private boolean waits;

  @Option(
      names = "--bucket",
      paramLabel = "BUCKET",
      description = "First delete every version and unfinished upload in this bucket.")
  private @Nullable String bucket;

  @Option(
      names = "--prefix",
      paramLabel = "PREFIX",
      description = "With --bucket: only the keys that start with this text.")
  private @Nullable String prefix;

  @Option(names = "--yes", description = "With --bucket: do not ask for a confirmation.")
  private boolean isConfirmed;

  @Option(names = "--json", description = "Print the receipt as JSON.")
  private boolean isJson;

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkArgument(prefix == null || bucket != null, "--prefix needs --bucket");
    AdminTarget target = clusterOptions.resolveTarget();
    Deletion deletion =
        bucket == null ? null : deleteObjects(target, GatewayOptions.parseBucketName(bucket));
    Erasure erasure = runErasure(target.createClient());
    PrintWriter output = spec.commandLine().getOut();
    if (isJson) {
      ObjectNode receipt = AdminJson.MAPPER.valueToTree(erasure);
      output.println(
          receipt.set("deleted", AdminJson.MAPPER.valueToTree(deletion)).toPrettyString());
    } else {
      printReceipt(erasure, deletion, output);
    }
    output.flush();
    checkState(
        !waits || erasure.isComplete(),
        "The erasure is incomplete, because it did not reach %s",
        erasure.unreached().stream()
            .map(Erasure.Unreached::name)
            .distinct()
            .collect(Collectors.joining(", ")));
    return ExitCode.OK;
  }

  private Deletion deleteObjects(AdminTarget target, String bucketName) throws IOException {
    try (GatewayClient client = gatewayOptions.createClient(target, bucketName)) {
      var deleter = new PrefixDeleter(client, Objects.toString(prefix, ""));
      if (!isConfirmed) {
        confirmDeletion(bucketName, deleter);
      }
      PrefixDeleter.Counts deleted = deleter.deleteEntries();
      return new Deletion(
          bucketName, deleter.prefix(), deleted.versionCount(), deleted.uploadCount());
    }
  }

  private void confirmDeletion(String bucketName, PrefixDeleter deleter) throws IOException {
    PrefixDeleter.Counts counts = deleter.countEntries();
    printNotice(
        "This destroys %d versions and %d unfinished uploads in %s/%s*. Type the bucket's name to confirm:"
            .formatted(counts.versionCount(), counts.uploadCount(), bucketName, deleter.prefix()));
    String answer = new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine();
    checkState(
        answer != null && answer.strip().equals(bucketName),
        "Nothing was deleted. Type %s to confirm, or pass --yes.",
        bucketName);
  }

  private Erasure runErasure(AdminClient client) throws InterruptedException {
    var request = new Erasure.Request(UUID.randomUUID().toString());
    String lastStep = "";
    long lastAnswerNanos = System.nanoTime();
    while (true) {
      try {
        Erasure erasure = client.call(AdminMethods.ERASE, request);
        lastAnswerNanos = System.nanoTime();
        if (!waits || erasure.step().isEmpty()) {
          return erasure;
        }
        if (!erasure.step().equals(lastStep)) {
          lastStep = erasure.step();
          printNotice(lastStep);
        }
      } catch (AdminException e) {
        if (e.getStatusCode() != AdminException.UNAVAILABLE
            || System.nanoTime() - lastAnswerNanos > OUTAGE_TIMEOUT.toNanos()) {
          throw e;
        }
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private void printReceipt(Erasure erasure, @Nullable Deletion deletion, PrintWriter output) {
    output.println("Erasure:           " + erasure.id());
    if (deletion != null) {
      output.printf(
          "Deleted:           %d versions and %d unfinished uploads in %s/%s*%n",
          deletion.versionCount(), deletion.uploadCount(), deletion.bucket(), deletion.prefix());
    }
    output.println("Covers deletes to: " + erasure.startedAt());
    if (!waits) {
      output.println("Result:            started; only --wait confirms it");
      return;
    }
    output.println("Finished:          " + erasure.finishedAt());
    output.printf(
        "Index replicas:    %d, in %d shards%n", erasure.indexReplicaCount(), erasure.shardCount());
    output.println("Rewritten extents: " + erasure.rewrittenExtentCount());
    output.println("Reached nodes:     " + String.join(", ", erasure.reachedNodes()));
    erasure
        .unreached()
        .forEach(each -> output.printf("Not reached:       %s (%s)%n", each.name(), each.reason()));
    output.println("Result:            " + (erasure.isComplete() ? "complete" : "INCOMPLETE"));
  }

  /** Prints to standard error, so that scripts can parse the output. */
  private void printNotice(String text) {
    spec.commandLine().getErr().println(text);
    spec.commandLine().getErr().flush();
  }
}

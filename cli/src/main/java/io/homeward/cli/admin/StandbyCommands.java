package io.homeward.cli.admin;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.HashMultiset;
import io.homeward.operations.api.AdminClient;
import io.homeward.operations.api.AdminJson;
import io.homeward.operations.api.AdminMessages.BucketName;
import io.homeward.operations.api.AdminMethod;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.api.Progress;
import io.homeward.operations.api.StandbyStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for a bucket's standby. */
@Command(
    name = "standby",
    description = "Keep a second copy of a bucket in another home region.",
    subcommands = {
      StandbyCommands.AddStandby.class,
      StandbyCommands.ShowStatus.class,
      StandbyCommands.ListLostWrites.class,
      StandbyCommands.RecoverLostWrites.class,
      StandbyCommands.ResyncStandby.class,
      StandbyCommands.RemoveStandby.class
    })
final class StandbyCommands {
  private StandbyCommands() {}

  static void printStandbys(List<StandbyStatus> standbys, PrintWriter output) {
    var table =
        new TextTable(
            "BUCKET",
            "PRIMARY",
            "STANDBY",
            "STATE",
            "ROW LAG",
            "AWAITED",
            "BYTE LAG",
            "ROWS COMPLETE UNTIL");
    for (StandbyStatus status : standbys) {
      table.addRow(
          status.bucket(),
          status.primary(),
          status.standby(),
          status.state(),
          formatSeconds(status.rowLagSeconds()),
          TextTable.formatSize(status.awaitedBytes()),
          formatSeconds(status.byteLagSeconds()),
          status.rowsCompleteUntil());
    }
    table.print(output);
    for (StandbyStatus status : standbys) {
      if (status.deliveryError() != null) {
        output.println(
            "The last batch of bucket %s has failed: %s"
                .formatted(status.bucket(), status.deliveryError()));
      }
      Long byteCount = status.primaryAwaitedBytes();
      if (byteCount != null && byteCount > 0) {
        output.println(
            "Bucket %s has yet to copy %s that it took over in a failover."
                .formatted(status.bucket(), TextTable.formatSize(byteCount)));
      }
    }
  }

  private static @Nullable String formatSeconds(@Nullable Double seconds) {
    return seconds == null ? null : String.format(Locale.ROOT, "%.1f s", seconds);
  }

  /** A command that prints the status of one bucket's standby. */
  abstract static class StandbyCommand extends QueryCommand<StandbyStatus> {
    @Parameters(paramLabel = "BUCKET", description = "The bucket.")
    String bucket;

    @Override
    void printText(StandbyStatus status, PrintWriter output) {
      printStandbys(List.of(status), output);
    }
  }

  @Command(name = "add", description = "Add a standby. It is seeded in the background.")
  static final class AddStandby extends StandbyCommand {
    @Option(
        names = "--region",
        required = true,
        paramLabel = "REGION",
        description = "A home region other than the bucket's.")
    private String region;

    @Override
    StandbyStatus fetchAnswer(AdminClient client) {
      return client.call(AdminMethods.ADD_STANDBY, new StandbyStatus.NewStandby(bucket, region));
    }
  }

  @Command(name = "status", description = "Show a standby's state, lag and awaited bytes.")
  static final class ShowStatus extends StandbyCommand {
    @Override
    StandbyStatus fetchAnswer(AdminClient client) {
      return client.call(AdminMethods.GET_STANDBY_STATUS, new BucketName(bucket));
    }
  }

  /** A command that prints the writes that only a former primary has, one JSON object per line. */
  abstract static class LostWritesCommand extends AdminCommand {
    @Parameters(paramLabel = "BUCKET", description = "The bucket.")
    private String bucket;

    @Option(
        names = "--prefix",
        paramLabel = "PREFIX",
        description = "Only the keys that start with this.")
    private String prefix = "";

    abstract AdminMethod<StandbyStatus.LostWriteRequest, StandbyStatus.LostWritePage> getMethod();

    @Override
    void run(AdminClient client, PrintWriter output) throws IOException {
      var states = HashMultiset.<String>create();
      String cursor = "";
      do {
        StandbyStatus.LostWritePage page =
            client.call(getMethod(), new StandbyStatus.LostWriteRequest(bucket, prefix, cursor));
        for (StandbyStatus.LostWrite write : page.writes()) {
          output.println(AdminJson.MAPPER.writeValueAsString(write));
          states.add(write.state());
        }
        cursor = page.nextCursor();
      } while (!cursor.isEmpty());
      checkState(
          !states.contains("UNREADABLE"),
          "The former primary has lost the bytes of versionCount=%s",
          states.count("UNREADABLE"));
      checkState(
          !states.contains("CONFLICT"),
          "versionCount=%s cannot be recovered, since their numbers are not below those of later writes",
          states.count("CONFLICT"));
      if (states.contains("UNKNOWN")) {
        printNotice(
            "Only one copy has versionCount=%d. The former primary may have been rolled back, so it is unknown whether clients have deleted them. Delete none."
                .formatted(states.count("UNKNOWN")));
      }
    }
  }

  @Command(
      name = "lost-writes",
      description = "List the writes that only the former primary has after a forced failover.")
  static final class ListLostWrites extends LostWritesCommand {
    @Override
    AdminMethod<StandbyStatus.LostWriteRequest, StandbyStatus.LostWritePage> getMethod() {
      return AdminMethods.LIST_LOST_WRITES;
    }
  }

  @Command(
      name = "recover",
      description = "Add the former primary's lost writes to the bucket, below any later write.")
  static final class RecoverLostWrites extends LostWritesCommand {
    @Override
    AdminMethod<StandbyStatus.LostWriteRequest, StandbyStatus.LostWritePage> getMethod() {
      return AdminMethods.RECOVER_LOST_WRITES;
    }
  }

  @Command(
      name = "resync",
      description =
          "Make a standby's rows equal to the primary's, and copy the bytes that it lacks.")
  static final class ResyncStandby extends StandbyCommand {
    @Option(
        names = "--accept-data-loss",
        description = "Let a frozen standby discard the writes that the primary has lost.")
    private boolean acceptsDataLoss;

    @Override
    StandbyStatus fetchAnswer(AdminClient client) {
      return client.call(
          AdminMethods.RESYNC_STANDBY, new StandbyStatus.StandbyChange(bucket, acceptsDataLoss));
    }
  }

  @Command(
      name = "failover",
      description = "Swap a bucket and its standby. By default no write is lost.")
  static final class FailOver extends OperationCommand {
    @Parameters(paramLabel = "BUCKET", description = "The bucket.")
    private String bucket;

    @Option(
        names = "--accept-data-loss",
        description =
            "Take over even if the primary does not answer. Its latest writes may be lost.")
    private boolean acceptsDataLoss;

    @Option(
        names = "--region",
        paramLabel = "REGION",
        description =
            "The region that must serve it, so that a repeated command does not fail back.")
    private String region = "";

    @Override
    Progress runStep(AdminClient client, long checkpoint) {
      return client.call(
          AdminMethods.FAIL_OVER,
          new StandbyStatus.FailoverStep(bucket, region, acceptsDataLoss, checkpoint));
    }
  }

  @Command(name = "move", description = "Move a bucket to another home region while it is in use.")
  static final class MoveBucket extends OperationCommand {
    @Parameters(paramLabel = "BUCKET", description = "The bucket.")
    private String bucket;

    @Option(
        names = "--region",
        required = true,
        paramLabel = "REGION",
        description = "Its new home region.")
    private String region;

    @Override
    Progress runStep(AdminClient client, long checkpoint) {
      return client.call(
          AdminMethods.MOVE_BUCKET,
          new StandbyStatus.FailoverStep(bucket, region, /* acceptDataLoss= */ false, checkpoint));
    }
  }

  @Command(name = "remove", description = "Delete a standby with all its rows and bytes.")
  static final class RemoveStandby extends AdminCommand {
    @Parameters(paramLabel = "BUCKET", description = "The bucket.")
    private String bucket;

    @Option(
        names = "--accept-data-loss",
        description = "Remove it although it may hold the only copy of some objects.")
    private boolean acceptsDataLoss;

    @Override
    void run(AdminClient client, PrintWriter output) {
      client.call(
          AdminMethods.REMOVE_STANDBY, new StandbyStatus.StandbyChange(bucket, acceptsDataLoss));
      output.println(
          "Bucket %s has no standby. Its space is freed in the background.".formatted(bucket));
    }
  }
}

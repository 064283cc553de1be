package io.homeward.cli.admin;

import io.homeward.operations.api.AdminClient;
import io.homeward.operations.api.AdminMessages.BucketInfo;
import io.homeward.operations.api.AdminMessages.BucketList;
import io.homeward.operations.api.AdminMessages.BucketName;
import io.homeward.operations.api.AdminMessages.BucketSettings;
import io.homeward.operations.api.AdminMessages.Empty;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.api.UsageInfo;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for bucket settings that the S3 API does not cover. */
@Command(
    name = "bucket",
    description = "List buckets, show their usage, change their settings and move them.",
    subcommands = {
      BucketCommands.ListBuckets.class,
      BucketCommands.ShowUsage.class,
      BucketCommands.ConfigureBucket.class,
      StandbyCommands.class,
      StandbyCommands.FailOver.class,
      StandbyCommands.MoveBucket.class
    })
public final class BucketCommands {
  private BucketCommands() {}

  @Command(name = "list", description = "List the buckets with their settings.")
  static final class ListBuckets extends QueryCommand<BucketList> {
    @Override
    BucketList fetchAnswer(AdminClient client) {
      return client.call(AdminMethods.LIST_BUCKETS, new Empty());
    }

    @Override
    void printText(BucketList list, PrintWriter output) {
      var table = new TextTable("BUCKET", "HOME", "SHIP HOME FIRST", "CORS", "POLICY");
      for (BucketInfo bucket : list.buckets()) {
        table.addRow(
            bucket.name(),
            bucket.homeRegion(),
            bucket.shipHomeFirst(),
            bucket.hasCors(),
            bucket.hasPolicy());
      }
      table.print(output);
    }
  }

  @Command(name = "usage", description = "Show a bucket's objects, versions and bytes.")
  static final class ShowUsage extends QueryCommand<UsageInfo> {
    @Parameters(paramLabel = "BUCKET", description = "The bucket to show.")
    private String bucket;

    @Override
    UsageInfo fetchAnswer(AdminClient client) {
      return client.call(AdminMethods.GET_BUCKET_USAGE, new BucketName(bucket));
    }

    @Override
    void printText(UsageInfo usage, PrintWriter output) {
      var table = new TextTable("BUCKET", "OBJECTS", "VERSIONS", "DELETE MARKERS", "SIZE");
      table.addRow(
          usage.bucket(),
          usage.objectCount(),
          usage.versionCount(),
          usage.deleteMarkerCount(),
          TextTable.formatSize(usage.bytes()));
      table.print(output);
      if (usage.isCounting()) {
        output.println("The index is still counting the objects from before the upgrade.");
      }
    }
  }

  @Command(name = "set", description = "Change a bucket's settings.")
  static final class ConfigureBucket extends AdminCommand {
    @Parameters(paramLabel = "BUCKET", description = "The bucket to change.")
    private String bucket;

    @Option(
        names = "--ship-home-first",
        required = true,
        arity = "1",
        paramLabel = "true|false",
        description = "Whether an upload's bytes are stored in the home region before the reply.")
    private boolean shipHomeFirst;

    @Override
    void run(AdminClient client, PrintWriter output) {
      client.call(AdminMethods.CONFIGURE_BUCKET, new BucketSettings(bucket, shipHomeFirst));
      output.println("Bucket %s has ship-home-first=%s.".formatted(bucket, shipHomeFirst));
    }
  }
}

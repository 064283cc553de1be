package io.homeward.cli.admin;

import io.homeward.common.Units;
import io.homeward.operations.api.AdminClient;
import io.homeward.operations.api.AdminMessages.ObjectName;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.api.ObjectLocation;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints the extents of one object. */
@Command(name = "locate", description = "Show where an object's bytes are now.")
public final class LocateCommand extends QueryCommand<ObjectLocation> {
  @Parameters(index = "0", paramLabel = "BUCKET", description = "The object's bucket.")
  private String bucket;

  @Parameters(index = "1", paramLabel = "KEY", description = "The object's key.")
  private String key;

  @Option(
      names = "--version-id",
      paramLabel = "ID",
      description = "The version to locate, instead of the current one.")
  private String versionId = "";

  @Override
  ObjectLocation fetchAnswer(AdminClient client) {
    return client.call(AdminMethods.LOCATE_OBJECT, new ObjectName(bucket, key, versionId));
  }

  @Override
  void printText(ObjectLocation location, PrintWriter output) {
    output.println(
        "%s (%s, home region %s)"
            .formatted(location.state(), Units.formatSize(location.size()), location.homeRegion()));
    var table = new TextTable("EXTENT", "REGION", "LAYOUT", "BYTES", "NODES", "UNREACHABLE");
    for (ObjectLocation.Extent extent : location.extents()) {
      table.addRow(
          extent.id(),
          describeRegion(extent),
          extent.layout(),
          extent.bytes(),
          extent.nodes(),
          extent.unreachableNodes());
    }
    table.print(output);
  }

  private static String describeRegion(ObjectLocation.Extent extent) {
    if (extent.isLost()) {
      return ObjectLocation.LOST;
    }
    return extent.isUnreadable() ? ObjectLocation.UNREADABLE : extent.region();
  }
}

package io.homeward.cli.admin;

import static com.google.common.base.Preconditions.checkArgument;

import io.homeward.operations.api.AdminClient;
import io.homeward.operations.api.AdminMessages.NewRegion;
import io.homeward.operations.api.AdminMessages.Step;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.api.Progress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that add and remove regions. */
@Command(
    name = "region",
    description = "Add and remove regions.",
    subcommands = {
      RegionCommands.AddRegion.class,
      RegionCommands.RemoveRegion.class,
      RegionCommands.RemoveLostRegion.class
    })
public final class RegionCommands {
  private RegionCommands() {}

  @Command(
      name = "add",
      description = "Wait until the newly started nodes of a region accept uploads.")
  static final class AddRegion extends OperationCommand {
    @Parameters(paramLabel = "REGION", description = "The region in the nodes' configuration.")
    private String name;

    @Option(
        names = "--shards",
        paramLabel = "N",
        description = "Also make it a home region with N shards. It needs five index nodes.")
    private int shardCount;

    @Override
    Progress runStep(AdminClient client, long checkpoint) {
      return client.call(AdminMethods.ADD_REGION, new NewRegion(name, shardCount));
    }
  }

  @Command(
      name = "remove",
      description = "Stop a region's uploads, wait until its bytes are home, and remove it.")
  static final class RemoveRegion extends OperationCommand {
    @Parameters(paramLabel = "REGION", description = "A region without index shards.")
    private String name;

    @Option(names = "--cancel", description = "Let a region that is draining take uploads again.")
    private boolean isCancellation;

    @Override
    Progress runStep(AdminClient client, long checkpoint) {
      return client.call(
          isCancellation ? AdminMethods.CANCEL_REGION_REMOVAL : AdminMethods.REMOVE_REGION,
          new Step(name, checkpoint));
    }
  }

  @Command(
      name = "remove-lost",
      description = "Fence a region that is gone for good, and list the objects lost with it.")
  static final class RemoveLostRegion extends RemoveLostCommand {
    @Parameters(
        paramLabel = "REGION",
        description = "An unreachable region without a majority of the map's voters.")
    private String name;

    @Option(
        names = "--force",
        description = "Remove a home region. All objects of its buckets are lost.")
    private boolean isForced;

    RemoveLostRegion() {
      super(AdminMethods.LIST_REGION_KEYS_AT_RISK, AdminMethods.FENCE_LOST_REGION);
    }

    @Override
    String getName() {
      return name;
    }

    @Override
    boolean isForced() {
      return isForced;
    }

    /** A region that is only cut off cannot be told from one that is lost, so this always asks. */
    @Override
    void checkConsent(boolean isLossAccepted) {
      checkArgument(
          isLossAccepted,
          "Objects whose only copies are in region=%s will be unreadable even if it returns;"
              + " confirm with --accept-data-loss",
          name);
    }
  }
}

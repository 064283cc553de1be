package io.homeward.cli.admin;

import io.homeward.operations.api.AdminClient;
import io.homeward.operations.api.AdminMessages.Step;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.api.Progress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that add and remove nodes. */
@Command(
    name = "node",
    description = "Add and remove nodes.",
    subcommands = {
      NodeCommands.AddNode.class,
      NodeCommands.DecommissionNode.class,
      NodeCommands.RemoveLostNode.class,
      NodeCommands.ConfirmWipedNode.class
    })
public final class NodeCommands {
  private NodeCommands() {}

  @Command(
      name = "add",
      description = "Wait for a newly started node to join, and move its share of data to it.")
  static final class AddNode extends OperationCommand {
    @Parameters(paramLabel = "NODE", description = "The name in the node's configuration.")
    private String name;

    @Override
    Progress runStep(AdminClient client, long checkpoint) {
      return client.call(AdminMethods.ADD_NODE, new Step(name, checkpoint));
    }
  }

  @Command(
      name = "decommission",
      description = "Move a node's extents and index replicas to others, and then remove it.")
  static final class DecommissionNode extends OperationCommand {
    @Parameters(paramLabel = "NODE", description = "The node's name.")
    private String name;

    @Option(names = "--cancel", description = "Keep a node whose decommission has not finished.")
    private boolean isCancellation;

    @Override
    Progress runStep(AdminClient client, long checkpoint) {
      return client.call(
          isCancellation ? AdminMethods.CANCEL_DECOMMISSION : AdminMethods.DECOMMISSION_NODE,
          new Step(name, checkpoint));
    }
  }

  @Command(
      name = "remove-lost",
      description = "Remove a node that is gone for good, and wait until its data is repaired.")
  static final class RemoveLostNode extends RemoveLostCommand {
    @Parameters(paramLabel = "NODE", description = "The node's name.")
    private String name;

    @Option(names = "--force", description = "Remove it although it runs, as a stolen machine may.")
    private boolean isForced;

    RemoveLostNode() {
      super(AdminMethods.LIST_NODE_KEYS_AT_RISK, AdminMethods.REMOVE_LOST_NODE);
    }

    @Override
    boolean isForced() {
      return isForced;
    }

    @Override
    String getName() {
      return name;
    }
  }

  @Command(
      name = "confirm-wiped",
      description =
          "Declare that a removed node's disks are wiped or destroyed, so that `erase` can be complete.")
  static final class ConfirmWipedNode extends OperationCommand {
    @Parameters(paramLabel = "NODE", description = "The removed node's name.")
    private String name;

    @Override
    Progress runStep(AdminClient client, long checkpoint) {
      return client.call(AdminMethods.CONFIRM_WIPED_NODE, new Step(name, checkpoint));
    }
  }
}

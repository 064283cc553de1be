package io.homeward.cli.admin;

import io.homeward.operations.api.AdminClient;
import io.homeward.operations.api.AdminMessages.Step;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.api.Progress;
import picocli.CommandLine.Command;

/** Evens out the load of the nodes in the home regions. */
@Command(
    name = "rebalance",
    description = "Even out index replicas, leaders and disk usage in the home regions.")
public final class RebalanceCommand extends OperationCommand {
  @Override
  Progress runStep(AdminClient client, long checkpoint) {
    return client.call(AdminMethods.REBALANCE, new Step("", checkpoint));
  }
}

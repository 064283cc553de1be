package io.homeward.cli.admin;

import io.homeward.operations.api.AdminClient;
import io.homeward.operations.api.AdminException;
import io.homeward.operations.api.AdminMessages.LostKeyPage;
import io.homeward.operations.api.AdminMessages.LostRemoval;
import io.homeward.operations.api.AdminMessages.RiskRequest;
import io.homeward.operations.api.AdminMethod;
import io.homeward.operations.api.Progress;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Set;
import picocli.CommandLine.Option;

/**
 * Lists the objects at risk, removes a lost node or region, and lists the objects that are lost.
 */
abstract class RemoveLostCommand extends OperationCommand {
  @Option(
      names = "--accept-data-loss",
      description = "Confirm that the objects at risk may be lost, even if their nodes return.")
  private boolean isLossAccepted;

  private final AdminMethod<RiskRequest, LostKeyPage> listMethod;
  private final AdminMethod<LostRemoval, Progress> removeMethod;

  RemoveLostCommand(
      AdminMethod<RiskRequest, LostKeyPage> listMethod,
      AdminMethod<LostRemoval, Progress> removeMethod) {
    this.listMethod = listMethod;
    this.removeMethod = removeMethod;
  }

  abstract String getName();

  boolean isForced() {
    return false;
  }

  /** Throws to stop the command after its list of objects. The cluster checks the consent too. */
  void checkConsent(boolean isLossAccepted) {}

  @Override
  Progress runStep(AdminClient client, long checkpoint) {
    return client.call(removeMethod, new LostRemoval(getName(), isLossAccepted, isForced()));
  }

  @Override
  void run(AdminClient client, PrintWriter output) throws IOException, InterruptedException {
    try {
      Set<String> uncheckedRegions =
          LostKeysCommand.printKeys(
              cursor -> client.call(listMethod, new RiskRequest(getName(), cursor)),
              "At risk: ",
              output,
              this::printNotice);
      if (!uncheckedRegions.isEmpty()) {
        throw new AdminException(
            AdminException.UNAVAILABLE,
            "The shards of regions=%s do not all answer, so more objects may be at risk"
                .formatted(uncheckedRegions));
      }
    } catch (AdminException e) {
      // A shard may be unavailable for good, which must not make the removal impossible.
      if (!isLossAccepted || e.getStatusCode() != AdminException.UNAVAILABLE) {
        throw e;
      }
      output.println("The list of objects at risk is incomplete: " + e.getMessage());
    }
    output.flush();
    checkConsent(isLossAccepted);
    super.run(client, output);
    LostKeysCommand.printLostKeys(client, output, this::printNotice);
  }
}

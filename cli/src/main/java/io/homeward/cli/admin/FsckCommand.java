package io.homeward.cli.admin;

import static com.google.common.base.Preconditions.checkState;

import io.homeward.common.Units;
import io.homeward.operations.api.AdminClient;
import io.homeward.operations.api.AdminMessages.FsckRequest;
import io.homeward.operations.api.AdminMethods;
import io.homeward.relocation.FsckReport;
import java.io.PrintWriter;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Compares the index with the disks. */
@Command(
    name = "fsck",
    description = "Report missing, under-replicated and leaked data; exit with 1 if there is any.")
public final class FsckCommand extends QueryCommand<FsckReport> {
  private static final Duration TIMEOUT = Duration.ofDays(7);

  @Option(names = "--verify", description = "Also read every block and compare its checksum.")
  private boolean verifiesBlocks;

  @Override
  FsckReport fetchAnswer(AdminClient client) {
    return fetchReport(client, new FsckRequest(verifiesBlocks, /* skipStandbys= */ false));
  }

  static FsckReport fetchReport(AdminClient client, FsckRequest request) {
    return client.call(AdminMethods.CHECK_CONSISTENCY, request, TIMEOUT);
  }

  @Override
  void printText(FsckReport report, PrintWriter output) {
    report.problems().forEach(output::println);
    output.println("Checked replicas:         " + report.checkedReplicaCount());
    output.println("Missing extents:          " + report.missingExtentCount());
    output.println("Dangling objects:         " + report.danglingObjectCount());
    output.println("Under-replicated extents: " + report.underReplicatedExtentCount());
    output.println("Concentrated placements:  " + report.concentratedPlacementCount());
    output.println(
        "Leaked replicas:          %d (%s)"
            .formatted(report.leakedReplicaCount(), Units.formatSize(report.leakedBytes())));
    output.println("Damaged index replicas:   " + report.damagedIndexReplicaCount());
    output.println("Standby differences:      " + report.standbyDifferenceCount());
    output.println("Not checked:              " + TextTable.formatValue(report.unreachable()));
  }

  @Override
  void checkAnswer(FsckReport report) {
    checkState(
        report.isClean(),
        "Data is missing, damaged, under-replicated, concentrated in one failure domain, leaked, unreachable or different in a standby");
  }
}

package io.homeward.cli.admin;

import static com.google.common.base.Preconditions.checkState;

import io.homeward.operations.api.AdminClient;
import io.homeward.operations.api.AdminJson;
import io.homeward.operations.api.AdminMessages.Empty;
import io.homeward.operations.api.AdminMessages.FsckRequest;
import io.homeward.operations.api.AdminMessages.LostKey;
import io.homeward.operations.api.AdminMessages.LostKeyPage;
import io.homeward.operations.api.AdminMessages.LostUpload;
import io.homeward.operations.api.AdminMessages.PageRequest;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.api.ClusterStatus.GroupStatus;
import io.homeward.relocation.FsckReport;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import picocli.CommandLine.Command;

/** Lists the objects that must be uploaded again. */
@Command(
    name = "lost-keys",
    description = {
      "List the objects whose bytes are lost, one JSON object per line.",
      "Those with may_recover are only unreadable, and return with their disks.",
      "Unfinished multipart uploads with such parts are named on standard error.",
      "Writes that a forced resume has lost cannot be listed, which is said there too."
    })
public final class LostKeysCommand extends AdminCommand {
  private static final Duration RECORDING_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration RECHECK_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  @Override
  void run(AdminClient client, PrintWriter output) throws IOException, InterruptedException {
    FsckReport report = awaitRecordedLosses(client);
    Set<String> uncheckedRegions = printLostKeys(client, output, this::printNotice);
    client.call(AdminMethods.LIST_BUCKETS, new Empty()).buckets().stream()
        .filter(bucket -> Objects.equals(bucket.isLost(), true))
        .forEach(
            bucket ->
                printNotice(
                    "All objects of bucket=%s were lost with its index in region=%s, and cannot be listed."
                        .formatted(bucket.name(), bucket.homeRegion())));
    printUnlistedLosses(client.call(AdminMethods.GET_STATUS, new Empty()).groups());
    checkState(
        report.unrecordedExtentCount() == 0,
        "The list is incomplete: the index has not recorded the loss of extentCount=%s yet. Start or remove any node that is down, and repeat the command.",
        report.unrecordedExtentCount());
    checkState(
        report.unreachable().isEmpty(),
        "The list may be incomplete: %s could not be checked. Repeat the command once they answer or are removed.",
        report.unreachable());
    checkState(
        uncheckedRegions.isEmpty(),
        "The list omits the buckets of regions=%s, which do not answer.",
        uncheckedRegions);
  }

  /** A lost commit leaves no row, so only the resume that lost it can be named. */
  private void printUnlistedLosses(List<GroupStatus> groups) {
    List<Integer> groupIds =
        groups.stream()
            .filter(
                group ->
                    group.hasLostCommits()
                        || Objects.requireNonNullElse(group.forcedResumeCount(), 0) > 0)
            .map(GroupStatus::id)
            .toList();
    if (!groupIds.isEmpty()) {
      printNotice(
          """
          The list may be incomplete: groups %s have been resumed by force or from old disks. An \
          upload, overwrite or delete that they lost then has left no record, and cannot be listed. \
          Compare the buckets with your own record of the writes before that resume.\
          """
              .formatted(groupIds));
    }
  }

  /** Returns the last report of fsck. The index learns of losses from periodic inventories. */
  private FsckReport awaitRecordedLosses(AdminClient client) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      FsckReport report =
          FsckCommand.fetchReport(
              client, new FsckRequest(/* verifyBlocks= */ false, /* skipStandbys= */ true));
      long count = report.unrecordedExtentCount();
      if (count > 0 && !OperationCommand.hasElapsed(startNanos, RECORDING_TIMEOUT)) {
        printNotice("Waiting for the index to record the loss of %d extents.".formatted(count));
      } else if (!report.unreachable().isEmpty()
          && !OperationCommand.hasElapsed(startNanos, RECHECK_TIMEOUT)) {
        printNotice("Waiting for an answer from %s.".formatted(report.unreachable()));
      } else {
        return report;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Returns the homes whose buckets could not be checked. */
  static Set<String> printLostKeys(
      AdminClient client, PrintWriter output, Consumer<String> printNotice) throws IOException {
    return printKeys(
        cursor -> client.call(AdminMethods.LIST_LOST_KEYS, new PageRequest(cursor)),
        "",
        output,
        printNotice);
  }

  /**
   * {@code fetchPage} receives a cursor. Each line starts with {@code prefix}. Uploads are notices,
   * or a script that deletes the listed keys would delete intact objects. Returns the unchecked
   * homes.
   */
  static Set<String> printKeys(
      Function<String, LostKeyPage> fetchPage,
      String prefix,
      PrintWriter output,
      Consumer<String> printNotice)
      throws IOException {
    String cursor = "";
    Set<String> uncheckedRegions = new TreeSet<>();
    while (cursor != null) {
      LostKeyPage page = fetchPage.apply(cursor);
      for (LostKey object : page.objects()) {
        output.println(prefix + AdminJson.MAPPER.writeValueAsString(object));
      }
      for (LostUpload upload : page.uploads()) {
        printNotice.accept(
            "Abort this unfinished upload, or repeat its lost or unreadable parts: "
                + AdminJson.MAPPER.writeValueAsString(upload));
      }
      uncheckedRegions.addAll(page.uncheckedRegions());
      cursor = page.nextCursor();
    }
    return uncheckedRegions;
  }
}

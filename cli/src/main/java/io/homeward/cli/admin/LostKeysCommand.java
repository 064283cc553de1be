package io.homeward.cli.admin;

import static com.google.common.base.Preconditions.checkState;

import io.homeward.operations.api.AdminClient;
import io.homeward.operations.api.AdminJson;
import io.homeward.operations.api.AdminMessages.LostKey;
import io.homeward.operations.api.AdminMessages.LostKeyPage;
import io.homeward.operations.api.AdminMessages.PageRequest;
import io.homeward.operations.api.AdminMethods;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.function.Function;
import picocli.CommandLine.Command;

/** Lists the objects that must be uploaded again. */
@Command(
    name = "lost-keys",
    description = {
      "List the objects whose bytes are lost, one JSON object per line.",
      "Those with may_recover are only unreadable, and return with their disks."
    })
public final class LostKeysCommand extends AdminCommand {
  private static final Duration RECORDING_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  @Override
  void run(AdminClient client, PrintWriter output) throws IOException, InterruptedException {
    long unrecordedCount = awaitRecordedLosses(client);
    printLostKeys(client, output);
    checkState(
        unrecordedCount == 0,
        "The list is incomplete: the index has not recorded the loss of extentCount=%s yet. Start or remove any node that is down, and repeat the command.",
        unrecordedCount);
  }

  /** Returns how many losses the index still lacks. It learns of them from periodic inventories. */
  private long awaitRecordedLosses(AdminClient client) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + RECORDING_TIMEOUT.toNanos();
    while (true) {
      long count =
          FsckCommand.fetchReport(client, /* verifiesBlocks= */ false).unrecordedExtentCount();
      if (count == 0 || deadlineNanos - System.nanoTime() <= 0) {
        return count;
      }
      printNotice("Waiting for the index to record the loss of %d extents.".formatted(count));
      Thread.sleep(POLL_INTERVAL);
    }
  }

  static void printLostKeys(AdminClient client, PrintWriter output) throws IOException {
    printKeys(
        cursor -> client.call(AdminMethods.LIST_LOST_KEYS, new PageRequest(cursor)), "", output);
  }

  /** {@code fetchPage} receives a cursor. Each line starts with {@code prefix}. */
  static void printKeys(Function<String, LostKeyPage> fetchPage, String prefix, PrintWriter output)
      throws IOException {
    String cursor = "";
    while (cursor != null) {
      LostKeyPage page = fetchPage.apply(cursor);
      for (LostKey object : page.objects()) {
        output.println(prefix + AdminJson.MAPPER.writeValueAsString(object));
      }
      cursor = page.nextCursor();
    }
  }
}

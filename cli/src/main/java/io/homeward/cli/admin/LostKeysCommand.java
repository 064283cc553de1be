package io.homeward.cli.admin;

import io.homeward.operations.api.AdminClient;
import io.homeward.operations.api.AdminJson;
import io.homeward.operations.api.AdminMessages.LostKey;
import io.homeward.operations.api.AdminMessages.LostKeyPage;
import io.homeward.operations.api.AdminMessages.PageRequest;
import io.homeward.operations.api.AdminMethods;
import java.io.IOException;
import java.io.PrintWriter;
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
  @Override
  void run(AdminClient client, PrintWriter output) throws IOException {
    printLostKeys(client, output);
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

package io.homeward.cli.admin;

import io.homeward.operations.api.AdminClient;
import java.io.IOException;
import java.io.PrintWriter;
import picocli.CommandLine.Option;

/** A command with one answer of type {@code R}, which it prints as text or as JSON. */
abstract class QueryCommand<R> extends AdminCommand {
  @Option(names = "--json", description = "Print JSON instead of text.")
  private boolean isJson;

  abstract R fetchAnswer(AdminClient client);

  abstract void printText(R answer, PrintWriter output);

  /** Acts on the printed {@code answer}, and throws if it should end the command with an error. */
  void checkAnswer(R answer) throws IOException {}

  @Override
  void run(AdminClient client, PrintWriter output) throws IOException {
    deliverAnswer(fetchAnswer(client), output);
  }

  final void deliverAnswer(R answer, PrintWriter output) throws IOException {
    if (isJson) {
      printJson(output, answer);
    } else {
      printText(answer, output);
    }
    output.flush();
    checkAnswer(answer);
  }
}

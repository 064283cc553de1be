package io.homeward.cli.admin;

import io.homeward.cli.AdminTarget;
import io.homeward.cli.ClusterOptions;
import io.homeward.operations.api.AdminClient;
import io.homeward.operations.api.AdminJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that calls the admin API. */
abstract class AdminCommand implements Callable<Integer> {
  @Mixin private ClusterOptions clusterOptions;
  @Spec private CommandSpec spec;

  /** Prints to {@code output}, and reports a failure by throwing. */
  abstract void run(AdminClient client, PrintWriter output)
      throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    AdminTarget target = clusterOptions.resolveTarget();
    PrintWriter output = spec.commandLine().getOut();
    try {
      run(target.createClient(), output);
    } finally {
      output.flush();
    }
    return ExitCode.OK;
  }

  static void printJson(PrintWriter output, Object value) throws IOException {
    output.println(AdminJson.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value));
  }
}

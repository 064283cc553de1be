package io.homeward.cli.admin;

import io.homeward.cli.AdminTarget;
import io.homeward.cli.ClusterFile;
import io.homeward.cli.ClusterOptions;
import io.homeward.operations.api.AdminClient;
import io.homeward.operations.api.AdminJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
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
    AdminTarget target = resolveTarget();
    PrintWriter output = spec.commandLine().getOut();
    try {
      run(target.createClient(), output);
    } finally {
      output.flush();
    }
    return ExitCode.OK;
  }

  final AdminTarget resolveTarget() throws IOException {
    return clusterOptions.resolveTarget();
  }

  /**
   * Keeps {@code cluster.json} usable, if there is one and it holds the key that is being
   * withdrawn.
   */
  final void replaceStoredKey(String oldAccessKey, String accessKey, String secretKey)
      throws IOException {
    Path directory = clusterOptions.getDirectory();
    Path file = directory.resolve(ClusterFile.NAME);
    if (!Files.exists(file)) {
      return;
    }
    ClusterFile cluster = ClusterFile.read(directory);
    if (!cluster.accessKey().equals(oldAccessKey)) {
      return;
    }

    if (accessKey.equals(oldAccessKey)) {
      printNotice(file + " still holds the revoked key. Put another admin key into it.");
    } else {
      cluster.withCredentials(accessKey, secretKey).write(directory);
      printNotice("%s now holds key %s.".formatted(file, accessKey));
    }
  }

  /** Prints to standard error, so that scripts can parse the output. */
  final void printNotice(String text) {
    spec.commandLine().getErr().println(text);
    spec.commandLine().getErr().flush();
  }

  static void printJson(PrintWriter output, Object value) throws IOException {
    output.println(AdminJson.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value));
  }
}

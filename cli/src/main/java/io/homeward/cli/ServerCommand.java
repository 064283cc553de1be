package io.homeward.cli;

import io.homeward.server.ServerMain;
import io.homeward.server.config.RecordPrinter;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "server", description = "Runs one node of a real cluster until SIGTERM.")
final class ServerCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Mixin private NodeConfigOption configOption;

  @Option(
      names = "--check",
      description = "Only validate the configuration, and print every setting's effective value.")
  private boolean isCheckOnly;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (isCheckOnly) {
      RecordPrinter.listSettings(configOption.readConfig())
          .forEach((path, value) -> spec.commandLine().getOut().println(path + ": " + value));
    } else {
      ServerMain.run(configOption.getFile());
    }
    return 0;
  }
}

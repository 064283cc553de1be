package io.homeward.cli;

import io.homeward.server.ServerMain;
import io.homeward.server.config.NodeConfig;
import io.homeward.server.config.RecordPrinter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "server", description = "Runs one node of a real cluster until SIGTERM.")
final class ServerCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      required = true,
      description = "The node's configuration, as `homeward generate` writes it.")
  private Path configFile;

  @Option(
      names = "--check",
      description = "Only validate the configuration, and print every setting's effective value.")
  private boolean isCheckOnly;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (isCheckOnly) {
      RecordPrinter.listSettings(NodeConfig.read(configFile))
          .forEach((path, value) -> spec.commandLine().getOut().println(path + ": " + value));
    } else {
      ServerMain.run(configFile);
    }
    return 0;
  }
}

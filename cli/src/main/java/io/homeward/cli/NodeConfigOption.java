package io.homeward.cli;

import io.homeward.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option of the commands that run on a node's own machine. */
public final class NodeConfigOption {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      required = true,
      description = "The node's configuration, as `homeward generate` writes it.")
  private Path file;

  public Path getFile() {
    return file;
  }

  public NodeConfig readConfig() throws IOException {
    return NodeConfig.read(file);
  }
}

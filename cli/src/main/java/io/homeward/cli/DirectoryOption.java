package io.homeward.cli;

import java.nio.file.Path;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The {@code --dir} option, which subcommands inherit. */
public final class DirectoryOption {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      scope = ScopeType.INHERIT,
      description = "The cluster's directory, which holds cluster.json (default: .homeward).")
  private Path directory = Path.of(".homeward");

  public Path getDirectory() {
    return directory.toAbsolutePath().normalize();
  }
}

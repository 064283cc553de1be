package io.homeward.cli;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --dir} option. */
public final class DirectoryOption {
  public static final Path DEFAULT_DIRECTORY = Path.of(".homeward");

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "The cluster's directory, which holds cluster.json (default: .homeward).")
  private Path directory = DEFAULT_DIRECTORY;

  public Path getDirectory() {
    return directory.toAbsolutePath().normalize();
  }
}

package io.homeward.cli;

import io.homeward.common.Units;
import io.homeward.server.DiskFormatter;
import io.homeward.server.config.NodeConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The commands for a node's disks, which run on its machine. */
@Command(
    name = "disk",
    description = "Prepares a node's disks.",
    subcommands = DiskCommands.FormatDisk.class)
final class DiskCommands {
  private DiskCommands() {}

  @Command(
      name = "format",
      description =
          "Allows a node to use new directories from its next start. Mount their disks first. "
              + "Nothing is erased.")
  static final class FormatDisk implements Callable<Integer> {
    @Spec private CommandSpec spec;

    @Mixin private NodeConfigOption configOption;

    @Parameters(
        paramLabel = "DIRECTORY",
        arity = "1..*",
        description =
            "Directories of storage.directories, storage.journal_directory or "
                + "consensus.log_directory.")
    private List<Path> directories;

    @Override
    public Integer call() throws IOException {
      NodeConfig config = configOption.readConfig();
      PrintWriter output = spec.commandLine().getOut();
      for (DiskFormatter.Result result : new DiskFormatter(config).formatDirectories(directories)) {
        output.println(
            "Formatted %s for user %s, on the file system mounted at %s (%s free)."
                .formatted(
                    result.directory(),
                    result.owner().getName(),
                    result.mountPoint(),
                    Units.formatSize(result.usableBytes())));
      }
      output.println("This takes effect at the next start of " + config.node().name() + ".");
      return 0;
    }
  }
}

package io.homeward.cli;

import io.homeward.bench.BenchCommand;
import io.homeward.bench.CheckCommand;
import io.homeward.cli.admin.BucketCommands;
import io.homeward.cli.admin.FsckCommand;
import io.homeward.cli.admin.KeyCommands;
import io.homeward.cli.admin.LocateCommand;
import io.homeward.cli.admin.LostKeysCommand;
import io.homeward.cli.admin.NodeCommands;
import io.homeward.cli.admin.NotificationTargetCommands;
import io.homeward.cli.admin.RebalanceCommand;
import io.homeward.cli.admin.RegionCommands;
import io.homeward.cli.admin.RollingRestartCommand;
import io.homeward.cli.admin.ShardCommands;
import io.homeward.cli.admin.StatusCommand;
import io.homeward.cli.dev.DevCommand;
import io.homeward.cli.erase.EraseCommand;
import io.homeward.cli.topology.GenerateCommand;
import io.homeward.cli.topology.InitCommand;
import io.homeward.cli.undelete.UndeleteCommand;
import io.homeward.common.Futures;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The root of the command line. A command reports a failure by throwing an exception. */
@Command(
    name = "homeward",
    description = "An S3-compatible object store that acknowledges uploads from nearby storage.",
    scope = ScopeType.INHERIT,
    mixinStandardHelpOptions = true,
    versionProvider = HomewardCommand.VersionProvider.class,
    subcommands = {
      BenchCommand.class,
      CheckCommand.class,
      DevCommand.class,
      GenerateCommand.class,
      InitCommand.class,
      ServerCommand.class,
      DiskCommands.class,
      StatusCommand.class,
      LocateCommand.class,
      FsckCommand.class,
      KeyCommands.class,
      BucketCommands.class,
      NotificationTargetCommands.class,
      NodeCommands.class,
      RegionCommands.class,
      ShardCommands.class,
      RebalanceCommand.class,
      RollingRestartCommand.class,
      LostKeysCommand.class,
      UndeleteCommand.class,
      EraseCommand.class,
      CommandLine.HelpCommand.class,
    })
public final class HomewardCommand {
  private HomewardCommand() {}

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  /** Returns the parser. Commands print to its writers, which a caller may replace. */
  public static CommandLine createCommandLine() {
    return new CommandLine(new HomewardCommand())
        .setCaseInsensitiveEnumValuesAllowed(true)
        // An object key may begin with "@".
        .setExpandAtFiles(false)
        .setExecutionStrategy(
            parsed -> {
              ArgumentChecks.checkArguments(parsed);
              return new CommandLine.RunLast().execute(parsed);
            })
        .setExecutionExceptionHandler(
            (failure, command, _) -> {
              command
                  .getErr()
                  .println(
                      command.getCommandSpec().qualifiedName() + ": " + describeFailure(failure));
              if (System.getenv("HOMEWARD_DEBUG") != null) {
                failure.printStackTrace(command.getErr());
              }
              command.getErr().flush();
              return CommandLine.ExitCode.SOFTWARE;
            });
  }

  private static String describeFailure(Throwable failure) {
    return switch (Futures.unwrap(failure)) {
      case UncheckedIOException e when e.getCause() != null -> describeFailure(e.getCause());
      case NoSuchFileException e -> e.getFile() + " does not exist";
      case AccessDeniedException e -> e.getFile() + ": permission denied";
      case Throwable e -> e.getMessage() == null ? e.toString() : e.getMessage();
    };
  }

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {
        "homeward " + HomewardCommand.class.getPackage().getImplementationVersion()
      };
    }
  }
}

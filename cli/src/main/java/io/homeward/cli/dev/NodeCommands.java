package io.homeward.cli.dev;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import io.homeward.server.config.NodeRole;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code dev} that start, signal and stop nodes. */
final class NodeCommands {
  /** Short, because a node in a partition or without a quorum does not become ready. */
  private static final Duration RESTART_READY_TIMEOUT = Duration.ofSeconds(5);

  private NodeCommands() {}

  abstract static class TargetedCommand extends DevSubcommand {
    @Parameters(paramLabel = "NODE", arity = "1..*", description = "Nodes, or whole regions.")
    private List<String> targets;

    List<String> selectNames(DevCluster cluster) throws IOException {
      return cluster.readState().selectNodes(targets);
    }

    List<ManagedProcess> selectProcesses(DevCluster cluster) throws IOException {
      return selectNames(cluster).stream().map(cluster::getProcess).toList();
    }

    void sendSignal(DevCluster cluster, String signal) throws IOException, InterruptedException {
      List<ManagedProcess> processes = selectProcesses(cluster);
      for (ManagedProcess process : processes) {
        checkArgument(process.isRunning(), "%s is not running", process.name());
      }
      for (ManagedProcess process : processes) {
        process.sendSignal(signal);
      }
    }

    String report(String verb, DevCluster cluster) throws IOException {
      return verb + " " + String.join(", ", selectNames(cluster));
    }
  }

  @Command(name = "stop", description = "Stops every process of the cluster. The data stays.")
  static final class Stop extends DevSubcommand {
    @Option(names = "--force", description = "Sends SIGKILL at once, instead of SIGTERM first.")
    private boolean isForced;

    @Override
    String apply(DevCluster cluster) throws IOException, InterruptedException {
      cluster.stopAll(isForced);
      return "The cluster is stopped";
    }
  }

  @Command(name = "kill", description = "Sends SIGKILL to a node and waits until it has ended.")
  static final class Kill extends TargetedCommand {
    @Override
    String apply(DevCluster cluster) throws IOException, InterruptedException {
      DevCluster.kill(selectProcesses(cluster));
      return report("Killed", cluster);
    }
  }

  @Command(name = "pause", description = "Sends SIGSTOP to a node.")
  static final class Pause extends TargetedCommand {
    @Override
    String apply(DevCluster cluster) throws IOException, InterruptedException {
      sendSignal(cluster, "STOP");
      return report("Paused", cluster);
    }
  }

  @Command(name = "resume", description = "Sends SIGCONT to a node.")
  static final class Resume extends TargetedCommand {
    @Override
    String apply(DevCluster cluster) throws IOException, InterruptedException {
      sendSignal(cluster, "CONT");
      return report("Resumed", cluster);
    }
  }

  @Command(name = "start", description = "Starts a node that is not running.")
  static class Start extends TargetedCommand {
    @Mixin private SettingsOption settingsOption;

    @Override
    String apply(DevCluster cluster) throws IOException, InterruptedException {
      List<String> names = selectNames(cluster);
      if (!settingsOption.getValues().isEmpty()) {
        cluster.configure(cluster.readState().withSettings(settingsOption.getValues()));
      }
      prepareProcesses(selectProcesses(cluster));
      cluster.startNodes(names);
      return report("Started", cluster);
    }

    /** Resumes paused nodes, so that all of {@code processes} run afterwards. */
    void prepareProcesses(List<ManagedProcess> processes) throws IOException, InterruptedException {
      for (ManagedProcess process : processes) {
        process.sendSignal("CONT");
      }
    }

    @Override
    void waitForEffect(DevCluster cluster) throws IOException, InterruptedException {
      List<String> names = selectNames(cluster);
      cluster.requireNodes(names, NodeProbe.Stage.LISTENING, DevCommand.START_TIMEOUT);
      cluster.waitForNodes(names, NodeProbe.Stage.READY, RESTART_READY_TIMEOUT);
    }
  }

  @Command(name = "restart", description = "Stops a node with SIGTERM and starts it again.")
  static final class Restart extends Start {
    @Override
    void prepareProcesses(List<ManagedProcess> processes) throws IOException, InterruptedException {
      DevCluster.terminate(processes);
    }
  }

  @Command(name = "add", description = "Adds nodes to a region, which may be a new one.")
  static final class Add extends DevSubcommand {
    @Parameters(paramLabel = "REGION", description = "The region of the new nodes.")
    private String region;

    @Option(names = "--count", paramLabel = "N", description = "How many nodes (default: 1).")
    private int count = 1;

    @Option(
        names = "--roles",
        paramLabel = "ROLE",
        split = ",",
        description = "gateway, storage or index (default: the first two, and all three in sin).")
    private @Nullable List<NodeRole> roles;

    private List<String> newNames = List.of();

    @Override
    String apply(DevCluster cluster) throws IOException {
      checkArgument(count >= 1 && count <= 100, "--count=%s must be from 1 to 100", count);
      List<NodeRole> defaultRoles = NodeRole.getDefaults(region.equals(DevState.HOME_REGION));
      DevState state = cluster.readState();
      for (int index = 0; index < count; index++) {
        state = state.withNewNode(region, requireNonNullElse(roles, defaultRoles));
      }
      List<String> names = state.selectNodes(List.of(region));
      newNames = names.subList(names.size() - count, names.size());
      cluster.configure(state);
      cluster.getLinks().addMissingLinks(state);
      cluster.startNodes(newNames);
      return "Added " + String.join(", ", newNames);
    }

    @Override
    void waitForEffect(DevCluster cluster) throws IOException, InterruptedException {
      cluster.requireNodes(newNames, NodeProbe.Stage.READY, DevCommand.START_TIMEOUT);
    }
  }
}

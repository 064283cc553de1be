package io.homeward.cli.dev;

import io.homeward.cli.ClusterFile;
import io.homeward.cli.DirectoryOption;
import io.homeward.cli.topology.ClusterBootstrapper;
import io.homeward.linksimulator.LinkConditions;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code dev} command. */
@Command(
    name = "dev",
    description = {
      "Runs a local cluster on loopback: one process per node, with simulated links between regions.",
      "A second start on the same directory keeps the data."
    },
    subcommands = {
      NodeCommands.Stop.class,
      LinkCommands.Link.class,
      LinkCommands.Partition.class,
      LinkCommands.Heal.class,
      NodeCommands.Kill.class,
      NodeCommands.Pause.class,
      NodeCommands.Resume.class,
      NodeCommands.Start.class,
      NodeCommands.Restart.class,
      NodeCommands.Add.class
    })
public final class DevCommand implements Callable<Integer> {
  static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  @Spec private CommandSpec spec;
  @Mixin private DirectoryOption directoryOption;
  @Mixin private StartOptions startOptions;
  @Mixin private LinkConditionOptions conditionOptions;

  @Option(
      names = "--detach",
      description = "Returns once every region accepts uploads; `dev stop` ends the cluster.")
  private boolean isDetached;

  DevCluster openCluster() throws IOException {
    return DevCluster.open(directoryOption.getDirectory());
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = directoryOption.getDirectory();
    Optional<DevState> previous = DevState.find(directory);
    if (previous.isEmpty() && Files.exists(directory.resolve(ClusterFile.NAME))) {
      throw new IOException(directory + " belongs to a real cluster; choose another --dir");
    }
    DevState state = startOptions.createState(previous);
    LinkConditions conditions = conditionOptions.applyTo(LinkConditions.NONE);
    var cluster = new DevCluster(Files.createDirectories(directory));
    cluster.update(() -> cluster.prepare(state));
    cluster.getLinks().getControl().setAllConditions(conditions);

    // From here on, Ctrl-C or a failure ends every process.
    var stopHook = new Thread(() -> stop(cluster), "stop");
    Runtime.getRuntime().addShutdownHook(stopHook);
    try {
      var membership = StoredMembership.read(ClusterFile.read(directory));
      if (membership.isFounded()) {
        ClusterBootstrapper.recordBootstrap(directory);
      } else if (ClusterBootstrapper.isRecorded(directory)) {
        throw new IOException(
            "no node has the data of the cluster in %1$s; restore %1$s/data, or delete %1$s to start anew"
                .formatted(directory));
      }
      List<String> names = membership.listMemberNames();
      spec.commandLine().getErr().printf("Starting %d nodes in %s%n", names.size(), directory);
      cluster.update(() -> cluster.startNodes(names));
      if (!membership.isFounded()) {
        cluster.requireNodes(names, NodeProbe.Stage.LISTENING, START_TIMEOUT);
        cluster.foundCluster(START_TIMEOUT);
      }
      cluster.requireNodes(membership.listActiveNames(), NodeProbe.Stage.READY, START_TIMEOUT);
      cluster.requireMapSpread(START_TIMEOUT);
      PrintWriter output = spec.commandLine().getOut();
      output.print(StartupMessage.format(directory, ClusterFile.read(directory), isDetached));
      output.flush();
      while (!isDetached && isAnyProcessRunning(cluster)) {
        Thread.sleep(Duration.ofSeconds(1));
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      cluster.update(() -> cluster.stopAll(/* isForced= */ true));
      throw e;
    } finally {
      removeShutdownHook(stopHook);
    }
    return 0;
  }

  private static void removeShutdownHook(Thread hook) throws InterruptedException {
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException e) {
      // A signal arrived, and the hook is what ended the processes.
      hook.join();
    }
  }

  private static boolean isAnyProcessRunning(DevCluster cluster) throws IOException {
    return cluster.getLinkSimulator().isRunning() || !cluster.listRunningNodes().isEmpty();
  }

  private void stop(DevCluster cluster) {
    PrintWriter errors = spec.commandLine().getErr();
    try {
      errors.println("Stopping the cluster");
      cluster.update(() -> cluster.stopAll(/* isForced= */ false));
    } catch (IOException | InterruptedException e) {
      errors.println("Cannot stop the cluster: " + e.getMessage());
    }
  }
}

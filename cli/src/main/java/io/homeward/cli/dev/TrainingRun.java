package io.homeward.cli.dev;

import com.google.common.base.Throwables;
import io.homeward.bench.BenchTarget;
import io.homeward.bench.workload.CheckedWorkload;
import io.homeward.bench.workload.WorkloadOptions;
import io.homeward.cli.ClusterFile;
import io.homeward.cli.HomewardCommand;
import io.homeward.cli.topology.ClusterGenerator;
import io.homeward.linksimulator.LinkSimulator;
import io.homeward.server.NodeRuntime;
import io.homeward.server.config.NodeConfig;
import io.homeward.server.log.Logging;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import picocli.CommandLine;

/**
 * Runs a small cluster inside one JVM, so that the JVM can record the classes that nodes and
 * commands load. See journal/decisions/start-up-time.md.
 */
public final class TrainingRun {
  private static final int WRITE_COUNT = 40;
  private static final int MAX_PORT_ATTEMPTS = 20;

  private TrainingRun() {}

  /** Takes an empty directory as its only argument. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Thread.currentThread()
        .setUncaughtExceptionHandler(
            (_, failure) -> {
              System.err.println(Throwables.getStackTraceAsString(failure));
              Runtime.getRuntime().halt(1);
            });
    run(Path.of(arguments[0]));
    System.exit(0);
  }

  private static void run(Path directory) throws IOException, InterruptedException {
    DevState state = createState();
    var cluster = new DevCluster(directory);
    cluster.update(() -> cluster.prepare(state));
    cluster.getLinks().changeLink("sin", "usw", Duration.ofMillis(4), null);
    try (var _ = new LinkSimulator(DevLinks.getFile(directory))) {
      for (DevState.Node node : state.nodes()) {
        NodeConfig config = NodeConfig.read(ClusterGenerator.getConfigFile(directory, node.name()));
        Logging.configureNode(config.log(), node.name());
        new NodeRuntime(config, _ -> Runtime.getRuntime().halt(1)).start();
      }
      cluster.foundCluster(DevCommand.START_TIMEOUT);
      for (ClusterFile.Node node : ClusterFile.read(directory).nodes()) {
        while (NodeProbe.getStage(directory, node) != NodeProbe.Stage.READY) {
          Thread.sleep(50);
        }
      }
      BenchTarget target = BenchTarget.readClusterFile(directory.resolve(ClusterFile.NAME));
      try (var workload =
          CheckedWorkload.start(target, WorkloadOptions.DEFAULTS.withSizes(2_000_000, 0.05))) {
        workload.awaitAcknowledgedWrites(WRITE_COUNT);
      }
      for (List<String> command :
          List.of(List.of("status"), List.of("status", "--json"), List.of("dev", "heal"))) {
        HomewardCommand.createCommandLine()
            .execute(
                Stream.concat(command.stream(), Stream.of("--dir=" + directory))
                    .toArray(String[]::new));
      }
    }
  }

  private static DevState createState() throws IOException {
    for (int attempt = 1; ; attempt++) {
      int basePort = 100 * ThreadLocalRandom.current().nextInt(40, 80);
      DevState state =
          CommandLine.populateCommand(
                  new StartOptions(),
                  "--base-port=" + basePort,
                  "--regions=sin,usw",
                  "--shards=1",
                  "--set=network.event_loop_count=1",
                  "--set=gateway.extent_idle_timeout=200ms")
              .createState(Optional.empty());
      try {
        new PortLayout(basePort).checkFree(state.nodes().size());
        return state;
      } catch (IOException e) {
        if (attempt == MAX_PORT_ATTEMPTS) {
          throw e;
        }
      }
    }
  }
}

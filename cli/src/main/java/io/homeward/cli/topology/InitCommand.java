package io.homeward.cli.topology;

import io.homeward.bench.UnitConverters.ToDuration;
import io.homeward.cli.ClusterOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code init} command. */
@Command(
    name = "init",
    description = {
      "Founds a generated cluster, once, after its home nodes have started.",
      "Until then the nodes accept no request. It needs ca.key and cluster.json in DIR."
    })
public final class InitCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions clusterOptions;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = ToDuration.class,
      description = "How long to wait for the home nodes (default: 2min).")
  private Duration timeout = Duration.ofMinutes(2);

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter output = spec.commandLine().getOut();
    new ClusterBootstrapper(clusterOptions.getDirectory(), clusterOptions.resolveTarget())
        .foundCluster(timeout, output::println);
    output.println("The cluster is founded.");
    return 0;
  }
}

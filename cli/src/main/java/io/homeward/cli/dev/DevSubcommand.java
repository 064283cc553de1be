package io.homeward.cli.dev;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParentCommand;
import picocli.CommandLine.Spec;

/** A command that changes an existing local cluster, under its lock. */
abstract class DevSubcommand implements Callable<Integer> {
  @ParentCommand private DevCommand parent;
  @Spec private CommandSpec spec;

  /** Applies the change, and returns the line that reports it. */
  abstract String apply(DevCluster cluster) throws IOException, InterruptedException;

  /** Waits, without the lock, until the change has taken effect. */
  void waitForEffect(DevCluster cluster) throws IOException, InterruptedException {}

  @Override
  public final Integer call() throws IOException, InterruptedException {
    DevCluster cluster = parent.openCluster();
    var report = new StringBuilder();
    cluster.update(() -> report.append(apply(cluster)));
    waitForEffect(cluster);
    spec.commandLine().getOut().println(report);
    return 0;
  }
}

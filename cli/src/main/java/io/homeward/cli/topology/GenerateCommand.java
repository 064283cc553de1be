package io.homeward.cli.topology;

import io.homeward.cli.ClusterFile;
import io.homeward.cli.DirectoryOption;
import io.homeward.server.config.YamlFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code generate} command. */
@Command(
    name = "generate",
    description = {
      "Generates a cluster's certificates and node configurations from a topology file.",
      "Run it again on the same directory after adding nodes or changing settings."
    })
public final class GenerateCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private DirectoryOption directoryOption;

  @Parameters(paramLabel = "TOPOLOGY", description = "The YAML file that lists the nodes.")
  private Path topologyFile;

  @Override
  public Integer call() throws IOException {
    Path directory = directoryOption.getDirectory();
    Topology topology = YamlFiles.read(topologyFile, Topology.class);
    var generator = new ClusterGenerator(directory, topology);
    ClusterFile cluster = generator.generate();
    int shardCount = generator.readShardCount();
    spec.commandLine()
        .getOut()
        .printf(
            """
            Generated %d nodes in regions %s.
            %4$s
            Copy %s/nodes/NAME/ to each node, and run there: homeward server --config node.yaml
            Then found a new cluster, once: homeward init --dir %3$s
            Back up %3$s and keep it private: it holds the authority's key and, in cluster.json,
            the admin credentials.
            """,
            cluster.nodes().size(),
            String.join(", ", cluster.regions().keySet()),
            directory,
            ExpectedLoad.describeCapacity(shardCount));
    topology
        .getExpectedLoad()
        .findShortfall(shardCount)
        .ifPresent(spec.commandLine().getErr()::println);
    if (cluster.hasPlainAdminEndpoint()) {
      spec.commandLine()
          .getErr()
          .println(
              "Admin credentials cross the network unencrypted. Set admin_https: true in "
                  + topologyFile);
    }
    return 0;
  }
}

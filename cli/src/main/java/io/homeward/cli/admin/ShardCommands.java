package io.homeward.cli.admin;

import static com.google.common.base.Preconditions.checkArgument;

import io.homeward.cli.NodeConfigOption;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.operations.api.AdminClient;
import io.homeward.operations.api.AdminMessages.ClusterResume;
import io.homeward.operations.api.AdminMessages.Empty;
import io.homeward.operations.api.AdminMessages.GroupResume;
import io.homeward.operations.api.AdminMessages.VoterMove;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.api.Progress;
import io.homeward.server.IndexImport;
import io.homeward.server.IndexRestore;
import io.homeward.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The commands for the consensus groups of the index and of the map. */
@Command(
    name = "shard",
    description =
        "Move, import or mark index replicas, and resume a shard without its absent voters.",
    subcommands = {
      ShardCommands.MoveVoter.class,
      ShardCommands.ImportReplicas.class,
      ShardCommands.MarkRestored.class,
      ShardCommands.ForceResume.class
    })
public final class ShardCommands {
  private ShardCommands() {}

  @Command(name = "move", description = "Move one replica of a shard to another index node.")
  static final class MoveVoter extends OperationCommand {
    @Parameters(index = "0", paramLabel = "SHARD", description = "Its id, or 0 for the map.")
    private int groupId;

    @Parameters(index = "1", paramLabel = "FROM", description = "A voter of the shard.")
    private String source;

    @Parameters(
        index = "2",
        paramLabel = "TO",
        description = "An index node in the same region, or for a spread map in any.")
    private String target;

    @Override
    Progress runStep(AdminClient client, long checkpoint) {
      return client.call(
          AdminMethods.MOVE_VOTER, new VoterMove(groupId, source, target, checkpoint));
    }
  }

  @Command(
      name = "import",
      description =
          "Copy the replicas of removed nodes into a stopped index node that lacks their commits.")
  static final class ImportReplicas implements Callable<Integer> {
    @Spec private CommandSpec spec;

    @Mixin private NodeConfigOption configOption;

    @Parameters(
        arity = "1..*",
        paramLabel = "DIRECTORY",
        description = "A copy of a removed node's data directory. It is only read.")
    private List<Path> sourceDirectories;

    @Override
    public Integer call() throws IOException {
      var result = IndexImport.importReplicas(configOption.readConfig(), sourceDirectories);
      Map<Integer, Path> sourcesByGroupId = result.sourcesByGroupId();
      if (sourcesByGroupId.isEmpty() && result.omissions().isEmpty()) {
        spec.commandLine()
            .getOut()
            .printf("%s hold no replica that is later than this node's.%n", sourceDirectories);
      }
      sourcesByGroupId.forEach(
          (groupId, source) ->
              spec.commandLine().getOut().printf("Imported shard %d from %s.%n", groupId, source));
      result.omissions().forEach(spec.commandLine().getErr()::println);
      return result.omissions().isEmpty() ? 0 : 1;
    }
  }

  @Command(
      name = "mark-restored",
      description = "Mark a stopped index node whose disks were restored from a snapshot.")
  static final class MarkRestored implements Callable<Integer> {
    @Spec private CommandSpec spec;

    @Mixin private NodeConfigOption configOption;

    @Override
    public Integer call() throws IOException {
      NodeConfig config = configOption.readConfig();
      IndexRestore.markRestored(config);
      spec.commandLine()
          .getOut()
          .printf(
              "The replicas of %s count as possibly old until they have caught up.%n",
              config.node().name());
      return 0;
    }
  }

  @Command(
      name = "force-resume",
      description = "Resume the shards that wait for lost voters, or that have lost disks.")
  static final class ForceResume extends OperationCommand {
    @Parameters(
        arity = "0..1",
        paramLabel = "SHARD",
        description = "Its id, or 0 for the map. Default: every shard without a leader.")
    private @Nullable Integer groupId;

    @Option(
        names = "--accept-data-loss",
        description = "Confirm that writes which none of the running voters holds are lost.")
    private boolean isLossAccepted;

    @Option(
        names = "--without-majority",
        description = "With shard 0: replace the map's voters in regions that are gone for good.")
    private boolean isWithoutMajority;

    @Option(
        names = "--without-import",
        description =
            "Resume although most voters are removed, or all of a named SHARD are empty, and no backup has their logs.")
    private boolean isWithoutImport;

    @Override
    Progress runStep(AdminClient client, long checkpoint) {
      checkArgument(
          isLossAccepted,
          "An absent voter or a replaced disk may hold the only good copy of an acknowledged write,"
              + " which would be lost. Bring them back if you can, or confirm with --accept-data-loss");
      if (isWithoutMajority) {
        checkArgument(
            Objects.equals(groupId, ClusterSnapshot.MAP_GROUP_ID),
            "--without-majority needs SHARD=0, because only the cluster map has copies outside its voters");
        return client.call(AdminMethods.RECOVER_MAP, new Empty());
      }
      return groupId == null
          ? client.call(AdminMethods.FORCE_RESUME_ALL, new ClusterResume(isWithoutImport))
          : client.call(AdminMethods.FORCE_RESUME, new GroupResume(groupId, isWithoutImport));
    }
  }
}

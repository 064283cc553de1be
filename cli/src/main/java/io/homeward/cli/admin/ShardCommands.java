package io.homeward.cli.admin;

import static com.google.common.base.Preconditions.checkArgument;

import io.homeward.operations.api.AdminClient;
import io.homeward.operations.api.AdminMessages.Empty;
import io.homeward.operations.api.AdminMessages.GroupId;
import io.homeward.operations.api.AdminMessages.VoterMove;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.api.Progress;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for the consensus groups of the index and of the map. */
@Command(
    name = "shard",
    description = "Move index replicas, and resume a shard without its absent voters.",
    subcommands = {ShardCommands.MoveVoter.class, ShardCommands.ForceResume.class})
public final class ShardCommands {
  private ShardCommands() {}

  @Command(name = "move", description = "Move one replica of a shard to another index node.")
  static final class MoveVoter extends OperationCommand {
    @Parameters(index = "0", paramLabel = "SHARD", description = "Its id, or 0 for the map.")
    private int groupId;

    @Parameters(index = "1", paramLabel = "FROM", description = "A voter of the shard.")
    private String source;

    @Parameters(index = "2", paramLabel = "TO", description = "An index node in the same region.")
    private String target;

    @Override
    Progress runStep(AdminClient client, long checkpoint) {
      return client.call(AdminMethods.MOVE_VOTER, new VoterMove(groupId, source, target));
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

    @Override
    Progress runStep(AdminClient client, long checkpoint) {
      checkArgument(
          isLossAccepted,
          "An absent voter or a replaced disk may hold the only good copy of an acknowledged write,"
              + " which would be lost. Bring them back if you can, or confirm with --accept-data-loss");
      return groupId == null
          ? client.call(AdminMethods.FORCE_RESUME_ALL, new Empty())
          : client.call(AdminMethods.FORCE_RESUME, new GroupId(groupId));
    }
  }
}

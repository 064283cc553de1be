package io.homeward.shard.leader.write;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.homeward.consensus.ConsensusException;
import io.homeward.consensus.ConsensusException.Reason;
import io.homeward.consensus.Leadership;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.consensus.store.EmptyReader;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.Write;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class NewKeyMarkerTest {
  private final NewKeyMarker marker = new NewKeyMarker(createGroup());
  private long leaderTerm = 1;
  private Command lastCommand;
  private CompletableFuture<CommandResult> lastResult;

  /** A failed transfer of the leadership restores it within the same term. */
  @Test
  void marksNoKeyForTheRestOfATermWithAnUnknownOutcome() {
    assertThat(logPut(1).getIsNewKey()).isTrue();
    failLastWrite(Reason.OVERLOADED);
    assertThat(logPut(1).getIsNewKey()).isTrue();
    failLastWrite(Reason.OUTCOME_UNKNOWN);
    assertThat(logPut(1).getIsNewKey()).isFalse();
    failLastWrite(Reason.NOT_LEADER);

    leaderTerm = 2;

    assertThat(logPut(2).getIsNewKey()).isTrue();
  }

  @Test
  void marksNoWriteForAnotherTerm() {
    assertThat(logPut(2).getIsNewKey()).isFalse();
  }

  private Command logPut(long deadlineTerm) {
    var write = Write.newBuilder();
    write.getDeadlineBuilder().setTerm(deadlineTerm);
    write.getPutObjectBuilder().setKey("key");
    marker.logWrite(write.build());
    return lastCommand;
  }

  private void failLastWrite(Reason reason) {
    lastResult.completeExceptionally(new ConsensusException(reason, "injected"));
  }

  @SuppressWarnings("unchecked") // A class literal has no type arguments.
  private ReplicatedGroup<Command, CommandResult> createGroup() {
    return Reflection.newProxy(
        ReplicatedGroup.class,
        (_, method, arguments) ->
            switch (method.getName()) {
              case "getLeadership" -> new Leadership(leaderTerm, 1, true);
              case "getLocalState" -> new EmptyReader();
              case "propose" -> {
                lastCommand = (Command) arguments[0];
                lastResult = new CompletableFuture<>();
                yield lastResult;
              }
              default -> throw new UnsupportedOperationException(method.getName());
            });
  }
}

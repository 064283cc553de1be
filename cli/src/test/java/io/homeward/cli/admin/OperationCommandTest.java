package io.homeward.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.operations.api.AdminClient;
import io.homeward.operations.api.AdminException;
import io.homeward.operations.api.Progress;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class OperationCommandTest {
  @Test
  void retriesBeyondTheOutageTimeoutWithinItsOwnTimeout() throws IOException, InterruptedException {
    assertThat(runCommand("--timeout=1h").lines()).containsExactly("Retrying: No leader", "Done");
  }

  @Test
  void endsAnOutageAtItsOwnTimeout() {
    assertThatThrownBy(() -> runCommand("--timeout=0s"))
        .hasMessageContainingAll("Not done within --timeout", "No leader");
  }

  @Test
  void endsAtTheOutageTimeoutByDefault() {
    assertThatThrownBy(() -> runCommand()).isInstanceOf(AdminException.class);
  }

  private static String runCommand(String... arguments) throws IOException, InterruptedException {
    var output = new StringWriter();
    CommandLine.populateCommand(new InterruptedOperation(), arguments)
        .run(
            new AdminClient(List.of(), "key", "secret", Optional.empty()), new PrintWriter(output));
    return output.toString();
  }

  /** Its first step fails, which already exceeds the outage timeout. */
  private static final class InterruptedOperation extends OperationCommand {
    private int stepCount;

    @Override
    Duration getOutageTimeout() {
      return Duration.ZERO;
    }

    @Override
    Progress runStep(AdminClient client, long checkpoint) {
      if (stepCount++ == 0) {
        throw new AdminException(AdminException.UNAVAILABLE, "No leader");
      }
      return Progress.createDone("Done");
    }
  }
}

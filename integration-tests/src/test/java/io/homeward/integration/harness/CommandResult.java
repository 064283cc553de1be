package io.homeward.integration.harness;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.homeward.cli.HomewardCommand;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;

/** The outcome of a {@code homeward} command. */
public record CommandResult(List<String> arguments, int exitCode, String output, String errors) {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** Runs the command in this process, which saves the start of a JVM. */
  public static CommandResult execute(List<String> arguments) {
    var output = new StringWriter();
    var errors = new StringWriter();
    int exitCode =
        HomewardCommand.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(arguments.toArray(String[]::new));
    return new CommandResult(arguments, exitCode, output.toString(), errors.toString());
  }

  /** Throws an {@link AssertionError}, which Awaitility's {@code untilAsserted} retries. */
  public CommandResult assertSuccess() {
    if (exitCode != 0) {
      throw new AssertionError(
          "`%s` exited with %d:%n%s%s"
              .formatted(String.join(" ", arguments), exitCode, output, errors));
    }
    return this;
  }

  public JsonNode parseJson() {
    try {
      return JSON.readTree(output.isBlank() ? assertSuccess().output : output);
    } catch (JsonProcessingException e) {
      throw new AssertionError("The output is not JSON: " + this, e);
    }
  }
}

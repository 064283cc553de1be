package io.homeward.integration.harness;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Runs commands as a user would type them. */
public final class Shell {
  private Shell() {}

  /** Prepares a Bash script that stops at the first failure, and never rebuilds the checkout. */
  public static ProcessBuilder createProcess(Path workingDirectory, String script) {
    var builder =
        new ProcessBuilder("bash", "-e", "-o", "pipefail", "-c", script)
            .directory(workingDirectory.toFile())
            .redirectInput(new File("/dev/null"));
    builder.environment().put("HOMEWARD_SKIP_BUILD", "1");
    builder.environment().put("CHECKOUT", TestFiles.PROJECT_DIRECTORY.toString());
    return builder;
  }

  public static CommandResult run(Path workingDirectory, String script)
      throws IOException, InterruptedException {
    Path output = Files.createTempFile("homeward-output", ".txt");
    Path errors = Files.createTempFile("homeward-errors", ".txt");
    Process process =
        createProcess(workingDirectory, script)
            .redirectOutput(output.toFile())
            .redirectError(errors.toFile())
            .start();
    try {
      return new CommandResult(
          List.of(script), process.waitFor(), Files.readString(output), Files.readString(errors));
    } finally {
      process.destroy();
      Files.delete(output);
      Files.delete(errors);
    }
  }
}

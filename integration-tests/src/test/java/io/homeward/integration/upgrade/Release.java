package io.homeward.integration.upgrade;

import io.homeward.integration.harness.CommandResult;
import io.homeward.integration.harness.Shell;
import io.homeward.integration.harness.TestFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A built checkout of a release. */
public record Release(Path checkout) {
  static final String PREVIOUS_VERSION = "0.4.0";

  /**
   * Builds the previous release from the git history into {@code target/releases} once, unless
   * {@code -Drelease.directory} names a built checkout of it.
   */
  public static Release buildPrevious() throws IOException, InterruptedException {
    String directory = System.getProperty("release.directory");
    if (directory == null) {
      directory =
          Shell.run(TestFiles.PROJECT_DIRECTORY, "bin/lib/build-previous-release")
              .assertSuccess()
              .output()
              .strip();
    }
    return new Release(TestFiles.PROJECT_DIRECTORY.resolve(directory));
  }

  /** Runs this release's {@code homeward} with {@code --dir clusterDirectory}. */
  public CommandResult runCommand(Path clusterDirectory, String... arguments) {
    List<String> words = new ArrayList<>(List.of(checkout.resolve("bin/homeward").toString()));
    words.addAll(List.of(arguments));
    words.addAll(List.of("--dir", clusterDirectory.toString()));
    try {
      return Shell.run(clusterDirectory, "'" + String.join("' '", words) + "'");
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}

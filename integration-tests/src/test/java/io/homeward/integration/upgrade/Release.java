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
  static final String PREVIOUS_VERSION = "0.3.0";
  private static final String PREVIOUS_COMMIT = "8915219a";

  /** The marker file keeps an interrupted extraction from counting. */
  private static final String BUILD_SCRIPT =
      """
      directory=target/releases/%1$s
      if [[ ! -f $directory/.extracted ]]; then
        rm -rf "$directory"
        mkdir -p "$directory"
        git archive %1$s | tar -x -C "$directory"
        touch "$directory/.extracted"
      fi
      HOMEWARD_SKIP_BUILD= "$directory/bin/homeward" --version
      """
          .formatted(PREVIOUS_COMMIT);

  /**
   * Builds the previous release from the git history into {@code target/releases} once, unless
   * {@code -Drelease.directory} names a built checkout of it.
   */
  public static Release buildPrevious() throws IOException, InterruptedException {
    String directory = System.getProperty("release.directory");
    if (directory == null) {
      Shell.run(TestFiles.PROJECT_DIRECTORY, BUILD_SCRIPT).assertSuccess();
      directory = "target/releases/" + PREVIOUS_COMMIT;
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

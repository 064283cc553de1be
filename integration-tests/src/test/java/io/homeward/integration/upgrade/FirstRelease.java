package io.homeward.integration.upgrade;

import io.homeward.integration.harness.Shell;
import io.homeward.integration.harness.TestFiles;
import java.io.IOException;
import java.nio.file.Path;

/**
 * A built checkout of release 0.1.0. It is built from the git history into {@code target/releases}
 * once, unless {@code -Drelease.directory} names one.
 */
final class FirstRelease {
  private static final String COMMIT = "194ec53";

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
          .formatted(COMMIT);

  private FirstRelease() {}

  /** Returns the release's {@code bin/homeward}. */
  static Path buildExecutable() throws IOException, InterruptedException {
    String directory = System.getProperty("release.directory");
    if (directory == null) {
      Shell.run(TestFiles.PROJECT_DIRECTORY, BUILD_SCRIPT).assertSuccess();
      directory = "target/releases/" + COMMIT;
    }
    return TestFiles.PROJECT_DIRECTORY.resolve(directory).resolve("bin/homeward");
  }
}

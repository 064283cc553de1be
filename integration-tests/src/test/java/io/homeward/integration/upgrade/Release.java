package io.homeward.integration.upgrade;

import io.homeward.integration.harness.Shell;
import io.homeward.integration.harness.TestFiles;
import java.io.IOException;
import java.nio.file.Path;

/**
 * A built checkout of an earlier release. It is built from the git history into {@code
 * target/releases} once, unless {@code -Drelease.directory} names one.
 */
record Release(String version, String commit, int featureVersion) {
  /** The marker file keeps an interrupted extraction from counting. */
  private String createBuildScript() {
    return """
      directory=target/releases/%1$s
      if [[ ! -f $directory/.extracted ]]; then
        rm -rf "$directory"
        mkdir -p "$directory"
        git archive %1$s | tar -x -C "$directory"
        touch "$directory/.extracted"
      fi
      HOMEWARD_SKIP_BUILD= "$directory/bin/homeward" --version
      """
        .formatted(commit);
  }

  /** Returns the release's {@code bin/homeward}. */
  Path buildExecutable() throws IOException, InterruptedException {
    String directory = System.getProperty("release.directory");
    if (directory == null) {
      Shell.run(TestFiles.PROJECT_DIRECTORY, createBuildScript()).assertSuccess();
      directory = "target/releases/" + commit;
    }
    return TestFiles.PROJECT_DIRECTORY.resolve(directory).resolve("bin/homeward");
  }
}

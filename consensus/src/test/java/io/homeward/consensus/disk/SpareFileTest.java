package io.homeward.consensus.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.consensus.DiskSpace;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpareFileTest {
  private static final long MIB = 1 << 20;

  private Path file;
  private SpareFile spare;

  @BeforeEach
  void createFile(@TempDir Path directory) throws IOException {
    file = directory.resolve("spare");
    spare = new SpareFile(file);
    measure(false, 100);
    assertThat(file).hasSize(24 * MIB);
  }

  @Test
  void releasesNothingWhileAnotherProgramStillWrites() throws IOException {
    measure(false, 8, 6, 4, 2, 0, 0, 0);
    assertThat(file).hasSize(24 * MIB);

    measure(false, 0, 0);
    assertThat(file).hasSize(12 * MIB);
  }

  @Test
  void keepsTheSecondPortionUntilTheLogNeedsItAndRestoresBoth() throws IOException {
    measure(false, 0, 0, 0, 0, 0, 12, 12, 12, 12, 12, 12);
    assertThat(file).hasSize(12 * MIB);

    measure(true, 12, 12, 12, 12, 12);
    assertThat(file).isEmptyFile();

    measure(false, 100);
    assertThat(file).hasSize(24 * MIB);
  }

  private void measure(boolean isLogBlocked, long... freeMebibytes) throws IOException {
    for (long free : freeMebibytes) {
      spare.adjustTo(new DiskSpace(free * MIB, 16 * MIB, 12 * MIB), isLogBlocked);
    }
  }
}

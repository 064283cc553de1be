package io.homeward.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivateFilesTest {
  @TempDir private Path root;

  @Test
  void deletesItsTemporaryFileAfterAFailure() {
    Path directory = root.resolve("new");

    // The temporary file is written, but no rename can replace the entry ".".
    assertThatThrownBy(() -> PrivateFiles.write(directory.resolve("."), "secret"))
        .isInstanceOf(IOException.class);

    assertThat(directory).isEmptyDirectory();
  }
}

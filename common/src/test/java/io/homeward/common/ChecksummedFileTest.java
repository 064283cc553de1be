package io.homeward.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChecksummedFileTest {
  @Test
  void savesToAReplacedDirectoryThatHasTheFile(@TempDir Path root) throws IOException {
    Path directory = Files.createDirectory(root.resolve("data"));
    var file = new ChecksummedFile(directory.resolve("file"));
    file.saveContent(new byte[1]);
    Path original = Files.move(directory, root.resolve("original"));
    Files.move(original.resolve("file"), Files.createDirectory(directory).resolve("file"));

    file.saveContent(new byte[2]);

    assertThat(directory.resolve("file")).hasSize(Integer.BYTES + 2);
  }

  @Test
  void doesNotRecreateADeletedDirectory(@TempDir Path root) throws IOException {
    Path directory = Files.createDirectory(root.resolve("data"));
    var file = new ChecksummedFile(directory.resolve("file"));
    Files.delete(directory);

    assertThatIOException().isThrownBy(() -> file.saveContent(new byte[1]));

    assertThat(directory).doesNotExist();
  }
}

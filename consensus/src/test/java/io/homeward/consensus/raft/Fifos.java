package io.homeward.consensus.raft;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A FIFO blocks whoever opens it for writing, as a file on a hung device does. */
final class Fifos {
  private Fifos() {}

  static void createFifos(List<Path> fifos) throws IOException, InterruptedException {
    List<String> command =
        Stream.concat(Stream.of("mkfifo"), fifos.stream().map(Path::toString)).toList();
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
  }

  static void deleteFifos(List<Path> fifos) throws IOException {
    for (Path fifo : fifos) {
      // A reader ends the blocked open.
      try (var _ = FileChannel.open(fifo, READ, WRITE)) {
        Files.deleteIfExists(fifo);
      }
    }
  }
}

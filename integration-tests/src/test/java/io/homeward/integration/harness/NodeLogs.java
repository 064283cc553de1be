package io.homeward.integration.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.common.UnexpectedFailures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Condenses the logs of a cluster's processes for a failure message. */
final class NodeLogs {
  private static final int LINES_PER_NODE = 8;
  private static final int MAX_LINE_LENGTH = 300;

  private NodeLogs() {}

  /** The build turns on Netty's leak detection in every node. */
  static void assertNoDefect(Path logDirectory) throws IOException {
    if (!Files.exists(logDirectory)) {
      return;
    }
    try (Stream<Path> files = Files.list(logDirectory)) {
      for (Path file : files.toList()) {
        assertThat(Files.readAllLines(file))
            .filteredOn(line -> line.contains("LEAK:") || line.contains(UnexpectedFailures.MESSAGE))
            .as("buffer leaks and unexpected failures in %s", file)
            .isEmpty();
      }
    }
  }

  static String summarize(Path logDirectory) {
    var summary = new StringBuilder("The last log lines; all are in " + logDirectory);
    try (Stream<Path> files = Files.list(logDirectory)) {
      for (Path file : files.sorted().toList()) {
        List<String> lines =
            Files.readAllLines(file).stream()
                .filter(line -> !line.matches("\\s+(at |\\.\\.\\. ).*"))
                .map(line -> line.substring(0, Math.min(line.length(), MAX_LINE_LENGTH)))
                .toList();
        lines
            .subList(Math.max(0, lines.size() - LINES_PER_NODE), lines.size())
            .forEach(line -> summary.append("\n" + file.getFileName() + ": " + line));
      }
    } catch (IOException | UncheckedIOException e) {
      summary.append("\nCannot read them: ").append(e);
    }
    return summary.toString();
  }
}

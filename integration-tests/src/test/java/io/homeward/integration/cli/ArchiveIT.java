package io.homeward.integration.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.integration.harness.Shell;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveIT {
  private static final Pattern RELATIVE_LINK = Pattern.compile("]\\((?!https?:)([^)#]+)");

  @Test
  void containsTheTargetOfEveryLink(@TempDir Path directory) throws Exception {
    Shell.run(directory, "tar -xzf \"$(\"$CHECKOUT/bin/package\" .)\"").assertSuccess();

    List<Path> pages;
    try (Stream<Path> files = Files.walk(directory)) {
      pages = files.filter(file -> file.toString().endsWith(".md")).toList();
    }
    assertThat(pages).isNotEmpty();
    for (Path page : pages) {
      RELATIVE_LINK
          .matcher(Files.readString(page))
          .results()
          .forEach(
              link -> assertThat(page.resolveSibling(link.group(1))).as("in %s", page).exists());
    }
  }
}

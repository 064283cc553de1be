package io.homeward.integration.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/**
 * File systems that really fill up. They are mounted in the namespace of a child process, which
 * needs no privileges, and vanish with it.
 */
final class SmallDevices implements AutoCloseable {
  private static final String SCRIPT =
      "for name in \"$@\"; do mount -t tmpfs -o size=$0 tmpfs $name || exit; done; echo ready; cat";

  private final Path directory;
  private final Process holder;

  SmallDevices(Path directory, List<String> names, long sizeBytes) throws IOException {
    this.directory = directory;
    var builder = new ProcessBuilder("unshare", "-rm", "sh", "-c", SCRIPT, "" + sizeBytes);
    for (String name : names) {
      // Resolving a path's links leads to this side of the mount.
      Files.createDirectories(directory.resolve(name).resolve("data"));
      builder.command().add(name);
    }
    holder = builder.directory(directory.toFile()).start();
    assertThat(holder.inputReader(UTF_8).readLine())
        .as("the output of `unshare -rm`, which needs user namespaces")
        .isEqualTo("ready");
  }

  Path getRoot(String name) {
    return Path.of("/proc/%d/root%s/%s".formatted(holder.pid(), directory, name));
  }

  /** Takes every free byte, as another program might. */
  void fill(String name) {
    try (OutputStream output =
        Files.newOutputStream(
            getRoot(name).resolve("filler"),
            StandardOpenOption.CREATE,
            StandardOpenOption.APPEND)) {
      while (true) {
        output.write(new byte[1 << 20]);
      }
    } catch (IOException _) {
      // The device is full.
    }
  }

  @Override
  public void close() {
    holder.destroyForcibly();
  }
}

package io.homeward.cli.dev;

import com.google.common.base.Splitter;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Builds the command lines of a local cluster's JVMs from the files beside homeward.jar. */
final class JvmArguments {
  private JvmArguments() {}

  /** Gives the heap and direct buffers {@code memoryBytes} together. */
  static List<String> create(long memoryBytes, Class<?> mainClass, Path file) {
    Path jar = findJar();
    long halfMebibytes = memoryBytes >> 21;
    List<String> arguments = new ArrayList<>();
    arguments.add("@" + jar.resolveSibling("common.options"));
    arguments.add("@" + jar.resolveSibling("dev.options"));
    arguments.add("-Xmx" + halfMebibytes + "m");
    arguments.add("-XX:MaxDirectMemorySize=" + halfMebibytes + "m");
    arguments.addAll(
        Splitter.on(' ')
            .omitEmptyStrings()
            .splitToList(System.getenv().getOrDefault("HOMEWARD_NODE_JAVA_OPTIONS", "")));
    arguments.addAll(List.of("-cp", jar.toString(), mainClass.getName(), file.toString()));
    return arguments;
  }

  private static Path findJar() {
    try {
      return Path.of(
          JvmArguments.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    } catch (URISyntaxException e) {
      throw new IllegalStateException("Cannot locate homeward.jar", e);
    }
  }
}

package io.homeward.cli.dev;

import com.google.common.base.Splitter;
import io.homeward.cli.build.Installation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Builds the command lines of a local cluster's JVMs from the files beside homeward.jar. */
final class JvmArguments {
  /** On fewer cores, profiling and the optimizing compiler take most of the machine. */
  private static final int MIN_CORE_COUNT_FOR_C2 = 6;

  private JvmArguments() {}

  /** Gives the heap and direct buffers {@code memoryBytes} together. */
  static List<String> create(long memoryBytes, Class<?> mainClass, Path file) {
    long halfMebibytes = memoryBytes >> 21;
    List<String> arguments = new ArrayList<>(Installation.locate().listJvmOptions("dev"));
    if (Runtime.getRuntime().availableProcessors() < MIN_CORE_COUNT_FOR_C2) {
      arguments.addAll(List.of("-XX:TieredStopAtLevel=1", "-XX:CompileThresholdScaling=5"));
    }
    arguments.add("-Xms" + halfMebibytes + "m");
    arguments.add("-Xmx" + halfMebibytes + "m");
    arguments.add("-XX:MaxDirectMemorySize=" + halfMebibytes + "m");
    arguments.addAll(
        Splitter.on(' ')
            .omitEmptyStrings()
            .splitToList(System.getenv().getOrDefault("HOMEWARD_NODE_JAVA_OPTIONS", "")));
    arguments.addAll(List.of(mainClass.getName(), file.toString()));
    return arguments;
  }
}

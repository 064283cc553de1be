package io.homeward.cli.dev;

import io.homeward.cli.build.Installation;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A JVM of the local cluster. It outlives the command that starts it, and has a pid file. */
record ManagedProcess(Path directory, String name) {
  private static final Path SETSID = Path.of("/usr/bin/setsid");
  private static final int REPORTED_LINE_COUNT = 20;

  /** Starts a JVM in a session of its own, out of reach of the terminal's signals. */
  void start(List<String> javaArguments) throws IOException {
    List<String> command = new ArrayList<>();
    if (Files.isExecutable(SETSID)) {
      command.add(SETSID.toString());
    }
    command.add(Installation.getJavaExecutable());
    command.add(getMarker());
    command.addAll(javaArguments);
    Files.createDirectories(getLogFile().resolveSibling(""));
    Files.createDirectories(getPidFile().resolveSibling(""));
    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(getLogFile().toFile()))
            .start();
    Files.writeString(getPidFile(), String.valueOf(process.pid()));
  }

  /** Returns the process unless it has ended. A process that reuses its pid does not count. */
  Optional<ProcessHandle> find() {
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(getPidFile()).strip()))
          .filter(this::isThisProcess);
    } catch (IOException | NumberFormatException e) {
      return Optional.empty();
    }
  }

  boolean isRunning() {
    return find().isPresent();
  }

  /** Sends a signal such as {@code STOP}. Returns false if the process is not running. */
  boolean sendSignal(String signal) throws IOException, InterruptedException {
    Optional<ProcessHandle> process = find();
    return process.isPresent()
        && new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + process.get().pid())
                .start()
                .waitFor()
            == 0;
  }

  /** Returns whether all of {@code processes} ended within {@code timeout}. */
  static boolean waitForExit(List<ManagedProcess> processes, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (processes.stream().anyMatch(ManagedProcess::isRunning)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Thread.sleep(10);
    }
    return true;
  }

  Path getLogFile() {
    return directory.resolve("logs").resolve(name + ".log");
  }

  /** Returns the log's path and its last lines without stack frames, for an error message. */
  String describeLog() throws IOException {
    List<String> lines =
        Files.readAllLines(getLogFile()).stream()
            .filter(line -> !line.strip().startsWith("at "))
            .toList();
    return "The end of %s:%n%s"
        .formatted(
            getLogFile(),
            String.join(
                "\n",
                lines.subList(Math.max(0, lines.size() - REPORTED_LINE_COUNT), lines.size())));
  }

  private Path getPidFile() {
    return directory.resolve("run").resolve(name + ".pid");
  }

  private String getMarker() {
    return "-Dhomeward.process=" + name + "@" + Integer.toHexString(directory.hashCode());
  }

  private boolean isThisProcess(ProcessHandle process) {
    return process
        .info()
        .arguments()
        .filter(arguments -> arguments.length > 0)
        .map(arguments -> List.of(arguments).contains(getMarker()))
        .orElseGet(() -> isStartingOrExiting(process));
  }

  /**
   * On Linux a process has no arguments during exec, while it exits and still holds its ports, and
   * as a zombie. Only the zombie, whose other threads are gone, has ended.
   */
  private static boolean isStartingOrExiting(ProcessHandle process) {
    try {
      List<String> status = Files.readAllLines(Path.of("/proc/" + process.pid() + "/status"));
      boolean isZombie = status.contains("State:\tZ (zombie)") && status.contains("Threads:\t1");
      return !isZombie && (status.contains("Name:\tjava") || status.contains("Name:\tsetsid"));
    } catch (IOException e) {
      return false;
    }
  }
}

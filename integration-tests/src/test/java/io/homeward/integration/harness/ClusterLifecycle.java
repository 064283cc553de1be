package io.homeward.integration.harness;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Starts a cluster before a test class and ends it afterwards. As an instance field it does so for
 * each test. The logs stay in {@code target/clusters}; the data is deleted.
 */
public abstract class ClusterLifecycle
    implements BeforeAllCallback, BeforeEachCallback, AfterEachCallback, AfterAllCallback {
  private final List<String> devOptions;
  private Path directory;
  private PortReservation ports;
  private Process watchdog;
  private boolean isShared;
  private boolean isDisturbed;

  ClusterLifecycle(List<String> devOptions) {
    this.devOptions = devOptions;
  }

  abstract void closeClients();

  /** Undoes the faults of the previous test. */
  abstract void restoreNodes();

  /** Returns the directory that {@code --dir} names. */
  public Path getDirectory() {
    return directory;
  }

  /** Runs a {@code homeward} command with this cluster's {@code --dir}. */
  public CommandResult run(String... arguments) {
    List<String> all = new ArrayList<>(List.of(arguments));
    all.addAll(List.of("--dir", directory.toString()));
    isDisturbed |= arguments[0].equals("dev");
    return CommandResult.execute(all);
  }

  /** Sends SIGKILL to every process, the link simulator included. */
  public void killAll() {
    run("dev", "stop", "--force").assertSuccess();
  }

  /** Starts the stopped cluster, with the initial links, and waits until it accepts uploads. */
  public void startAll() {
    List<String> arguments = new ArrayList<>(List.of("dev", "--detach"));
    arguments.addAll(List.of("--base-port", String.valueOf(ports.basePort())));
    // Production nodes have several event loops, and `dev` would choose one.
    arguments.add("--set=network.event_loop_count=3");
    if (Boolean.getBoolean("integration.blockUdp")) {
      arguments.add("--block-udp");
    }
    arguments.addAll(devOptions);
    run(arguments.toArray(String[]::new)).assertSuccess();
  }

  @Override
  public void beforeAll(ExtensionContext context) throws IOException, InterruptedException {
    if (!isShared) {
      isShared = true;
      create(context.getRequiredTestClass().getSimpleName());
    }
  }

  @Override
  public void beforeEach(ExtensionContext context) throws IOException, InterruptedException {
    if (!isShared) {
      create(
          context.getRequiredTestClass().getSimpleName()
              + "."
              + context.getRequiredTestMethod().getName());
    } else if (isDisturbed) {
      run("dev", "heal").assertSuccess();
      restoreNodes();
    }
    isDisturbed = false;
  }

  @Override
  public void afterEach(ExtensionContext context) throws IOException {
    context
        .getExecutionException()
        .ifPresent(
            failure ->
                failure.addSuppressed(
                    new AssertionError(NodeLogs.summarize(directory.resolve("logs")))));
    if (!isShared) {
      destroy();
    }
  }

  @Override
  public void afterAll(ExtensionContext context) throws IOException {
    if (context.getEnclosingTestClasses().isEmpty()) {
      isShared = false;
      destroy();
    }
  }

  /** Fills the empty directory before the first start. */
  protected void prepareDirectory(Path emptyDirectory) throws IOException, InterruptedException {}

  private void create(String name) throws IOException, InterruptedException {
    directory = Path.of("target", "clusters", name).toAbsolutePath();
    TestFiles.deleteTree(directory);
    Files.createDirectories(directory);
    ports = PortReservation.reserve();
    watchdog = startWatchdog(directory);
    prepareDirectory(directory);
    startAll();
    isDisturbed = false;
  }

  /** Starts a shell that stops the cluster when its input closes, as when this JVM is killed. */
  public static Process startWatchdog(Path directory) throws IOException {
    var builder =
        new ProcessBuilder(
            "sh",
            "-c",
            "trap '' INT HUP; read line || \"$0\" dev stop --force --dir \"$1\"",
            TestFiles.PROJECT_DIRECTORY.resolve("bin/homeward").toString(),
            directory.toString());
    builder.environment().put("HOMEWARD_SKIP_BUILD", "1");
    return builder.redirectOutput(Redirect.DISCARD).redirectError(Redirect.DISCARD).start();
  }

  private void destroy() throws IOException {
    try (PortReservation _ = ports) {
      closeClients();
      if (Files.exists(directory.resolve("dev.json"))) {
        killAll();
      }
      watchdog.destroyForcibly();
      TestFiles.deleteTree(directory.resolve("data"));
    }
    NodeLogs.assertNoDefect(directory.resolve("logs"));
  }
}

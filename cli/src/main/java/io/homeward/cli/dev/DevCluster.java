package io.homeward.cli.dev;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.homeward.cli.AdminTarget;
import io.homeward.cli.ClusterFile;
import io.homeward.cli.topology.ClusterBootstrapper;
import io.homeward.cli.topology.ClusterGenerator;
import io.homeward.linksimulator.LinkSimulator;
import io.homeward.server.DiskFormatter;
import io.homeward.server.ServerMain;
import io.homeward.server.config.NodeConfig;
import io.homeward.server.config.NodeRole;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The files and processes of a local cluster. No process supervises them: the state is on disk, and
 * each command changes it under a lock.
 */
final class DevCluster {
  private static final String LINK_SIMULATOR_NAME = "links";
  private static final long LINK_SIMULATOR_MEMORY_BYTES = 2L << 30;
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** A file lock excludes only other processes. */
  private static final ReentrantLock THREAD_LOCK = new ReentrantLock();

  /** A change to the cluster. */
  @FunctionalInterface
  interface Change {
    void apply() throws IOException, InterruptedException;
  }

  private final Path directory;
  private final DevLinks links;

  DevCluster(Path directory) throws IOException {
    this.directory = directory.toRealPath();
    links = new DevLinks(this.directory);
  }

  /** Returns the cluster that was created in {@code directory}, or fails with advice. */
  static DevCluster open(Path directory) throws IOException {
    DevState.read(directory);
    return new DevCluster(directory);
  }

  Path getDirectory() {
    return directory;
  }

  DevLinks getLinks() {
    return links;
  }

  DevState readState() throws IOException {
    return DevState.read(directory);
  }

  /** Applies {@code change} exclusively, then brings {@code cluster.json} up to date. */
  void update(Change change) throws IOException, InterruptedException {
    THREAD_LOCK.lock();
    try (var lockFile = FileChannel.open(directory.resolve(".lock"), CREATE, WRITE)) {
      lockFile.lock();
      change.apply();
      refreshClusterFile();
    } finally {
      THREAD_LOCK.unlock();
    }
  }

  /** Writes all files for a start of the whole cluster, with the default links. */
  void prepare(DevState state) throws IOException, InterruptedException {
    if (!listRunningNodes().isEmpty()) {
      throw new IOException(
          "a cluster is already running in %1$s; end it with `homeward dev stop --dir %1$s`"
              .formatted(directory));
    }
    kill(List.of(getLinkSimulator()));
    var ports = new PortLayout(state.parameters().basePort());
    ports.checkFree(state.nodes().size());
    configure(state);
    links.getControl().create(ports.getLinkSimulatorPort());
    links.addMissingLinks(state);
  }

  /** Writes the configurations for {@code state}. Running nodes read theirs at the next start. */
  void configure(DevState state) throws IOException {
    new ClusterGenerator(directory, DevTopology.create(state)).generate();
    state.write(directory);
  }

  /** Starts those of the nodes that are not running, and the link simulator if it is not. */
  void startNodes(List<String> names) throws IOException {
    DevState state = readState();
    if (!getLinkSimulator().isRunning()) {
      getLinkSimulator()
          .start(
              JvmArguments.create(
                  LINK_SIMULATOR_MEMORY_BYTES, LinkSimulator.class, DevLinks.getFile(directory)));
    }
    for (String name : names) {
      if (!getProcess(name).isRunning()) {
        Path configFile = ClusterGenerator.getConfigFile(directory, name);
        new DiskFormatter(NodeConfig.read(configFile)).formatNewDirectories();
        getProcess(name)
            .start(
                JvmArguments.create(
                    state.parameters().nodeMemoryBytes(), ServerMain.class, configFile));
      }
    }
  }

  /** Runs {@code homeward init}. */
  void foundCluster(Duration timeout) throws IOException, InterruptedException {
    ClusterFile file = ClusterFile.read(directory);
    var target =
        new AdminTarget(
            file.listAdminEndpoints(),
            file.accessKey(),
            file.secretKey(),
            Optional.of(directory.resolve(ClusterFile.CA_CERTIFICATE_NAME)));
    new ClusterBootstrapper(directory, target).foundCluster(timeout, _ -> {});
  }

  ManagedProcess getProcess(String name) {
    return new ManagedProcess(directory, name);
  }

  ManagedProcess getLinkSimulator() {
    return getProcess(LINK_SIMULATOR_NAME);
  }

  List<ManagedProcess> listRunningNodes() throws IOException {
    return DevState.find(directory).stream()
        .flatMap(state -> state.nodes().stream())
        .map(node -> getProcess(node.name()))
        .filter(ManagedProcess::isRunning)
        .toList();
  }

  /**
   * Ends all processes. Nodes without the index go first, so that they can close their sessions.
   */
  void stopAll(boolean isForced) throws IOException, InterruptedException {
    List<ManagedProcess> nodes = listRunningNodes();
    if (!isForced) {
      terminate(
          readState().nodes().stream()
              .filter(node -> !node.roles().contains(NodeRole.INDEX))
              .map(node -> getProcess(node.name()))
              .toList());
      terminate(nodes);
    }
    kill(nodes);
    kill(List.of(getLinkSimulator()));
  }

  /** Asks the processes to stop, and kills those that have not after a timeout. */
  static void terminate(List<ManagedProcess> processes) throws IOException, InterruptedException {
    for (ManagedProcess process : processes) {
      process.find().ifPresent(ProcessHandle::destroy);
      process.sendSignal("CONT");
    }
    if (!ManagedProcess.waitForExit(processes, STOP_TIMEOUT)) {
      kill(processes);
    }
  }

  static void kill(List<ManagedProcess> processes) throws IOException, InterruptedException {
    processes.forEach(process -> process.find().ifPresent(ProcessHandle::destroyForcibly));
    if (!ManagedProcess.waitForExit(processes, KILL_TIMEOUT)) {
      throw new IOException(
          "still running after SIGKILL: "
              + processes.stream().filter(ManagedProcess::isRunning).toList());
    }
  }

  /**
   * Waits until the nodes reach {@code stage}, and returns those that have not by the timeout.
   *
   * @throws IOException if one of the processes exits
   */
  List<String> waitForNodes(List<String> names, NodeProbe.Stage stage, Duration timeout)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    List<ClusterFile.Node> pending = new ArrayList<>(ClusterFile.read(directory).nodes());
    pending.removeIf(node -> !names.contains(node.name()));
    while (!pending.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      if (NodeProbe.getStage(directory, pending.getFirst()).compareTo(stage) >= 0) {
        pending.removeFirst();
        continue;
      }
      checkRunning(getLinkSimulator());
      for (String name : names) {
        checkRunning(getProcess(name));
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return pending.stream().map(ClusterFile.Node::name).toList();
  }

  /** Like {@link #waitForNodes}, but a timeout is a failure. */
  void requireNodes(List<String> names, NodeProbe.Stage stage, Duration timeout)
      throws IOException, InterruptedException {
    List<String> pending = waitForNodes(names, stage, timeout);
    if (!pending.isEmpty()) {
      throw new IOException(
          "%s is not %s after %d s. %s"
              .formatted(
                  pending.getFirst(),
                  stage,
                  timeout.toSeconds(),
                  getProcess(pending.getFirst()).describeLog()));
    }
  }

  /** With index nodes in three regions, waits until the cluster map survives the loss of each. */
  void requireMapSpread(Duration timeout) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (StoredMembership.read(ClusterFile.read(directory)).isMapSpreadPending()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new IOException(
            "the voters of the cluster map are not spread over three regions after %d s; see the logs in %s"
                .formatted(timeout.toSeconds(), directory));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static void checkRunning(ManagedProcess process) throws IOException {
    if (!process.isRunning()) {
      throw new IOException(process.name() + " exited. " + process.describeLog());
    }
  }

  private void refreshClusterFile() throws IOException {
    if (!Files.exists(directory.resolve(ClusterFile.NAME))) {
      return;
    }
    ClusterFile file = ClusterFile.read(directory);
    Map<String, ClusterFile.Region> regions = new LinkedHashMap<>();
    file.regions()
        .forEach(
            (name, region) ->
                regions.put(
                    name,
                    new ClusterFile.Region(
                        links.getRoundTrip(name, file.homeRegion()).toMillis(),
                        region.endpoints())));
    List<ClusterFile.Node> nodes =
        file.nodes().stream()
            .map(
                node ->
                    node.withPid(
                        getProcess(node.name()).find().map(ProcessHandle::pid).orElse(null)))
            .toList();
    new ClusterFile(
            file.accessKey(), file.secretKey(), file.bucket(), file.homeRegion(), regions, nodes)
        .write(directory);
  }
}

package io.homeward.integration.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.homeward.cli.ClusterFile;
import io.homeward.cli.dev.DevLinks;
import io.homeward.cli.dev.NodeProbe;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/**
 * A multi-process cluster for one test class, driven through the {@code homeward} commands:
 *
 * {@snippet :
 * @RegisterExtension
 * static final TestCluster CLUSTER = new TestCluster("--regions", "sin,usw");
 * }
 *
 * <p>A "location" is a node's name, or a region's name for its first gateway. Before each test the
 * partitions end and all nodes run again; links and settings stay as the test left them.
 */
public class TestCluster extends ClusterLifecycle {
  public static final String BUCKET = "clips";

  /** Long enough for any expected event on a loaded machine with two cores. */
  public static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final Map<String, S3Client> clients = new ConcurrentHashMap<>();
  private final Set<String> destroyedNodeNames = ConcurrentHashMap.newKeySet();

  /** Takes options of {@code homeward dev}, such as {@code "--set", "log.level=debug"}. */
  public TestCluster(String... devOptions) {
    super(List.of(devOptions));
  }

  /** Retries {@code assertion}, also after exceptions, until it passes or {@link #TIMEOUT} ends. */
  public static void waitUntil(String description, ThrowingRunnable assertion) {
    await(description)
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(250))
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .ignoreExceptions()
        .untilAsserted(assertion);
  }

  public ClusterFile readClusterFile() {
    try {
      return ClusterFile.read(getDirectory());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public List<String> listNodeNames(String region) {
    return readClusterFile().nodes().stream()
        .filter(node -> node.region().equals(region))
        .map(ClusterFile.Node::name)
        .toList();
  }

  public ClusterFile.Node getNode(String location) {
    return readClusterFile().nodes().stream()
        .filter(node -> node.name().equals(location) || node.region().equals(location))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("Unknown location=" + location));
  }

  public URI getEndpoint(String location) {
    return getNode(location).endpoint();
  }

  /** Returns a shared client with the SDK's default retries. */
  public S3Client getClient(String location) {
    return clients.computeIfAbsent(location, _ -> createClientBuilder(location).build());
  }

  /** Returns a shared client that sends each request once. */
  public S3Client getClientWithoutRetries(String location) {
    return clients.computeIfAbsent(
        location + " without retries",
        _ ->
            createClientBuilder(location)
                .overrideConfiguration(
                    options -> options.retryStrategy(AwsRetryStrategy.doNotRetry()))
                .build());
  }

  /** The caller closes the client. */
  public S3ClientBuilder createClientBuilder(String location) {
    return S3Clients.createBuilder(getDirectory(), getEndpoint(location));
  }

  public void putObject(String location, String key, byte[] content) {
    getClient(location)
        .putObject(request -> request.bucket(BUCKET).key(key), RequestBody.fromBytes(content));
  }

  public byte[] getObject(String location, String key) {
    return getClient(location)
        .getObjectAsBytes(request -> request.bucket(BUCKET).key(key))
        .asByteArrayUnsafe();
  }

  /** Sends SIGKILL to nodes or whole regions, and waits until they have ended. */
  public void kill(String... targets) {
    runDevCommand("kill", targets);
  }

  public void pause(String... targets) {
    runDevCommand("pause", targets);
  }

  public void resume(String... targets) {
    runDevCommand("resume", targets);
  }

  /** Returns when the nodes listen. Also takes {@code "--set", "SCOPE:PATH=VALUE"}. */
  public void start(String... targets) {
    runDevCommand("start", targets);
  }

  /** Stops the nodes gracefully and starts them again. Also takes {@code --set}. */
  public void restart(String... targets) {
    runDevCommand("restart", targets);
  }

  /** Kills a node and deletes its data directory. */
  public void wipe(String nodeName) {
    kill(nodeName);
    TestFiles.deleteTree(getDataDirectory(nodeName));
  }

  /** Copies a running node's data directory while it is paused, or that of a dead node. */
  public Path copyDataDirectory(String nodeName) {
    try {
      Path copy =
          Files.createTempDirectory(getDirectory().resolve("data"), "copy").resolve(nodeName);
      boolean isRunning = getNode(nodeName).pid() != null;
      if (isRunning) {
        pause(nodeName);
      }
      // A file may still vanish in the moment before every thread has stopped.
      waitUntil(
          "a complete copy",
          () -> {
            TestFiles.deleteTree(copy);
            TestFiles.copyTree(getDataDirectory(nodeName), copy);
          });
      if (isRunning) {
        resume(nodeName);
      }
      return copy;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Kills a node and replaces its data directory by a result of {@link #copyDataDirectory}. */
  public void restoreDataDirectory(String nodeName, Path copy) {
    wipe(nodeName);
    TestFiles.copyTree(copy, getDataDirectory(nodeName));
  }

  public Path getDataDirectory(String nodeName) {
    return Path.of(getNode(nodeName).dataDirectory());
  }

  public String readLog(String nodeName) throws IOException {
    return Files.readString(getDirectory().resolve("logs").resolve(nodeName + ".log"));
  }

  /** Starts new nodes in {@code region}, which may be new too, and returns their names. */
  public List<String> addNodes(String region, int count) {
    runDevCommand("add", region, "--count", String.valueOf(count));
    List<String> names = listNodeNames(region);
    return names.subList(names.size() - count, names.size());
  }

  /** Takes a rate such as {@code 10Mbps}. */
  public void setBandwidth(String first, String second, String rate) {
    runDevCommand("link", first, second, "--bandwidth", rate);
  }

  public void setRoundTrip(String first, String second, Duration roundTrip) {
    runDevCommand("link", first, second, "--rtt", roundTrip.toMillis() + "ms");
  }

  /** Takes a percentage such as {@code 1%}. A zero {@code meanBurst} loses packets singly. */
  public void setPacketLoss(String first, String second, String percentage, Duration meanBurst) {
    runDevCommand(
        "link", first, second, "--loss", percentage, "--loss-burst", meanBurst.toMillis() + "ms");
  }

  public void setMachineShares(String first, String second, boolean isEnabled) {
    runDevCommand("link", first, second, isEnabled ? "--machine-shares" : "--no-machine-shares");
  }

  public void setUdpBlocked(String first, String second, boolean isBlocked) {
    runDevCommand("link", first, second, isBlocked ? "--block-udp" : "--no-block-udp");
  }

  public void partition(String first, String second) {
    runDevCommand("partition", first, second);
  }

  public void partitionOneWay(String from, String to) {
    runDevCommand("partition", from, to, "--one-way");
  }

  public void heal() {
    runDevCommand("heal");
  }

  /** Returns the bytes that have crossed one direction of a link since the cluster started. */
  public long getTransferredBytes(String from, String to) {
    return new DevLinks(getDirectory()).getControl().getTransferredBytes(from, to);
  }

  public JsonNode getStatus() {
    return run("status", "--json").assertSuccess().parseJson();
  }

  public JsonNode locate(String key) {
    return run("locate", BUCKET, key, "--json").assertSuccess().parseJson();
  }

  /** Waits until every acknowledged byte is home. */
  public void waitForDrain() {
    waitUntil(
        "the backlog to drain",
        () -> {
          JsonNode regions = getStatus().required("regions");
          assertThat(regions).isNotEmpty();
          regions.forEach(region -> assertZero(region, "pending_bytes"));
        });
  }

  public void waitForFullRedundancy() {
    waitUntil("repair to end", () -> assertZero(getStatus(), "under_replicated_extent_count"));
  }

  /** Waits until every consensus group has a leader and all of its voters. */
  public void waitForHealthyGroups() {
    waitUntil(
        "healthy groups",
        () ->
            assertThat(getStatus().required("groups"))
                .isNotEmpty()
                .allSatisfy(
                    group -> assertThat(group.path("state").asText()).isEqualTo("HEALTHY")));
  }

  /** Waits until {@code homeward fsck} finds nothing missing, under-replicated or leaked. */
  public void waitForCleanFsck() {
    waitUntil("fsck to pass", () -> run("fsck").assertSuccess());
  }

  private static void assertZero(JsonNode parent, String field) {
    assertThat(parent.required(field).toString()).as("%s in %s", field, parent).isEqualTo("0");
  }

  public void runDevCommand(String subcommand, String... arguments) {
    run(Stream.concat(Stream.of("dev", subcommand), Stream.of(arguments)).toArray(String[]::new))
        .assertSuccess();
  }

  /** Waits until every running gateway would accept an upload. */
  public void waitUntilReady() {
    for (ClusterFile.Node node : readClusterFile().nodes()) {
      if (node.pid() != null) {
        waitUntil(
            node.name() + " to be ready",
            () ->
                assertThat(NodeProbe.getStage(getDirectory(), node))
                    .isEqualTo(NodeProbe.Stage.READY));
      }
    }
  }

  /** Kills nodes for good: they are not started before the next test. */
  public void destroyNodes(String... nodeNames) {
    kill(nodeNames);
    for (String name : nodeNames) {
      destroyedNodeNames.add(name);
      TestFiles.deleteTree(getDataDirectory(name));
    }
  }

  @Override
  void restoreNodes() {
    start(
        readClusterFile().nodes().stream()
            .map(ClusterFile.Node::name)
            .filter(name -> !destroyedNodeNames.contains(name))
            .toArray(String[]::new));
    waitUntilReady();
  }

  @Override
  public void closeClients() {
    clients.values().forEach(S3Client::close);
    clients.clear();
  }
}

package io.homeward.cli.topology;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.homeward.cli.AdminTarget;
import io.homeward.cli.ClusterFile;
import io.homeward.common.PrivateFiles;
import io.homeward.operations.api.AdminClient;
import io.homeward.operations.api.AdminException;
import io.homeward.operations.api.AdminMessages.Empty;
import io.homeward.operations.api.BootstrapMethods;
import io.homeward.operations.api.BootstrapMethods.BootstrapState;
import io.homeward.operations.api.BootstrapMethods.SignedBootstrap;
import io.homeward.rpc.tls.CertificateAuthority;
import io.homeward.server.config.NodeRole;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Founds the cluster that was generated into a directory, and records that it has done so. */
public final class ClusterBootstrapper {
  private static final String RECORD_NAME = "founded";
  private static final Duration STEP_INTERVAL = Duration.ofMillis(100);

  private final Path directory;
  private final AdminTarget target;
  private final AdminClient client;
  private boolean hasSentRequest;

  /** The key of {@code target} becomes the first admin key. */
  public ClusterBootstrapper(Path directory, AdminTarget target) throws IOException {
    this.directory = directory;
    this.target = target;
    // Only an index node may found the cluster, and another node may be the first to start.
    List<URI> endpoints = new ArrayList<>(target.endpoints());
    for (ClusterFile.Node node : ClusterFile.read(directory).nodes()) {
      if (!node.roles().contains(NodeRole.INDEX.toString())) {
        endpoints.remove(node.adminEndpoint());
      }
    }
    checkArgument(
        !endpoints.isEmpty(), "None of endpoints=%s is an index node", target.endpoints());
    client =
        new AdminClient(
            endpoints, target.accessKey(), target.secretKey(), target.caCertificateFile());
  }

  /** Returns whether the cluster is known to have been founded, without asking any node. */
  public static boolean isRecorded(Path directory) {
    return Files.exists(directory.resolve(RECORD_NAME));
  }

  public static void recordBootstrap(Path directory) throws IOException {
    PrivateFiles.write(
        directory.resolve(RECORD_NAME),
        "This cluster has been founded, so `homeward init` refuses to found it again.\n");
  }

  /**
   * Returns once every shard of the home region has had a leader. Reports why it waits to {@code
   * onProgress}.
   */
  public void foundCluster(Duration timeout, Consumer<String> onProgress)
      throws IOException, InterruptedException {
    checkState(
        !isRecorded(directory),
        "The cluster has already been founded, as %s records. Start its nodes with their data directories, or generate a new cluster into another directory",
        directory.resolve(RECORD_NAME));
    var authority = new CertificateAuthority(CertificateStore.getAuthorityFiles(directory).read());
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    String lastCause = "";
    for (Optional<String> cause = runStep(authority);
        cause.isPresent();
        cause = runStep(authority)) {
      checkState(
          System.nanoTime() - deadlineNanos < 0,
          "%s after %s s. %s",
          isRecorded(directory)
              ? "The cluster is founded but not ready"
              : "The cluster is not founded",
          timeout.toSeconds(),
          cause.get());
      if (!cause.get().equals(lastCause)) {
        lastCause = cause.get();
        onProgress.accept(lastCause);
      }
      Thread.sleep(STEP_INTERVAL);
    }
  }

  /** Returns why another step is needed. */
  private Optional<String> runStep(CertificateAuthority authority) throws IOException {
    try {
      BootstrapState state = client.call(BootstrapMethods.GET_STATE, new Empty());
      if (state.isFounded()) {
        recordBootstrap(directory);
        checkState(hasSentRequest, "The cluster has already been founded");
        return state.newShardIds().isEmpty()
            ? Optional.empty()
            : Optional.of("Waiting for the voters of the shards.");
      }
      hasSentRequest = true;
      sendRequest(authority, state.nonce());
      return runStep(authority);
    } catch (AdminException e) {
      if (e.getStatusCode() != AdminException.UNAVAILABLE) {
        throw e;
      }
      return Optional.of("Retrying: " + e.getMessage());
    }
  }

  /** Fails as unavailable if the node has restarted since it chose {@code nonce}. */
  private void sendRequest(CertificateAuthority authority, String nonce) {
    // Another node would refuse the signature, which covers this node's nonce.
    AdminClient pinnedClient = client.pinLastEndpoint();
    try {
      pinnedClient.call(
          BootstrapMethods.FOUND_CLUSTER,
          SignedBootstrap.create(authority, nonce, target.accessKey(), target.secretKey()));
    } catch (AdminException e) {
      if (e.getStatusCode() != AdminException.BAD_REQUEST
          || pinnedClient.call(BootstrapMethods.GET_STATE, new Empty()).nonce().equals(nonce)) {
        throw e;
      }
      throw new AdminException(AdminException.UNAVAILABLE, "The node has restarted.");
    }
  }
}

package io.homeward.server;

import io.homeward.server.config.NodeConfig;
import java.io.IOException;

/** Constructs and connects the modules of one node, and stops them in reverse order. */
public final class NodeRuntime implements AutoCloseable {
  private final NodeConfig config;

  public NodeRuntime(NodeConfig config) {
    this.config = config;
  }

  public void start() throws IOException {
    DataDirectory.open(
        config.dataDirectory(),
        config.cluster().readInitialMap().getClusterId(),
        config.node().id());
  }

  @Override
  public void close() {}
}

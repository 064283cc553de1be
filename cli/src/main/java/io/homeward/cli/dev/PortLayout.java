package io.homeward.cli.dev;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;

/** Assigns a local cluster's ports: each 30 nodes take a block of 100, from the base port up. */
record PortLayout(int basePort) {
  static final String HOST = "127.0.0.1";
  private static final int NODES_PER_BLOCK = 30;
  private static final int BLOCK_SIZE = 100;

  PortLayout {
    checkArgument(
        basePort >= 1024 && basePort <= 65536 - BLOCK_SIZE,
        "--base-port=%s must be from 1024 to %s",
        basePort,
        65536 - BLOCK_SIZE);
  }

  int getS3Port(int nodeIndex) {
    return basePort + nodeIndex / NODES_PER_BLOCK * BLOCK_SIZE + nodeIndex % NODES_PER_BLOCK;
  }

  int getAdminPort(int nodeIndex) {
    return getS3Port(nodeIndex) + NODES_PER_BLOCK;
  }

  int getRpcPort(int nodeIndex) {
    return getS3Port(nodeIndex) + 2 * NODES_PER_BLOCK;
  }

  int getLinkSimulatorPort() {
    return basePort + 3 * NODES_PER_BLOCK;
  }

  /** Fails with a message that names the first port that another program uses. */
  void checkFree(int nodeCount) throws IOException {
    for (int index = 0; index < nodeCount; index++) {
      checkPortFree(getS3Port(index));
      checkPortFree(getAdminPort(index));
      checkPortFree(getRpcPort(index));
    }
    checkPortFree(getLinkSimulatorPort());
  }

  private static void checkPortFree(int port) throws IOException {
    try (var socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), port));
    } catch (BindException e) {
      throw new IOException("port %d is in use; choose another --base-port".formatted(port), e);
    }
  }
}

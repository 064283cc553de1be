package io.homeward.integration.harness;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A block of free loopback ports below the ephemeral range, where no outgoing connection can take
 * the port of a killed node. A listener on the block's last port keeps other tests out of it.
 */
public record PortReservation(int basePort, ServerSocket guard) implements AutoCloseable {
  private static final int FIRST_PORT = 20_000;
  private static final int BLOCK_SIZE = 200;
  private static final int BLOCK_COUNT = 60;

  public static PortReservation reserve() throws IOException {
    List<Integer> blocks = new ArrayList<>(IntStream.range(0, BLOCK_COUNT).boxed().toList());
    Collections.shuffle(blocks);
    for (int block : blocks) {
      int basePort = FIRST_PORT + block * BLOCK_SIZE;
      try {
        return reserveBlock(basePort);
      } catch (IOException e) {
        // Another program uses this block.
      }
    }
    throw new IOException("No block of %d ports is free".formatted(BLOCK_SIZE));
  }

  private static PortReservation reserveBlock(int basePort) throws IOException {
    ServerSocket guard = listen(basePort + BLOCK_SIZE - 1);
    try {
      for (int port = basePort; port < guard.getLocalPort(); port++) {
        listen(port).close();
      }
      return new PortReservation(basePort, guard);
    } catch (IOException e) {
      guard.close();
      throw e;
    }
  }

  private static ServerSocket listen(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }

  @Override
  public void close() throws IOException {
    guard.close();
  }
}

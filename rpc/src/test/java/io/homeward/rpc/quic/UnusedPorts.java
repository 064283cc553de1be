package io.homeward.rpc.quic;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds loopback ports that are free for both TCP and UDP. They lie below the ephemeral range,
 * where any other process may hold the UDP port that has a free TCP port's number.
 */
final class UnusedPorts {
  private static final int FIRST_PORT = 19_000;
  private static final int PORT_COUNT = 1000;

  private UnusedPorts() {}

  static int findPort() throws IOException {
    while (true) {
      int port = FIRST_PORT + ThreadLocalRandom.current().nextInt(PORT_COUNT);
      try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
          var _ = new DatagramSocket(port, InetAddress.getLoopbackAddress())) {
        return port;
      } catch (BindException e) {
        // Another socket has this port.
      }
    }
  }
}

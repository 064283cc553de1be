package io.homeward.rpc.quic;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Forwards TCP and one client's UDP to a loopback port, and drops the datagrams that a test picks.
 */
final class LossyRelay implements AutoCloseable {
  final AtomicLong tcpByteCount = new AtomicLong();
  final AtomicLong udpByteCount = new AtomicLong();
  volatile BooleanSupplier dropsRequest = () -> false;
  volatile BooleanSupplier dropsResponse = () -> false;

  private final ServerSocket listener;
  private final DatagramSocket datagramSocket;
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final InetSocketAddress serverAddress;

  @FunctionalInterface
  private interface IoTask {
    void run() throws IOException;
  }

  LossyRelay(InetSocketAddress target) throws IOException {
    serverAddress = target;
    listener = new ServerSocket(UnusedPorts.findPort(), 50, target.getAddress());
    datagramSocket = new DatagramSocket(listener.getLocalSocketAddress());
    startThread(this::acceptConnections);
    startThread(this::forwardDatagrams);
  }

  int getTcpConnectionCount() {
    return sockets.size() / 2;
  }

  int getPort() {
    return listener.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    datagramSocket.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void acceptConnections() throws IOException {
    while (true) {
      Socket client = listener.accept();
      var server = new Socket();
      sockets.addAll(List.of(client, server));
      startThread(
          () -> {
            try (client) {
              server.connect(serverAddress);
              startThread(() -> copyStream(client, server));
              copyStream(server, client);
            }
          });
    }
  }

  private void copyStream(Socket source, Socket target) throws IOException {
    try (source;
        target) {
      target.setTcpNoDelay(true);
      byte[] buffer = new byte[65_536];
      for (int size; (size = source.getInputStream().read(buffer)) > 0; ) {
        tcpByteCount.addAndGet(size);
        target.getOutputStream().write(buffer, 0, size);
      }
    }
  }

  private void forwardDatagrams() throws IOException {
    SocketAddress client = serverAddress;
    while (true) {
      var packet = new DatagramPacket(new byte[2048], 2048);
      datagramSocket.receive(packet);
      udpByteCount.addAndGet(packet.getLength());
      boolean isResponse = packet.getSocketAddress().equals(serverAddress);
      if (!isResponse) {
        client = packet.getSocketAddress();
      }
      if (!(isResponse ? dropsResponse : dropsRequest).getAsBoolean()) {
        packet.setSocketAddress(isResponse ? client : serverAddress);
        datagramSocket.send(packet);
      }
    }
  }

  private static void startThread(IoTask task) {
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try {
                task.run();
              } catch (IOException e) {
                // The relay, or one end of a connection, has closed.
              }
            });
  }
}

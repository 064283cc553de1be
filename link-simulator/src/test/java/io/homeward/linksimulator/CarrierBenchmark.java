package io.homeward.linksimulator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.homeward.common.EventLoops;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.Peer;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcMethod;
import io.homeward.rpc.RpcNode;
import io.homeward.rpc.RpcNodeOptions;
import io.homeward.rpc.TrafficClass;
import io.homeward.rpc.auth.Callers;
import io.homeward.rpc.tls.CertificateAuthority;
import io.homeward.rpc.tls.NodeTls;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;

/**
 * One gateway with four event loops calls four index nodes with 300 bytes, across a simulated link.
 * Arguments: DIRECTORY PORT SECONDS RATE/LOSS_PERCENT/BURST_MILLIS... The first phase warms up.
 * Each other prints p50 and p99 beyond the round trip in ms, and both ends' CPU per call in µs.
 */
final class CarrierBenchmark {
  private static final int LOOP_COUNT = 4;
  private static final int SERVER_COUNT = 4;
  private static final Duration ROUND_TRIP = Duration.ofMillis(180);
  private static final RpcMethod<BytesValue, BytesValue> COMMIT =
      new RpcMethod<>(10, "commit", Callers.MEMBERS, BytesValue.parser(), BytesValue.parser());
  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(20), !Boolean.getBoolean("tcp"));

  private CarrierBenchmark() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path file = Path.of(arguments[0], "links.json");
    int port = Integer.parseInt(arguments[1]);
    var control = new LinkControl(file);
    control.create(port);
    control.setLink("usw", "sin", ROUND_TRIP, 1_000_000_000);
    try (var _ = new LinkSimulator(file)) {
      List<RpcClient> clients = startNodes(port);
      for (int index = 3; index < arguments.length; index++) {
        String[] phase = arguments[index].split("/", -1);
        control.setAllConditions(
            new LinkConditions(
                Double.parseDouble(phase[1]) / 100,
                Long.parseLong(phase[2]) * 1_000_000,
                false,
                false));
        Thread.sleep(300);
        String result =
            measureCalls(clients, Integer.parseInt(phase[0]), Integer.parseInt(arguments[2]));
        if (index > 3) {
          System.out.println(arguments[index] + " " + result);
        }
      }
    }
  }

  private static List<RpcClient> startNodes(int simulatorPort) {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    var authority = CertificateAuthority.create();
    Map<Integer, Peer> peers = new ConcurrentHashMap<>();
    List<RpcClient> clients = new ArrayList<>();
    var response = BytesValue.of(ByteString.copyFrom(new byte[100]));
    for (int nodeId = 1; nodeId <= SERVER_COUNT + 1; nodeId++) {
      String region = nodeId <= SERVER_COUNT ? "sin" : "usw";
      var loops = new EventLoops("node", LOOP_COUNT);
      var options =
          new RpcNodeOptions(
              nodeId,
              region,
              new InetSocketAddress(loopback, simulatorPort + nodeId),
              Optional.of(new InetSocketAddress(loopback, simulatorPort)),
              new NodeTls(
                  authority.getCredentials().certificate(),
                  authority.issueNodeCertificate(nodeId, List.of())));
      var node =
          new RpcNode(
              options, id -> Optional.ofNullable(peers.get(id)), loops, new SimpleMeterRegistry());
      node.register(COMMIT, loops.getScheduler(0), (_, _) -> completedFuture(response));
      peers.put(nodeId, new Peer(nodeId, region, "127.0.0.1", node.start().getPort()));
      if (nodeId > SERVER_COUNT) {
        loops.getSchedulers().forEach(scheduler -> clients.add(node.getClient(scheduler)));
      }
    }
    for (int nodeId = 1; nodeId <= SERVER_COUNT; nodeId++) {
      for (RpcClient client : clients) {
        client.keepConnected(nodeId, TrafficClass.CONTROL);
      }
    }
    return clients;
  }

  private static String measureCalls(List<RpcClient> clients, int rate, int seconds)
      throws InterruptedException {
    var random = new Random();
    var request = BytesValue.of(ByteString.copyFrom(new byte[300]));
    long[] latencies = new long[rate * seconds];
    var remaining = new CountDownLatch(latencies.length);
    long startCpuNanos = getNodeCpuNanos();
    long nextNanos = System.nanoTime();
    for (int i = 0; i < latencies.length; i++) {
      int index = i;
      nextNanos += (long) (random.nextExponential() * 1e9 / rate);
      long dueNanos = nextNanos;
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      clients
          .get(random.nextInt(LOOP_COUNT))
          .call(1 + random.nextInt(SERVER_COUNT), COMMIT, request, OPTIONS)
          .whenComplete(
              (_, failure) -> {
                latencies[index] =
                    failure == null
                        ? System.nanoTime() - dueNanos - ROUND_TRIP.toNanos()
                        : Long.MAX_VALUE;
                remaining.countDown();
              });
    }
    remaining.await();
    Arrays.sort(latencies);
    return "%.1f %.1f %d"
        .formatted(
            latencies[latencies.length / 2] / 1e6,
            latencies[latencies.length / 100 * 99] / 1e6,
            (getNodeCpuNanos() - startCpuNanos) / latencies.length / 1000);
  }

  private static long getNodeCpuNanos() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().matches("(node|quic)-.*"))
        .mapToLong(
            thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
        .sum();
  }
}

package io.homeward.server.config;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Where a node listens.
 *
 * @param listenHost the address to bind, if it is not the node's advertised host
 * @param eventLoopCount the number of network threads; by default it follows the core count
 * @param shutdownTimeout how long S3 requests in progress may take after SIGTERM
 * @param fixedLinkBitsPerSecond replaces the measured capacity of every link, as {@link
 *     io.homeward.rpc.transport.RpcNodeOptions} explains
 */
public record NetworkSettings(
    Optional<String> listenHost,
    int s3Port,
    int adminPort,
    int rpcPort,
    Optional<Integer> eventLoopCount,
    Duration shutdownTimeout,
    Optional<Long> fixedLinkBitsPerSecond) {
  public static final NetworkSettings DEFAULTS =
      new NetworkSettings(
          Optional.empty(),
          9000,
          9001,
          9002,
          Optional.empty(),
          Duration.ofSeconds(20),
          Optional.empty());

  public NetworkSettings {
    checkArgument(
        IntStream.of(s3Port, adminPort, rpcPort).filter(p -> p > 0 && p < 65536).distinct().count()
            == 3,
        "s3_port=%s, admin_port=%s and rpc_port=%s must differ and be from 1 to 65535",
        s3Port,
        adminPort,
        rpcPort);
    checkArgument(
        fixedLinkBitsPerSecond.orElse(1L) > 0, "fixed_link_bits_per_second=0 must be positive");
    int loopCount = eventLoopCount.orElse(1);
    checkArgument(
        loopCount >= 1 && loopCount <= 256, "event_loop_count=%s must be from 1 to 256", loopCount);
  }

  /** Leaves half of the cores to disk threads, consensus, the compiler and the collector. */
  public int getEventLoopCount() {
    return eventLoopCount.orElseGet(
        () -> Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 16));
  }
}

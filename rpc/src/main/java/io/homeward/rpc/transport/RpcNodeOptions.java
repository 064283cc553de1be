package io.homeward.rpc.transport;

import io.homeward.rpc.tls.NodeTls;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The identity and addresses of an {@link RpcNode}.
 *
 * @param linkSimulator if present, carries every connection to another region
 * @param fixedLinkBitsPerSecond if present, paces each link at this rate and sends no probes. It
 *     avoids the few milliseconds of queue with which the pacer finds the capacity. It is off by
 *     default because a wrong rate idles or floods the link; set it for a link whose capacity is
 *     known and constant. See journal/decisions/link-pacer.md.
 */
public record RpcNodeOptions(
    int nodeId,
    String region,
    InetSocketAddress listenAddress,
    Optional<InetSocketAddress> linkSimulator,
    NodeTls tls,
    OptionalLong fixedLinkBitsPerSecond) {
  public RpcNodeOptions(
      int nodeId,
      String region,
      InetSocketAddress listenAddress,
      Optional<InetSocketAddress> linkSimulator,
      NodeTls tls) {
    this(nodeId, region, listenAddress, linkSimulator, tls, OptionalLong.empty());
  }
}

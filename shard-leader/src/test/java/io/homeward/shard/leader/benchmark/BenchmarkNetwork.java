package io.homeward.shard.leader.benchmark;

import io.homeward.common.EventLoops;
import io.homeward.rpc.Peer;
import io.homeward.rpc.tls.CertificateAuthority;
import io.homeward.rpc.tls.NodeTls;
import io.homeward.rpc.tls.PemCredentials;
import io.homeward.rpc.transport.RpcNode;
import io.homeward.rpc.transport.RpcNodeOptions;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Index nodes of region sin that listen on consecutive ports, and take turns on {@code hosts}. */
record BenchmarkNetwork(CertificateAuthority authority, List<String> hosts, int basePort) {
  /** Processes that share {@code directory} share a certificate authority. */
  static BenchmarkNetwork open(Path directory, String... hosts) throws IOException {
    Path certificate = Files.createDirectories(directory).resolve("ca.crt");
    Path privateKey = directory.resolve("ca.key");
    if (!Files.exists(privateKey)) {
      PemCredentials created = CertificateAuthority.create().getCredentials();
      Files.writeString(certificate, created.certificate());
      Files.writeString(privateKey, created.privateKey());
    }
    var credentials =
        new PemCredentials(Files.readString(certificate), Files.readString(privateKey));
    return new BenchmarkNetwork(
        new CertificateAuthority(credentials),
        List.of(hosts),
        Integer.getInteger("basePort", 9100));
  }

  RpcNode startNode(int nodeId, String region, EventLoops loops, MeterRegistry meters) {
    var tls =
        new NodeTls(
            authority.getCredentials().certificate(),
            authority.issueNodeCertificate(nodeId, List.of("localhost")));
    var address =
        new InetSocketAddress(hosts.size() == 1 ? hosts.getFirst() : "0.0.0.0", basePort + nodeId);
    var rpc =
        new RpcNode(
            new RpcNodeOptions(nodeId, region, address, Optional.empty(), tls),
            id ->
                Optional.of(
                    new Peer(id, id == nodeId ? region : "sin", getHost(id), basePort + id)),
            loops,
            meters);
    rpc.start();
    return rpc;
  }

  private String getHost(int nodeId) {
    return hosts.get((nodeId - 1) % hosts.size());
  }
}

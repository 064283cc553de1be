package io.homeward.index.benchmark;

import io.homeward.common.EventLoops;
import io.homeward.rpc.Peer;
import io.homeward.rpc.RpcNode;
import io.homeward.rpc.RpcNodeOptions;
import io.homeward.rpc.tls.CertificateAuthority;
import io.homeward.rpc.tls.NodeTls;
import io.homeward.rpc.tls.PemCredentials;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Index nodes of region sin that listen on consecutive ports of one host. */
record BenchmarkNetwork(CertificateAuthority authority, String host, int basePort) {
  /** Processes that share {@code directory} share a certificate authority. */
  static BenchmarkNetwork open(Path directory, String host) throws IOException {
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
        new CertificateAuthority(credentials), host, Integer.getInteger("basePort", 9100));
  }

  RpcNode startNode(int nodeId, String region, String listenHost, EventLoops loops) {
    var tls =
        new NodeTls(
            authority.getCredentials().certificate(),
            authority.issueNodeCertificate(nodeId, List.of("localhost")));
    var address = new InetSocketAddress(listenHost, basePort + nodeId);
    var rpc =
        new RpcNode(
            new RpcNodeOptions(nodeId, region, address, Optional.empty(), tls),
            id -> Optional.of(new Peer(id, id == nodeId ? region : "sin", host, basePort + id)),
            loops,
            new SimpleMeterRegistry());
    rpc.start();
    return rpc;
  }
}

package io.homeward.server.config;

import com.google.common.net.HostAndPort;
import io.homeward.cluster.ClusterSettings;
import io.homeward.consensus.ConsensusSettings;
import io.homeward.gateway.common.GatewaySettings;
import io.homeward.gateway.encryption.EncryptionSettings;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.SharedSettings;
import io.homeward.rpc.detour.LinkSettings;
import io.homeward.s3.S3Settings;
import io.homeward.shard.leader.ExtentSettings;
import io.homeward.shard.leader.IndexSettings;
import io.homeward.storage.StorageSettings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The configuration file of one node.
 *
 * @param tls authenticates the node to other nodes
 * @param https if present, the S3 and admin ports speak HTTPS
 * @param adminHttps the admin port's certificate, if {@code https} is absent
 */
public record NodeConfig(
    NodeIdentity node,
    ClusterReference cluster,
    Path dataDirectory,
    CertificateFiles tls,
    Optional<CertificateFiles> https,
    Optional<CertificateFiles> adminHttps,
    NetworkSettings network,
    LinkSettings links,
    LogSettings log,
    S3Settings s3,
    GatewaySettings gateway,
    EncryptionSettings encryption,
    StorageSettings storage,
    ExtentSettings extents,
    IndexSettings index,
    ConsensusSettings consensus,
    ClusterSettings membership,
    SimulationSettings simulation) {

  public static NodeConfig read(Path file) throws IOException {
    return YamlFiles.read(file, NodeConfig.class);
  }

  public boolean hasRole(NodeRole role) {
    return node.roles().contains(role);
  }

  public Optional<CertificateFiles> findAdminCertificate() {
    return https.or(() -> adminHttps);
  }

  public InetSocketAddress getListenAddress(int port) {
    return new InetSocketAddress(network.listenHost().orElse(node.host()), port);
  }

  public SharedSettings toSharedSettings() {
    return SharedSettings.newBuilder()
        .setGracePeriodMillis(extents.gracePeriod().toMillis())
        .setEraseDeadlineMillis(extents.eraseDeadline().toMillis())
        .setRepairDelayMillis(extents.repairDelay().toMillis())
        .setSessionTimeoutMillis(extents.sessionTimeout().toMillis())
        .setMinCodedBytes(extents.minCodedBytes())
        .setLifecycleDayMillis(simulation.getSharedLifecycleDayMillis())
        .setMultipartExpiryMillis(index.multipartExpiry().toMillis())
        .setMaxChangeLogBytes(index.maxChangeLogBytes())
        .setVoterReplacementDelayMillis(membership.voterReplacementDelay().toMillis())
        .build();
  }

  /** Returns this node's entry in the cluster map. */
  public Node toMapEntry() {
    return Node.newBuilder()
        .setId(node.id())
        .setName(node.name())
        .setRegion(node.region())
        .setFailureDomain(node.failureDomain().orElse(""))
        .addAllRoles(node.roles().stream().map(NodeRole::toMessage).toList())
        .setHost(node.host())
        .setPort(network.rpcPort())
        .setS3Endpoint(hasRole(NodeRole.GATEWAY) ? formatUrl(https, network.s3Port()) : "")
        .setAdminEndpoint(formatUrl(findAdminCertificate(), network.adminPort()))
        .build();
  }

  private String formatUrl(Optional<CertificateFiles> certificate, int port) {
    return (certificate.isPresent() ? "https://" : "http://")
        + HostAndPort.fromParts(node.host(), port);
  }
}

package io.homeward.server.config;

import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.rpc.Peer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The files that are the same on all nodes of a cluster.
 *
 * @param initialMapFile version 1 of the cluster map, which never changes
 * @param peersFile node addresses, which take precedence over those in the cluster map
 */
public record ClusterReference(Path caCertificateFile, Path initialMapFile, Path peersFile) {
  /** The content of the peers file. */
  public record PeerList(List<Peer> peers) {}

  public ClusterMap readInitialMap() throws IOException {
    return ClusterMap.parseFrom(Files.readAllBytes(initialMapFile));
  }

  public List<Peer> readPeers() throws IOException {
    return YamlFiles.read(peersFile, PeerList.class).peers();
  }
}

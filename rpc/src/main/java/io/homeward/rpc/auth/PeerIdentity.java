package io.homeward.rpc.auth;

import io.homeward.protocol.cluster.Role;
import java.util.Collection;
import java.util.Set;

/**
 * What a verified certificate says about the other end of a connection.
 *
 * @param certificateIssuedSeconds the certificate's start of validity, which orders the
 *     certificates of one node
 * @param certifiedRoles empty in a certificate of release 0.1.0. Once the node is in the cluster
 *     map, its roles there apply.
 */
public record PeerIdentity(int nodeId, long certificateIssuedSeconds, Set<Role> certifiedRoles) {
  public PeerIdentity(int nodeId, long certificateIssuedSeconds) {
    this(nodeId, certificateIssuedSeconds, Set.of());
  }

  public boolean mayJoinWith(Collection<Role> roles) {
    return certifiedRoles.isEmpty() || certifiedRoles.containsAll(roles);
  }
}

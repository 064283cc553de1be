package io.homeward.rpc.auth;

import io.homeward.protocol.cluster.Role;
import java.util.List;

/**
 * The sender of a call, as the receiver's cluster map describes it.
 *
 * @param roles empty for a node that has a certificate but is not in the map yet
 * @param isLegacyCluster whether the cluster is at feature version 1, whose nodes all run the admin
 *     API's changes themselves
 */
public record Caller(PeerIdentity identity, List<Role> roles, boolean isLegacyCluster) {
  public boolean hasRole(Role role) {
    return roles.contains(role);
  }
}

package io.homeward.rpc.auth;

import io.homeward.protocol.cluster.Role;
import java.util.List;

/**
 * The sender of a call, as the receiver's cluster map describes it.
 *
 * @param roles empty for a node that has a certificate but is not in the map yet
 */
public record Caller(PeerIdentity identity, List<Role> roles) {
  public boolean hasRole(Role role) {
    return roles.contains(role);
  }
}

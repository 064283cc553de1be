package io.homeward.rpc.auth;

import io.homeward.protocol.cluster.Role;

/**
 * The rules that depend only on the caller. Index nodes hold the map, so they may make any call.
 */
public enum Callers implements CallerRule<Object> {
  /** Also nodes that have not joined yet. */
  CERTIFICATE_HOLDERS,
  MEMBERS,
  GATEWAYS,
  STORAGE_NODES,
  INDEX_NODES;

  public boolean includes(Caller caller) {
    return caller.hasRole(Role.ROLE_INDEX)
        || switch (this) {
          case CERTIFICATE_HOLDERS -> true;
          case MEMBERS -> !caller.roles().isEmpty();
          case GATEWAYS -> caller.hasRole(Role.ROLE_GATEWAY);
          case STORAGE_NODES -> caller.hasRole(Role.ROLE_STORAGE);
          case INDEX_NODES -> false;
        };
  }

  @Override
  public boolean permitsCall(Caller caller, Object request) {
    return includes(caller);
  }
}

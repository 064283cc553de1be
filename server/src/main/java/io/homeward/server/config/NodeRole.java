package io.homeward.server.config;

import io.homeward.protocol.cluster.Role;
import java.util.List;
import java.util.Locale;

/** A role as configuration files name it. */
public enum NodeRole {
  GATEWAY,
  STORAGE,
  INDEX;

  /** By default a node is a gateway and stores data, and in a home region also the index. */
  public static List<NodeRole> getDefaults(boolean isInHomeRegion) {
    return isInHomeRegion ? List.of(GATEWAY, STORAGE, INDEX) : List.of(GATEWAY, STORAGE);
  }

  public Role toMessage() {
    return Role.valueOf("ROLE_" + name());
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}

package io.homeward.server.config;

import io.homeward.protocol.cluster.Role;
import java.util.Locale;

/** A role as configuration files name it. */
public enum NodeRole {
  GATEWAY,
  STORAGE,
  INDEX;

  public Role toMessage() {
    return Role.valueOf("ROLE_" + name());
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}

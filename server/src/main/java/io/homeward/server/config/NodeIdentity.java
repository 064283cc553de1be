package io.homeward.server.config;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.Optional;

/**
 * Who a node is.
 *
 * @param host the name or address at which clients and other nodes reach it
 * @param failureDomain shared by nodes that may fail together
 */
public record NodeIdentity(
    int id,
    String name,
    String region,
    String host,
    List<NodeRole> roles,
    Optional<String> failureDomain) {
  public NodeIdentity {
    checkArgument(id > 0, "id=%s must be positive", id);
    checkName("name", name);
    checkName("region", region);
    checkArgument(host.matches("[\\w.:-]+"), "host='%s' must be a name or an IP address", host);
    checkArgument(!roles.isEmpty(), "roles must not be empty");
    roles = roles.stream().distinct().sorted().toList();
  }

  /** Checks a name that also appears in file names and URLs. */
  public static void checkName(String setting, String value) {
    checkArgument(
        value.matches("[a-z0-9]([a-z0-9._-]{0,61}[a-z0-9])?"),
        "%s='%s' must have 1 to 63 lowercase letters, digits, or inner dots, hyphens or underscores",
        setting,
        value);
  }
}

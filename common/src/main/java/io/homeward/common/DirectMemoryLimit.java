package io.homeward.common;

import io.netty.util.internal.PlatformDependent;

/**
 * The buffer limits that are shares of this process's direct memory. Those of a node add up to at
 * most seven eighths of it, so the shares are smaller if it has the gateway and the storage role.
 */
public enum DirectMemoryLimit {
  // The gateway role. CLIENT_BUFFERS is half for requests and half for responses.
  CLIENT_BUFFERS(2, 4, Long.MAX_VALUE),
  UPLOAD_BODIES(4, 8, Long.MAX_VALUE),
  READ_AHEAD(8, 8, 1 << 30),
  // The storage role.
  UNSYNCED_APPENDS(4, 8, 512 << 20),
  CACHE_READS(4, 8, 512 << 20),
  CACHE_WRITES(16, 16, 128 << 20),
  COPY_WINDOW(8, 16, 256 << 20);

  private static volatile boolean hasBothRoles;

  private final int singleRoleDivisor;
  private final int bothRolesDivisor;
  private final long maxBytes;

  DirectMemoryLimit(int singleRoleDivisor, int bothRolesDivisor, long maxBytes) {
    this.singleRoleDivisor = singleRoleDivisor;
    this.bothRolesDivisor = bothRolesDivisor;
    this.maxBytes = maxBytes;
  }

  /** Sets the roles of this process. Call it before any component reads its limit. */
  public static void setRoles(boolean hasGatewayRole, boolean hasStorageRole) {
    hasBothRoles = hasGatewayRole && hasStorageRole;
  }

  public long getBytes() {
    return getBytes(PlatformDependent.maxDirectMemory());
  }

  long getBytes(long directMemoryBytes) {
    return Math.min(
        maxBytes, directMemoryBytes / (hasBothRoles ? bothRolesDivisor : singleRoleDivisor));
  }
}

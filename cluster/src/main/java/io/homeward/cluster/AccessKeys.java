package io.homeward.cluster;

import static io.homeward.cluster.MapEntries.require;

import com.google.common.io.BaseEncoding;
import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.map.MapUpdater;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.ClusterMap;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Creates, rotates and revokes access keys. Any thread may call, and futures fail with a {@link
 * ClusterException}.
 */
public final class AccessKeys {
  private static final int MAX_KEY_COUNT = 10_000;
  private static final SecureRandom SECURE_RANDOM = new SecureRandom();

  private final MapUpdater updater;
  private final AccessEnforcer enforcer;
  private final Scheduler scheduler;

  AccessKeys(MapUpdater updater, AccessEnforcer enforcer, Scheduler scheduler) {
    this.updater = updater;
    this.enforcer = enforcer;
    this.scheduler = scheduler;
  }

  /** Returns a key with a random id of 20 characters, a random secret of 40, and no rights. */
  public static AccessKey.Builder generateKey() {
    return AccessKey.newBuilder()
        .setId("HW" + BaseEncoding.base32().encode(generateBytes(15)).substring(0, 18))
        .setSecret(BaseEncoding.base32().lowerCase().encode(generateBytes(25)));
  }

  /** Creates a key with the rights and description of {@code template}. */
  public CompletableFuture<AccessKey> createKey(AccessKey template) {
    return updater.updateMap(map -> addKey(map, template));
  }

  /** Creates a key with the rights of {@code keyId}, which is revoked after {@code gracePeriod}. */
  public CompletableFuture<AccessKey> rotateKey(String keyId, Duration gracePeriod) {
    return updater.updateMap(
        map -> {
          int index = getIndex(map, keyId);
          AccessKey oldKey = map.getAccessKeys(index);
          long revokeAtMillis = scheduler.getEpochMillis() + gracePeriod.toMillis();
          if (oldKey.getRevokeAtMillis() == 0 || revokeAtMillis < oldKey.getRevokeAtMillis()) {
            map.setAccessKeys(index, oldKey.toBuilder().setRevokeAtMillis(revokeAtMillis));
          }
          return addKey(map, oldKey);
        });
  }

  /**
   * Removes a key. Returns true if every shard already refuses gateways that still have it, and
   * false if an unreachable shard will do so only once it is reachable.
   */
  public CompletableFuture<Boolean> revokeKey(String keyId) {
    return updater
        .updateMap(
            map -> {
              int index = getIndex(map, keyId);
              boolean isAdmin = map.getAccessKeys(index).getIsAdmin();
              map.removeAccessKeys(index);
              require(
                  !isAdmin
                      || map.getAccessKeysList().stream()
                          .anyMatch(key -> key.getIsAdmin() && key.getRevokeAtMillis() == 0),
                  Reason.INVALID_ARGUMENT,
                  "key=%s is the last permanent admin key; rotate it instead".formatted(keyId));
              return map.setRequiredVersion(map.getVersion());
            })
        .thenCompose(_ -> enforcer.enforceRequiredVersion());
  }

  private AccessKey addKey(ClusterMap.Builder map, AccessKey template) {
    require(
        template.getIsAdmin() || template.getGrantsCount() > 0,
        Reason.INVALID_ARGUMENT,
        "A key needs admin rights or at least one grant");
    require(
        map.getAccessKeysCount() < MAX_KEY_COUNT,
        Reason.LIMIT_EXCEEDED,
        "A cluster holds at most %d access keys".formatted(MAX_KEY_COUNT));
    AccessKey key =
        generateKey()
            .setIsAdmin(template.getIsAdmin())
            .addAllGrants(template.getGrantsList())
            .setDescription(template.getDescription())
            .setCreatedAtMillis(scheduler.getEpochMillis())
            .build();
    map.addAccessKeys(key);
    return key;
  }

  private static int getIndex(ClusterMap.Builder map, String keyId) {
    return MapEntries.getIndex(
        map.getAccessKeysList(), key -> key.getId().equals(keyId), "key=" + keyId);
  }

  private static byte[] generateBytes(int count) {
    byte[] bytes = new byte[count];
    SECURE_RANDOM.nextBytes(bytes);
    return bytes;
  }
}

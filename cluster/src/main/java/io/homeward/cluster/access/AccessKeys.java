package io.homeward.cluster.access;

import static io.homeward.cluster.map.MapEntries.require;

import com.google.common.io.BaseEncoding;
import io.homeward.cluster.ClusterException;
import io.homeward.cluster.ClusterException.Reason;
import io.homeward.cluster.map.MapEntries;
import io.homeward.cluster.map.MapUpdater;
import io.homeward.cluster.view.ClusterHealth;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.Revocations;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.ClusterMapOrBuilder;
import io.homeward.protocol.cluster.Grant;
import io.homeward.protocol.cluster.Shard;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Creates, rotates and revokes access keys. Any thread may call, and futures fail with a {@link
 * ClusterException}.
 */
public final class AccessKeys {
  /**
   * {@code unconfirmedNames} are the shards and nodes that may accept the old key past its expiry.
   */
  public record Rotation(AccessKey newKey, List<String> unconfirmedNames) {}

  private static final int MAX_KEY_COUNT = 10_000;
  private static final int MAX_REVOKED_KEY_COUNT = 256;
  private static final SecureRandom SECURE_RANDOM = new SecureRandom();

  private final ClusterView view;
  private final MapUpdater updater;
  private final AccessEnforcer enforcer;
  private final ClusterHealth health;
  private final Scheduler scheduler;

  public AccessKeys(
      ClusterView view,
      MapUpdater updater,
      AccessEnforcer enforcer,
      ClusterHealth health,
      Scheduler scheduler) {
    this.health = health;
    this.view = view;
    this.updater = updater;
    this.enforcer = enforcer;
    this.scheduler = scheduler;
  }

  /**
   * Returns a key with a random id of 20 characters and no grants. Its secret has 40 characters, or
   * 72 for an admin key, so that {@link KeySecrets} can replace it by hashes.
   */
  public static AccessKey.Builder generateKey(boolean isAdmin) {
    return AccessKey.newBuilder()
        .setId("HW" + BaseEncoding.base32().encode(generateBytes(15)).substring(0, 18))
        .setSecret(BaseEncoding.base32().lowerCase().encode(generateBytes(isAdmin ? 45 : 25)))
        .setIsAdmin(isAdmin);
  }

  /** Returns the precondition of the changes that a request with {@code keyId} makes. */
  public static Consumer<ClusterMapOrBuilder> requireValidKey(String keyId, Scheduler scheduler) {
    return map ->
        MapEntries.require(
            map.getAccessKeysList().stream()
                .anyMatch(
                    key ->
                        key.getId().equals(keyId)
                            && !ClusterSnapshot.isExpired(key, scheduler.getEpochMillis())),
            Reason.ACCESS_DENIED,
            "key=%s was revoked during the request".formatted(keyId));
  }

  /** Creates a key with the rights and description of {@code template}. */
  public CompletableFuture<AccessKey> createKey(AccessKey template) {
    return updater.updateMap(map -> addKey(map, template));
  }

  /** Creates a key with the rights of {@code keyId}, which expires after {@code gracePeriod}. */
  public CompletableFuture<Rotation> rotateKey(String keyId, Duration gracePeriod) {
    return updater
        .updateMap(
            map -> {
              int index = getIndex(map, keyId);
              AccessKey oldKey = map.getAccessKeys(index);
              MapEntries.require(
                  scheduler.isWallClockConfirmed(),
                  ClusterException.Reason.UNAVAILABLE,
                  "This node has not compared its wall clock with two other index nodes yet");
              long revokeAtMillis = scheduler.getEpochMillis() + gracePeriod.toMillis();
              if (oldKey.getRevokeAtMillis() == 0 || revokeAtMillis < oldKey.getRevokeAtMillis()) {
                map.setAccessKeys(index, oldKey.toBuilder().setRevokeAtMillis(revokeAtMillis));
              }
              // Gateways check the expiry themselves, so none may keep a map without it.
              Revocations.revokePrincipal(map, Revocations.getPrincipalId(oldKey));
              return addKey(map, oldKey);
            })
        .thenCompose(
            newKey ->
                confirmRevocation(newKey)
                    .thenApply(unconfirmed -> new Rotation(newKey, unconfirmed)));
  }

  /**
   * Removes a key, and completes once no request can use it. Fails with {@code UNAVAILABLE} if that
   * is not certain. A repetition then fails in the same way until it is, and afterwards with {@code
   * NOT_FOUND}.
   */
  public CompletableFuture<Void> revokeKey(String keyId) {
    return updater
        .updateMap(map -> removeKey(map, keyId))
        .thenCompose(
            key ->
                confirmRevocation(key)
                    .thenAccept(unconfirmed -> requireConfirmed(keyId, unconfirmed)))
        .exceptionallyCompose(
            failure -> {
              Optional<AccessKey> revoked =
                  view.getSnapshot().getMap().getRevokedAdminPortKeysList().stream()
                      .filter(key -> key.getId().equals(keyId))
                      .findAny();
              boolean mayBeRepetition =
                  Futures.unwrap(failure) instanceof ClusterException e
                      && e.getReason() == Reason.NOT_FOUND
                      && (revoked.isPresent() || !view.getSnapshot().isAccessEnforced());
              CompletableFuture<Void> original = CompletableFuture.failedFuture(failure);
              return mayBeRepetition
                  ? confirmRevocation(revoked.orElse(AccessKey.getDefaultInstance()))
                      .thenAccept(unconfirmed -> requireConfirmed(keyId, unconfirmed))
                      .thenCompose(_ -> original)
                  : original;
            });
  }

  private static AccessKey removeKey(ClusterMap.Builder map, String keyId) {
    int index = getIndex(map, keyId);
    AccessKey removed = map.getAccessKeys(index);
    Revocations.revokePrincipal(map.removeAccessKeys(index), Revocations.getPrincipalId(removed));
    recordAdminPortKey(map, removed);
    require(
        !removed.getIsAdmin()
            || map.getAccessKeysList().stream()
                .anyMatch(key -> key.getIsAdmin() && key.getRevokeAtMillis() == 0),
        Reason.INVALID_ARGUMENT,
        "key=%s is the last permanent admin key; rotate it instead".formatted(keyId));
    return removed;
  }

  /**
   * Waits for all that decide on a key like {@code key}: shards for S3, and nodes for the admin
   * port.
   */
  private CompletableFuture<List<String>> confirmRevocation(AccessKey key) {
    ClusterSnapshot snapshot = view.getSnapshot();
    return key.getIsMonitoring()
        ? enforcer.confirmRevocation(List.of(), snapshot.getNodes())
        : enforcer.confirmRevocation(
            listConfirmingShards(snapshot, key),
            key.getIsAdmin() ? snapshot.getIndexNodes() : List.of());
  }

  /**
   * Omits an unreachable home in which {@code key} is granted no bucket. A bucket that is created
   * there later is only in maps that lack the key.
   */
  private List<Shard> listConfirmingShards(ClusterSnapshot snapshot, AccessKey key) {
    List<String> bucketNames = key.getGrantsList().stream().map(Grant::getBucket).toList();
    if (key.getIsAdmin() || bucketNames.isEmpty() || bucketNames.contains("*")) {
      return snapshot.getShards();
    }
    List<String> homeRegions =
        bucketNames.stream()
            .flatMap(name -> snapshot.findBucket(name).stream())
            .map(Bucket::getHomeRegion)
            .toList();
    return snapshot.getShards().stream()
        .filter(
            shard ->
                homeRegions.contains(shard.getHomeRegion())
                    || health.isRegionReachable(shard.getHomeRegion()))
        .toList();
  }

  /** Lets a repeated revocation find the nodes that must confirm it. */
  private static void recordAdminPortKey(ClusterMap.Builder map, AccessKey key) {
    if (!(key.getIsAdmin() || key.getIsMonitoring())) {
      return;
    }
    if (map.getRevokedAdminPortKeysCount() >= MAX_REVOKED_KEY_COUNT) {
      map.removeRevokedAdminPortKeys(0);
    }
    map.addRevokedAdminPortKeysBuilder()
        .setId(key.getId())
        .setIsAdmin(key.getIsAdmin())
        .setIsMonitoring(key.getIsMonitoring());
  }

  private static void requireConfirmed(String keyId, List<String> unconfirmed) {
    require(
        unconfirmed.isEmpty(),
        Reason.UNAVAILABLE,
        "key=%s is removed from the cluster map, but %s did not confirm that and may accept it until they are reachable"
            .formatted(keyId, unconfirmed));
  }

  private AccessKey addKey(ClusterMap.Builder map, AccessKey template) {
    require(
        template.getIsAdmin() || template.getIsMonitoring() || template.getGrantsCount() > 0,
        Reason.INVALID_ARGUMENT,
        "A key needs admin rights, monitoring rights or at least one grant");

    require(
        map.getAccessKeysCount() < MAX_KEY_COUNT,
        Reason.LIMIT_EXCEEDED,
        "A cluster holds at most %d access keys".formatted(MAX_KEY_COUNT));
    AccessKey key =
        generateKey(template.getIsAdmin())
            .setIsMonitoring(template.getIsMonitoring())
            .addAllGrants(template.getGrantsList())
            .setDescription(template.getDescription())
            .setCreatedAtMillis(scheduler.getEpochMillis())
            .build();
    map.addAccessKeys(KeySecrets.hashSecret(key));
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

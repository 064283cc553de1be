package io.homeward.cluster.view;

import com.google.common.hash.Hashing;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.ClusterMapOrBuilder;
import io.homeward.protocol.cluster.RecentRevocations;

/**
 * Records which principal, an access key or a bucket's policy, each recent withdrawal affected, so
 * that shards need not refuse the requests of the others.
 */
public final class Revocations {
  private static final int MAX_ENTRY_COUNT = 256;

  private Revocations() {}

  /** A collision only makes a gateway refresh its map. */
  public static long getPrincipalId(AccessKey key) {
    return Hashing.farmHashFingerprint64().hashUnencodedChars(key.getId()).asLong();
  }

  /** Returns the principal of the public reads of {@code bucket}. */
  public static long getPrincipalId(Bucket bucket) {
    return bucket.getId();
  }

  /** Makes requests of {@code principalId} need the version of {@code map}. */
  public static void revokePrincipal(ClusterMap.Builder map, long principalId) {
    RecentRevocations.Builder recent = getRecentRevocations(map).toBuilder();
    if (recent.getEntriesCount() == 0) {
      recent.setBaseVersion(map.getRequiredVersion());
    } else if (recent.getEntriesCount() >= MAX_ENTRY_COUNT) {
      recent.setBaseVersion(recent.getEntries(0).getMapVersion()).removeEntries(0);
    }
    recent.addEntriesBuilder().setMapVersion(map.getVersion()).setPrincipalId(principalId);
    map.setRecentRevocations(recent);
    map.setRequiredVersion(map.getVersion());
  }

  /** Makes every request need the version of {@code map}. */
  public static void withdrawAllPrincipals(ClusterMap.Builder map) {
    map.setRequiredVersion(map.getVersion()).clearRecentRevocations();
  }

  /** Returns no entries if every request needs the map's required version. */
  public static RecentRevocations getRecentRevocations(ClusterMapOrBuilder map) {
    RecentRevocations recent = map.getRecentRevocations();
    return recent.getEntriesCount() > 0
            && recent.getEntriesList().getLast().getMapVersion() == map.getRequiredVersion()
        ? recent
        : RecentRevocations.getDefaultInstance();
  }

  /**
   * Returns whether {@code recent} proves that {@code principalId} lost no access after {@code
   * mapVersion}.
   */
  public static boolean isUnaffected(RecentRevocations recent, long principalId, long mapVersion) {
    return principalId != 0
        && recent.getEntriesCount() > 0
        && mapVersion >= recent.getBaseVersion()
        && recent.getEntriesList().stream()
            .noneMatch(
                entry ->
                    entry.getPrincipalId() == principalId && entry.getMapVersion() > mapVersion);
  }
}

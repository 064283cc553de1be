package io.homeward.cluster.view;

import io.homeward.protocol.cluster.ClusterMap;

/**
 * The generations of replicated commands, internal calls and stored formats. A node produces those
 * of version {@code n} only while {@link ClusterSnapshot#featureVersion} is at least {@code n}, so
 * that two releases can run together during a rolling upgrade.
 */
public final class FeatureVersion {
  /** Release 0.1.0. */
  public static final int V1 = 1;

  /** Release 0.2.0. */
  public static final int V2 = 2;

  /** Release 0.3.0. */
  public static final int V3 = 3;

  /** Release 0.4.0. */
  public static final int V4 = 4;

  /** Release 0.5.0. */
  public static final int V5 = 5;

  /**
   * The lowest version at which this build runs, so no code checks for it. Data of lower versions
   * still opens, and rises at the start.
   */
  public static final int MINIMUM = V4;

  /** The highest version that this build supports, and the version of a new cluster. */
  public static final int LATEST = V5;

  private FeatureVersion() {}

  /** Also raises the format version, which is all that release 0.1.0 checks. */
  public static ClusterMap.Builder setVersion(ClusterMap.Builder map, int version) {
    return map.setFeatureVersion(version).setFormatVersion(version);
  }

  public static ClusterMap.Builder setLatest(ClusterMap.Builder map) {
    return setVersion(map, LATEST);
  }
}

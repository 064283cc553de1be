package io.homeward.cluster.map;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.consensus.Terms;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.MapResume;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The changes of the map that follow a resume of its group, which may have lost commits. */
public final class MapResumes {
  private static final Logger LOG = LoggerFactory.getLogger(MapResumes.class);

  /** Exceeds the number of changes that a resume can lose. */
  private static final long MIN_VERSION_SKIP = 1 << 20;

  private static final int MAX_RESUME_COUNT = 32;

  private MapResumes() {}

  /** Returns whether {@code map} was written after the resume that {@code term} belongs to. */
  static boolean followsResume(ClusterMap map, long term) {
    return Terms.getResumeNumber(getLastResumeTerm(map)) == Terms.getResumeNumber(term);
  }

  /**
   * Returns {@code base} with a version above every map from before the resume. The clock matters
   * only if the lost commits include another resume, whose fixed skip began at the same version.
   *
   * @param logged the last map in the group's log
   * @param base the newest copy of the map
   */
  static ClusterMap createFirstMap(
      ClusterMap logged, ClusterMap base, long term, long epochMillis) {
    long version =
        Math.max(base.getVersion() + MIN_VERSION_SKIP, TimeUnit.MILLISECONDS.toMicros(epochMillis));
    ClusterMap.Builder map = base.toBuilder().setVersion(version);
    boolean isForced =
        Terms.getForcedResumeCount(term) != Terms.getForcedResumeCount(getLastResumeTerm(logged));
    if (isForced) {
      map.setRequiredVersion(version);
    }
    if (map.getResumesCount() == MAX_RESUME_COUNT) {
      map.removeResumes(0);
    }
    map.addResumesBuilder()
        .setTerm(term)
        .setBaseVersion(base.getVersion())
        .setFirstVersion(version)
        .setKeptVersion(base.getVersion())
        .setIsForced(isForced);
    map.getAccessKeysBuilderList().stream()
        .filter(key -> key.getResumeVersion() == 0)
        .forEach(key -> key.setResumeVersion(version));
    map.getBucketsBuilderList().stream()
        .filter(bucket -> bucket.getPolicyResumeVersion() == 0)
        .forEach(bucket -> bucket.setPolicyResumeVersion(version));
    // Shards may have settings that the map has lost. A new generation makes both agree again.
    for (Bucket.Builder bucket : map.getBucketsBuilderList()) {
      if (bucket.hasSettings()) {
        bucket.getSettingsBuilder().setGeneration(version);
        map.setRequiredVersion(version);
      }
    }
    return map.build();
  }

  /** Finds the resume because of which {@code map} may lack withdrawals up to {@code version}. */
  static Optional<MapResume> findAbandoningResume(ClusterMap map, long version) {
    return map.getResumesList().stream()
        .filter(resume -> resume.getBaseVersion() < version && version < resume.getFirstVersion())
        .findFirst();
  }

  /**
   * Returns whether {@code map} has every change of {@code earlier}. A gap that could hide a resume
   * whose record is gone proves nothing.
   */
  public static boolean descendsFrom(ClusterMap map, ClusterMap earlier) {
    long keptVersion =
        map.getResumesList().stream()
            .filter(resume -> earlier.getVersion() < resume.getFirstVersion())
            .findFirst()
            .map(MapResume::getKeptVersion)
            .orElse(map.getVersion());
    return map.getHistoryId() == earlier.getHistoryId()
        && keptVersion >= earlier.getVersion()
        && keptVersion - earlier.getVersion() < MIN_VERSION_SKIP;
  }

  /** Returns whether {@code map} descends from a resume that is later than {@code version}. */
  static boolean hasResumedAfter(ClusterMap map, long version) {
    return map.getResumesCount() > 0 && map.getResumesList().getLast().getFirstVersion() > version;
  }

  /** Returns whether {@code map} lacks {@code version}, although no forced resume followed it. */
  static boolean isLostWithoutConsent(ClusterMap map, long version) {
    List<MapResume> laterResumes =
        map.getResumesList().stream().filter(resume -> version < resume.getFirstVersion()).toList();
    return !laterResumes.isEmpty()
        && laterResumes.getFirst().getKeptVersion() < version
        && laterResumes.stream().noneMatch(MapResume::getIsForced);
  }

  /**
   * Returns the successor of {@code current} that has the revocations, expiries, policies and
   * bucket settings of {@code abandoned}. Those from after the resume stay as they are.
   */
  static ClusterMap repeatRevocations(ClusterMap current, MapResume resume, ClusterMap abandoned) {
    var lost = new ClusterSnapshot(abandoned);
    long version = current.getVersion() + 1;
    ClusterMap.Builder map = current.toBuilder().setVersion(version).setRequiredVersion(version);
    map.getResumesBuilder(current.getResumesList().indexOf(resume))
        .setBaseVersion(abandoned.getVersion());
    for (Bucket.Builder bucket : map.getBucketsBuilderList()) {
      if (predates(bucket.getPolicyResumeVersion(), resume)) {
        lost.findBucket(bucket.getId()).map(Bucket::getPolicyJson).ifPresent(bucket::setPolicyJson);
      }
      if (bucket.getSettings().getGeneration() <= resume.getFirstVersion()) {
        lost.findBucket(bucket.getId())
            .filter(Bucket::hasSettings)
            .ifPresent(
                old -> bucket.setSettings(old.getSettings().toBuilder().setGeneration(version)));
      }
    }
    List<AccessKey> keys = new ArrayList<>();
    for (AccessKey key : current.getAccessKeysList()) {
      if (predates(key.getResumeVersion(), resume)) {
        lost.findAccessKey(key.getId()).ifPresent(old -> keys.add(applyEarlierExpiry(key, old)));
      } else {
        keys.add(key);
      }
    }
    if (keys.stream().noneMatch(MapResumes::isPermanentAdmin)) {
      // As with any revocation, the cluster keeps its last permanent admin key.
      current.getAccessKeysList().reversed().stream()
          .filter(MapResumes::isPermanentAdmin)
          .findFirst()
          .ifPresent(
              last -> {
                LOG.warn("Rotate key={}: a lost commit withdrew this last admin key", last.getId());
                keys.removeIf(key -> key.getId().equals(last.getId()));
                keys.add(last);
              });
    }
    return map.clearAccessKeys().addAllAccessKeys(keys).build();
  }

  private static boolean predates(long resumeVersion, MapResume resume) {
    return resumeVersion != 0 && resumeVersion <= resume.getFirstVersion();
  }

  private static AccessKey applyEarlierExpiry(AccessKey key, AccessKey lost) {
    boolean isEarlier =
        lost.getRevokeAtMillis() != 0
            && (key.getRevokeAtMillis() == 0 || lost.getRevokeAtMillis() < key.getRevokeAtMillis());
    return isEarlier ? key.toBuilder().setRevokeAtMillis(lost.getRevokeAtMillis()).build() : key;
  }

  private static boolean isPermanentAdmin(AccessKey key) {
    return key.getIsAdmin() && key.getRevokeAtMillis() == 0;
  }

  private static long getLastResumeTerm(ClusterMap map) {
    return map.getResumesCount() == 0 ? 0 : map.getResumesList().getLast().getTerm();
  }
}

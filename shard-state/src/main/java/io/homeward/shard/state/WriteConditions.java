package io.homeward.shard.state;

import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.SourceVersion;
import io.homeward.protocol.object.WriteCondition;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates the conditions of puts, completions and deletes. */
final class WriteConditions {
  private WriteConditions() {}

  /** A key whose newest version is a delete marker counts as absent. */
  static IndexStatus evaluateOnCurrent(WriteCondition condition, KeyRows key) {
    return evaluateCondition(
        condition, key, key.findCurrent(), IndexStatus.INDEX_STATUS_NO_SUCH_KEY);
  }

  /** {@code row} is the version that a delete names, or null if that does not exist. */
  static IndexStatus evaluateOnVersion(
      WriteCondition condition, KeyRows key, @Nullable ObjectRow row) {
    return evaluateCondition(condition, key, row, IndexStatus.INDEX_STATUS_NO_SUCH_VERSION);
  }

  private static IndexStatus evaluateCondition(
      WriteCondition condition, KeyRows key, @Nullable ObjectRow row, IndexStatus missingStatus) {
    if (condition.hasRequiredSource() && !hasSource(key, condition.getRequiredSource())) {
      return IndexStatus.INDEX_STATUS_SOURCE_CHANGED;
    }
    if (!hasNewestVersion(key, condition.getRequiredNewestVersion())) {
      return IndexStatus.INDEX_STATUS_PRECONDITION_FAILED;
    }
    List<String> etags = condition.getIfMatchEtagsList();
    long requiredVersion = condition.getRequiredVersion();
    if (row == null) {
      return etags.isEmpty() && requiredVersion == 0 ? IndexStatus.INDEX_STATUS_OK : missingStatus;
    }
    boolean hasRequiredVersion =
        requiredVersion == 0 || requiredVersion == row.getInfo().getVersion();
    return matchesEtag(etags, row.getInfo()) && hasRequiredVersion && !condition.getIfAbsent()
        ? IndexStatus.INDEX_STATUS_OK
        : IndexStatus.INDEX_STATUS_PRECONDITION_FAILED;
  }

  private static boolean hasSource(KeyRows key, SourceVersion source) {
    ObjectRow row = key.findByNumber(source.getNumber());
    return row != null
        && (!source.getComparesTags()
            || row.getInfo().getMetadata().getTagsList().equals(source.getTagsList()));
  }

  private static boolean hasNewestVersion(KeyRows key, long requiredVersion) {
    if (requiredVersion == 0) {
      return true;
    }
    ObjectRow newest = key.findNewest();
    return newest != null && newest.getInfo().getVersion() == requiredVersion;
  }

  private static boolean matchesEtag(List<String> etags, ObjectInfo info) {
    return etags.isEmpty()
        || (!info.getIsDeleteMarker() && (etags.contains("*") || etags.contains(formatEtag(info))));
  }

  private static String formatEtag(ObjectInfo info) {
    String md5 = HexFormat.of().formatHex(info.getMd5().toByteArray());
    return info.getPartCount() == 0 ? md5 : md5 + "-" + info.getPartCount();
  }
}

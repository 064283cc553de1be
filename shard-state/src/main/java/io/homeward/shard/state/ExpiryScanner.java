package io.homeward.shard.state;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.homeward.consensus.store.KeyValueCursor;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.consensus.store.Keys;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.ExpirationDate;
import io.homeward.protocol.cluster.LifecycleRule;
import io.homeward.protocol.index.ExpireObjects;
import io.homeward.protocol.index.Expiry;
import io.homeward.protocol.index.ExpiryKind;
import io.homeward.protocol.index.ExpiryProgress;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.UploadInfo;
import io.homeward.shard.api.LifecycleRules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds one page of what a bucket's lifecycle rules expire in a shard. It reads only the rules'
 * prefixes, in the object, upload and version tables. It changes nothing, so any thread may run it.
 */
public final class ExpiryScanner {
  /** Checking this many retained versions costs about as much as one expiry. */
  private static final int RETAINED_VERSIONS_PER_COST = 8;

  /**
   * The command for one page, and the work that it stands for.
   *
   * @param applyCost the cost of applying the command, in expiries
   */
  public record Page(ExpireObjects command, int rowCount, int applyCost) {}

  /** The rows with one prefix, and the rules that can apply to them. */
  private record Range(ByteString prefix, List<LifecycleRule> rules) {}

  private final long bucketId;
  private final long dayMillis;
  private final long nowMillis;
  private final int maxRowCount;
  private final int maxApplyCost;
  private final ExpireObjects.Builder command = ExpireObjects.newBuilder();
  private int rowCount;
  private int applyCost;

  /** The newest noncurrent versions of {@link #retainedKey} that stay. Markers do not count. */
  private final List<Long> retainedVersions = new ArrayList<>();

  private String retainedKey = "";
  private int maxRetainedCount;

  /** An instance scans one page. */
  public ExpiryScanner(
      long bucketId, long dayMillis, long nowMillis, int maxRowCount, int maxApplyCost) {
    this.bucketId = bucketId;
    this.dayMillis = dayMillis;
    this.nowMillis = nowMillis;
    this.maxRowCount = maxRowCount;
    this.maxApplyCost = maxApplyCost;
  }

  /**
   * Continues after {@code previous}, which need not have been logged, unless the settings have
   * changed since. Then it continues from the logged progress. Returns nothing if today's scan has
   * ended.
   */
  public Optional<Page> scanPage(KeyValueReader store, ExpireObjects previous) {
    BucketSettings settings = BucketSettingsTable.readSettings(store, bucketId);
    var rules = new LifecycleRules(settings.getLifecycle().getRulesList(), dayMillis);
    ExpiryProgress start =
        previous.getSettingsGeneration() == settings.getGeneration()
            ? previous.getProgress()
            : Expiries.readProgress(store, bucketId);
    if (start.getCursor().isEmpty()) {
      if (start.getDayStartMillis() == rules.getDayStart(nowMillis)) {
        return Optional.empty();
      }
      start = ExpiryProgress.newBuilder().setDayStartMillis(rules.getDayStart(nowMillis)).build();
    }
    if (start.getRetainedVersionsCount() > 0) {
      retainedKey = RowKeys.getVersionedKey(start.getCursor().toByteArray());
      retainedVersions.addAll(start.getRetainedVersionsList());
    }
    maxRetainedCount =
        rules.rules().stream().mapToInt(LifecycleRule::getRetainedVersionCount).max().orElse(0);
    command.setBucketId(bucketId).setSettingsGeneration(settings.getGeneration());
    ExpiryProgress.Builder progress =
        command.getProgressBuilder().setDayStartMillis(start.getDayStartMillis());
    byte[] nextRowKey =
        scanRanges(store, listRanges(rules.rules()), start.getCursor().toByteArray());
    if (nextRowKey != null) {
      progress.setCursor(ByteString.copyFrom(nextRowKey));
      if (nextRowKey[0] == RowKeys.VERSION
          && RowKeys.getVersionedKey(nextRowKey).equals(retainedKey)) {
        progress.addAllRetainedVersions(retainedVersions);
      }
    }
    return Optional.of(new Page(command.build(), rowCount, applyCost));
  }

  /** Returns disjoint ranges in the order of their row keys, so that one cursor covers them all. */
  private List<Range> listRanges(List<LifecycleRule> rules) {
    List<Range> overlapping = new ArrayList<>();
    for (LifecycleRule rule : Iterables.filter(rules, LifecycleRule::getIsEnabled)) {
      Consumer<byte[]> addRange =
          prefix ->
              overlapping.add(new Range(ByteString.copyFrom(prefix), Lists.newArrayList(rule)));
      if (LifecycleRules.expiresCurrent(rule)) {
        addRange.accept(RowKeys.createObjectKey(bucketId, rule.getPrefix()));
      }
      if (rule.getAbortUploadDays() > 0) {
        addRange.accept(RowKeys.createUploadListingPrefix(bucketId, rule.getPrefix()));
      }
      if (rule.getNoncurrentDays() > 0 || LifecycleRules.expiresLoneMarkers(rule)) {
        addRange.accept(RowKeys.createVersionPrefix(bucketId, rule.getPrefix()));
      }
    }
    overlapping.sort(
        Comparator.comparing(Range::prefix, ByteString.unsignedLexicographicalComparator()));
    List<Range> ranges = new ArrayList<>();
    for (Range range : overlapping) {
      if (!ranges.isEmpty() && range.prefix().startsWith(ranges.getLast().prefix())) {
        ranges.getLast().rules().addAll(range.rules());
      } else {
        ranges.add(range);
      }
    }
    return ranges;
  }

  /** Returns the key of the first row that did not fit into the page, if any. */
  private byte @Nullable [] scanRanges(KeyValueReader store, List<Range> ranges, byte[] startKey) {
    for (Range range : ranges) {
      byte[] prefix = range.prefix().toByteArray();
      if (Arrays.compareUnsigned(Keys.getPrefixEnd(prefix), startKey) <= 0) {
        continue;
      }
      var rules = new LifecycleRules(range.rules(), dayMillis);
      try (var cursor = Rows.openPrefixCursor(store, prefix, startKey)) {
        while (cursor.isValid()) {
          if (rowCount >= maxRowCount || applyCost >= maxApplyCost) {
            return cursor.getKey();
          }
          rowCount++;
          scanRow(rules, cursor);
        }
      }
    }
    return null;
  }

  /** Evaluates the row at {@code cursor}, and moves past it. */
  private void scanRow(LifecycleRules rules, KeyValueCursor cursor) {
    byte[] rowKey = cursor.getKey();
    byte[] value = cursor.getValue();
    cursor.next();
    if (rowKey[0] == RowKeys.UPLOAD_LISTING) {
      UploadInfo upload = Rows.parseRow(UploadInfo.parser(), value);
      if (isDue(rules.findAbortDate(upload))) {
        addExpiry(
            Expiry.newBuilder()
                .setKind(ExpiryKind.EXPIRY_KIND_UPLOAD)
                .setUploadId(upload.getUploadId()));
      }
      return;
    }
    ObjectInfo info = Rows.parseRow(ObjectRow.parser(), value).getInfo();
    if (rowKey[0] == RowKeys.OBJECT) {
      String key = RowKeys.getObjectKey(rowKey);
      if (isDue(rules.findExpiration(key, info))) {
        addExpiry(describeVersion(ExpiryKind.EXPIRY_KIND_CURRENT, key, info));
      }
      return;
    }
    String key = RowKeys.getVersionedKey(rowKey);
    if (info.getSupersededMillis() != 0) {
      scanNoncurrentVersion(rules, key, info);
    } else if (rules.isLoneMarkerDue(key, info, nowMillis)
        && !(cursor.isValid() && RowKeys.getVersionedKey(cursor.getKey()).equals(key))) {
      addExpiry(describeVersion(ExpiryKind.EXPIRY_KIND_LONE_MARKER, key, info));
    }
  }

  private void scanNoncurrentVersion(LifecycleRules rules, String key, ObjectInfo info) {
    if (!key.equals(retainedKey)) {
      retainedKey = key;
      retainedVersions.clear();
    }
    int requiredCount = rules.findRetainedCount(key, info, nowMillis).orElse(Integer.MAX_VALUE);
    if (requiredCount <= retainedVersions.size()) {
      addExpiry(
          describeVersion(ExpiryKind.EXPIRY_KIND_NONCURRENT, key, info)
              .addAllRetainedVersions(retainedVersions.subList(0, requiredCount)));
    } else if (!info.getIsDeleteMarker() && retainedVersions.size() < maxRetainedCount) {
      retainedVersions.add(info.getVersion());
    }
  }

  private boolean isDue(Optional<ExpirationDate> date) {
    return date.isPresent() && date.get().getDueMillis() <= nowMillis;
  }

  private void addExpiry(Expiry.Builder expiry) {
    applyCost += 1 + expiry.getRetainedVersionsCount() / RETAINED_VERSIONS_PER_COST;
    command.addExpiries(expiry);
  }

  private static Expiry.Builder describeVersion(ExpiryKind kind, String key, ObjectInfo info) {
    return Expiry.newBuilder()
        .setKind(kind)
        .setKey(key)
        .setVersion(info.getVersion())
        .setTagsFingerprint(Expiries.computeTagsFingerprint(info))
        .setSupersededMillis(info.getSupersededMillis());
  }
}

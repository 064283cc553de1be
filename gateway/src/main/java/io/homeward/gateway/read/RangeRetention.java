package io.homeward.gateway.read;

import com.google.common.collect.Lists;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.gateway.common.GatewayContext;
import io.homeward.protocol.storage.Fragment;
import io.homeward.shard.client.ExtentCatalogClient;
import io.homeward.storage.Placements;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tells the catalog which ranges one event loop's long reads still need, so that their bytes
 * outlast the grace period if the version is replaced or deleted.
 */
final class RangeRetention {
  /** A read is first reported after one to two intervals, so one report may be lost. */
  private static final int REPORTS_PER_GRACE_PERIOD = 4;

  private static final int MAX_RANGES_PER_REPORT = 1024;

  private final GatewayContext context;
  private final ExtentCatalogClient catalog;

  /** The open readers that began since the last report. */
  private final Set<VersionReader> newReaders = new LinkedHashSet<>();

  private final Set<VersionReader> longReaders = new LinkedHashSet<>();
  private long reportNanos;

  RangeRetention(GatewayContext context, ExtentCatalogClient catalog) {
    this.context = context;
    this.catalog = catalog;
    reportNanos = context.getNanoTime();
  }

  /**
   * Returns one range for each extent, from the first to the last byte of its {@code fragments}.
   */
  static List<Fragment> mergeByExtent(List<Fragment> fragments) {
    Map<Long, Fragment> rangesByExtentId = new LinkedHashMap<>();
    fragments.forEach(
        fragment ->
            rangesByExtentId.merge(fragment.getExtentId(), fragment, RangeRetention::mergeRanges));
    return List.copyOf(rangesByExtentId.values());
  }

  void addReader(VersionReader reader) {
    newReaders.add(reader);
  }

  void removeReader(VersionReader reader) {
    if (!newReaders.remove(reader)) {
      longReaders.remove(reader);
    }
  }

  /** Call it periodically. A report that fails is replaced by the next. */
  void reportIfDue() {
    ClusterSnapshot snapshot = context.clusterView().getSnapshot();
    Duration interval =
        Duration.ofMillis(snapshot.getMap().getSharedSettings().getGracePeriodMillis())
            .dividedBy(REPORTS_PER_GRACE_PERIOD);
    if (context.getNanoTime() - reportNanos < interval.toNanos()) {
      return;
    }
    reportNanos = context.getNanoTime();
    List<Fragment> ranges =
        longReaders.stream().flatMap(VersionReader::streamRanges).distinct().toList();
    Lists.partition(ranges, MAX_RANGES_PER_REPORT).forEach(catalog::retainRanges);
    longReaders.addAll(newReaders);
    newReaders.clear();
  }

  private static Fragment mergeRanges(Fragment first, Fragment second) {
    long offset = Math.min(first.getOffset(), second.getOffset());
    long endOffset = Math.max(Placements.getFragmentEnd(first), Placements.getFragmentEnd(second));
    return first.toBuilder().setOffset(offset).setLength(endOffset - offset).build();
  }
}

package io.homeward.shard.leader.erasure;

import com.google.common.collect.Lists;
import io.homeward.protocol.extents.CatalogCommand;
import io.homeward.protocol.extents.ExtentIdList;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.shard.api.ExtentRows;
import io.homeward.shard.state.catalog.CatalogReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The matches in one step of a scan over all extent rows.
 *
 * @param lastExtentId where the next step starts, or 0 at the end
 */
record ExtentPage(List<ExtentRow> rows, long lastExtentId) {
  private static final int MAX_SCANNED_COUNT = 1024;
  private static final int MAX_MATCH_COUNT = 64;

  /** One command reads every released range of this many extents. */
  private static final int EXTENTS_PER_COMMAND = 16;

  static ExtentPage read(
      CatalogReader catalog, long startAfterExtentId, Predicate<ExtentRow> isMatch) {
    List<ExtentRow> scanned = catalog.listExtents(startAfterExtentId, MAX_SCANNED_COUNT);
    List<ExtentRow> matches = new ArrayList<>();
    for (ExtentRow row : scanned) {
      if (isMatch.test(row)) {
        matches.add(row);
        if (matches.size() == MAX_MATCH_COUNT) {
          return new ExtentPage(matches, ExtentRows.getId(row));
        }
      }
    }
    return new ExtentPage(
        matches, scanned.size() < MAX_SCANNED_COUNT ? 0 : ExtentRows.getId(scanned.getLast()));
  }

  /** Returns the commands that schedule the erasure of the matches' released bytes. */
  List<CatalogCommand.Builder> createErasures() {
    return Lists.partition(Lists.transform(rows, ExtentRows::getId), EXTENTS_PER_COMMAND).stream()
        .map(
            ids ->
                CatalogCommand.newBuilder()
                    .setAdvanceErasures(ExtentIdList.newBuilder().addAllExtentIds(ids)))
        .toList();
  }
}

package io.homeward.operations;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.homeward.cluster.ClusterSnapshot;
import io.homeward.cluster.FeatureVersion;
import io.homeward.extents.ExtentTails;
import io.homeward.operations.api.AdminMessages.LostKeyPage;
import io.homeward.operations.api.AdminMessages.ObjectName;
import io.homeward.operations.api.AdminMessages.PageRequest;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.index.FindKeysRequest;
import io.homeward.protocol.index.FoundKeys;
import io.homeward.replication.ReplicationAdmin;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Scans the index, shard by shard, for objects with bytes in lost or other given extents. A cursor
 * is the index of a scan, a colon, and the shard's own cursor in hexadecimal. Its calls block.
 */
public final class LostKeyFinder {
  private static final int STEPS_PER_PAGE = 20;

  /** One pass over the objects of one shard. */
  private interface Scan {
    CompletableFuture<FoundKeys> readNext(ByteString cursor);
  }

  private final OperationsContext context;

  public LostKeyFinder(OperationsContext context) {
    this.context = context;
  }

  /** Lists the objects in lost extents, and then those that lost commits have left dangling. */
  LostKeyPage listLostKeys(PageRequest page) {
    List<Scan> scans =
        createExtentScans(context.callReplication(ReplicationAdmin::findLostBytes).join());
    if (context.getSnapshot().featureVersion() >= FeatureVersion.V2) {
      for (Shard shard : context.getSnapshot().getShards()) {
        scans.add(cursor -> context.router().findDanglingKeys(shard.getId(), cursor));
      }
    }
    return readPage(scans, page.cursor());
  }

  /** Returns a page of the objects with bytes in {@code tails}. */
  public LostKeyPage listKeys(ExtentTails tails, String cursor) {
    return readPage(createExtentScans(tails), cursor);
  }

  private List<Scan> createExtentScans(ExtentTails tails) {
    var request =
        FindKeysRequest.newBuilder()
            .addAllExtentIds(tails.getExtentIds())
            .putAllStartOffsets(tails.startOffsetsByExtentId());
    List<Scan> scans = new ArrayList<>();
    for (Shard shard : context.cluster().getView().refresh().join().getShards()) {
      scans.add(
          cursor ->
              tails.isEmpty()
                  ? CompletableFuture.completedFuture(FoundKeys.getDefaultInstance())
                  : context.router().findKeys(shard.getId(), request.setCursor(cursor).build()));
    }
    return scans;
  }

  private LostKeyPage readPage(List<Scan> scans, String cursor) {
    String[] cursorParts = (cursor.isEmpty() ? "0:" : cursor).split(":", 2);
    int scanIndex = Integer.parseInt(cursorParts[0]);
    checkArgument(cursorParts.length == 2 && scanIndex >= 0, "cursor=%s is invalid", cursor);
    ByteString shardCursor = ByteString.fromHex(cursorParts[1]);
    ClusterSnapshot snapshot = context.getSnapshot();
    List<ObjectName> objects = new ArrayList<>();
    for (int stepCount = 0; stepCount < STEPS_PER_PAGE && scanIndex < scans.size(); stepCount++) {
      FoundKeys found = runStep(scans.get(scanIndex), shardCursor);
      for (var key : found.getKeysList()) {
        snapshot
            .findBucket(key.getBucketId())
            .ifPresent(bucket -> objects.add(new ObjectName(bucket.getName(), key.getKey())));
      }
      shardCursor = found.getNextCursor();
      if (shardCursor.isEmpty()) {
        scanIndex++;
      }
    }
    return new LostKeyPage(
        objects,
        scanIndex < scans.size()
            ? scanIndex + ":" + HexFormat.of().formatHex(shardCursor.toByteArray())
            : null);
  }

  private FoundKeys runStep(Scan scan, ByteString cursor) {
    return context.startCall(() -> scan.readNext(cursor)).join();
  }
}

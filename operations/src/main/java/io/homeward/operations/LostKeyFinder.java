package io.homeward.operations;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.homeward.cluster.ClusterSnapshot;
import io.homeward.operations.api.AdminMessages.LostKeyPage;
import io.homeward.operations.api.AdminMessages.ObjectName;
import io.homeward.operations.api.AdminMessages.PageRequest;
import io.homeward.protocol.index.FindKeysRequest;
import io.homeward.protocol.index.FoundKeys;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.replication.ReplicationAdmin;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;

/**
 * Scans the index, shard by shard, for objects with bytes in lost or other given extents. A cursor
 * is the shard's index in the map, a colon, and the shard's own cursor in hexadecimal. Its calls
 * block.
 */
public final class LostKeyFinder {
  private static final int SCANS_PER_PAGE = 20;

  private final OperationsContext context;

  public LostKeyFinder(OperationsContext context) {
    this.context = context;
  }

  LostKeyPage listLostKeys(PageRequest page) {
    return listKeys(
        context.callReplication(ReplicationAdmin::listLostExtents).join().stream()
            .map(ExtentLocation::getExtentId)
            .toList(),
        page.cursor());
  }

  /** Returns a page of the objects with bytes in {@code extentIds}. */
  public LostKeyPage listKeys(Collection<Long> extentIds, String cursor) {
    String[] cursorParts = (cursor.isEmpty() ? "0:" : cursor).split(":", 2);
    int shardIndex = Integer.parseInt(cursorParts[0]);
    checkArgument(cursorParts.length == 2 && shardIndex >= 0, "cursor=%s is invalid", cursor);
    ClusterSnapshot snapshot = context.cluster().getView().refresh().join();
    var request =
        FindKeysRequest.newBuilder()
            .setCursor(ByteString.fromHex(cursorParts[1]))
            .addAllExtentIds(extentIds);
    List<ObjectName> objects = new ArrayList<>();
    for (int scanCount = 0; scanCount < SCANS_PER_PAGE; scanCount++) {
      if (request.getExtentIdsCount() == 0 || shardIndex >= snapshot.getShards().size()) {
        return new LostKeyPage(objects, null);
      }
      int shardId = snapshot.getShards().get(shardIndex).getId();
      FoundKeys found =
          context.startCall(() -> context.router().findKeys(shardId, request.build())).join();
      for (var key : found.getKeysList()) {
        snapshot
            .findBucket(key.getBucketId())
            .ifPresent(bucket -> objects.add(new ObjectName(bucket.getName(), key.getKey())));
      }
      request.setCursor(found.getNextCursor());
      if (found.getNextCursor().isEmpty()) {
        shardIndex++;
      }
    }
    return new LostKeyPage(
        objects, shardIndex + ":" + HexFormat.of().formatHex(request.getCursor().toByteArray()));
  }
}

package io.homeward.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.gateway.read.FragmentCursor;
import io.homeward.protocol.extents.CatalogRequest;
import io.homeward.protocol.extents.CatalogResponse;
import io.homeward.protocol.extents.ExtentSeal;
import io.homeward.protocol.extents.ExtentSpec;
import io.homeward.protocol.extents.RegisterExtents;
import io.homeward.protocol.extents.UpdateExtents;
import io.homeward.protocol.index.FoundKeys;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.protocol.storage.Placement;
import io.homeward.protocol.storage.Replica;
import io.homeward.shard.api.IndexException;
import io.homeward.shard.client.ShardRouter;
import io.homeward.storage.Placements;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** An extent catalog one round trip away, which records what a writer says about each byte. */
final class FakeCatalog implements ShardRouter {
  static final Duration ROUND_TRIP_TIME = Duration.ofMillis(180);

  /** The record of one extent. */
  static final class Row {
    final ExtentLocation location;
    final RangeSet<Long> owned = TreeRangeSet.create();
    final List<Fragment> released = new ArrayList<>();
    long sealedLength = -1;
    long discardedTailBytes;
    boolean isSettled;

    Row(ExtentLocation location) {
      this.location = location;
    }
  }

  final Map<Long, Row> rows = new TreeMap<>();
  boolean isReachable = true;
  boolean isLosingRegistrationReplies;
  long currentSessionId;
  private final Scheduler scheduler;
  private long nextId = 1;
  private RegisterExtents lastRegistration;
  private List<ExtentLocation> lastRegistered;

  FakeCatalog(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  static Range<Long> toRange(Fragment fragment) {
    return Range.closedOpen(fragment.getOffset(), fragment.getOffset() + fragment.getLength());
  }

  void expireSession() {
    currentSessionId = 0;
  }

  long countReleasedBytes() {
    return rows.values().stream().mapToLong(row -> FragmentCursor.sumLengths(row.released)).sum();
  }

  /** Checks that each byte of each written extent is either owned or released, exactly once. */
  void assertEveryByteIsAccountedFor() {
    rows.forEach(
        (extentId, row) -> {
          if (row.sealedLength <= 0) {
            assertThat(row.owned.asRanges()).as("owned in unsealed %s", extentId).isEmpty();
            return;
          }
          assertThat(row.isSettled).as("extent %s is settled", extentId).isTrue();
          RangeSet<Long> accounted = TreeRangeSet.create(row.owned);
          for (Fragment range : row.released) {
            assertThat(accounted.intersects(toRange(range))).as("%s overlaps", range).isFalse();
            accounted.add(toRange(range));
          }
          assertThat(accounted.asRanges()).containsExactly(Range.closedOpen(0L, row.sealedLength));
        });
  }

  @Override
  public CompletableFuture<CatalogResponse> callCatalog(int shardId, CatalogRequest request) {
    return Futures.sleep(scheduler, ROUND_TRIP_TIME).thenApply(_ -> handleRequest(request));
  }

  private CatalogResponse handleRequest(CatalogRequest request) {
    if (!isReachable) {
      throw new IndexException(IndexStatus.INDEX_STATUS_UNAVAILABLE, "");
    }
    var response = CatalogResponse.newBuilder();
    long sessionId =
        switch (request.getRequestCase()) {
          case RENEW_SESSION_ID -> request.getRenewSessionId();
          case REGISTER_EXTENTS -> request.getRegisterExtents().getSessionId();
          case UPDATE_EXTENTS -> request.getUpdateExtents().getSessionId();
          default -> currentSessionId;
        };
    if (sessionId != currentSessionId) {
      return response.setStatus(CatalogResponse.Status.STATUS_SESSION_EXPIRED).build();
    }
    switch (request.getRequestCase()) {
      case OPEN_SESSION -> {
        currentSessionId = nextId++;
        response.setSessionId(currentSessionId);
      }
      case CLOSE_SESSION_ID -> expireSession();
      case REGISTER_EXTENTS ->
          response.addAllLocations(registerExtents(request.getRegisterExtents()));
      case UPDATE_EXTENTS -> applyUpdate(request.getUpdateExtents());
      case LOCATE_EXTENTS ->
          request
              .getLocateExtents()
              .getExtentIdsList()
              .forEach(extentId -> response.addLocations(rows.get(extentId).location));
      default -> {}
    }
    return response.build();
  }

  private List<ExtentLocation> registerExtents(RegisterExtents request) {
    if (!request.equals(lastRegistration)) {
      lastRegistration = request;
      lastRegistered = request.getExtentsList().stream().map(this::registerExtent).toList();
    }
    if (isLosingRegistrationReplies) {
      throw new IndexException(IndexStatus.INDEX_STATUS_UNAVAILABLE, "");
    }
    return lastRegistered;
  }

  private ExtentLocation registerExtent(ExtentSpec spec) {
    var placement = Placement.newBuilder().setLayout(spec.getLayout());
    for (int nodeId : spec.getNodeIdsList()) {
      int codeIndex = Placements.isCoded(spec.getLayout()) ? placement.getReplicasCount() : 0;
      placement.addReplicas(
          Replica.newBuilder().setNodeId(nodeId).setReplicaId(nextId++).setCodeIndex(codeIndex));
    }
    ExtentLocation location =
        ExtentLocation.newBuilder()
            .setExtentId(nextId++)
            .setRegion(spec.getRegion())
            .setPlacement(placement)
            .build();
    rows.put(location.getExtentId(), new Row(location));
    return location;
  }

  private void applyUpdate(UpdateExtents update) {
    for (Fragment range : update.getReleasesList()) {
      Row row = rows.get(range.getExtentId());
      if (!row.isSettled) {
        row.released.add(range);
      }
    }
    for (ExtentSeal seal : update.getSealsList()) {
      Row row = rows.get(seal.getExtentId());
      row.sealedLength = seal.getLength();
      row.discardedTailBytes = seal.getDiscardedTailBytes();
    }
    update.getSettledExtentIdsList().forEach(extentId -> rows.get(extentId).isSettled = true);
  }

  @Override
  public CompletableFuture<FoundKeys> findDanglingKeys(int shardId, ByteString cursor) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Boolean> fenceSession(int shardId, long sessionId) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<List<ByteRange>> listOwnedRanges(int shardId, long extentId) {
    throw new UnsupportedOperationException();
  }
}

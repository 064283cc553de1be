package io.homeward.storage.read;

import static io.homeward.storage.Placements.REPLICATED;
import static io.homeward.storage.SimulatedStorageCluster.NEARBY_CLIENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.protocol.storage.ByteRange;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Fragment;
import io.homeward.storage.Placements;
import io.homeward.storage.SimulatedStorageCluster;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HotChunkCacheTest {
  private static final int LENGTH = 3_000_000;
  private static final long NONCE = 7;

  private final SimulatedStorageCluster cluster = new SimulatedStorageCluster(1);
  private final byte[] data = cluster.createBytes(LENGTH);
  private final ExtentLocation extent = cluster.writeExtent(REPLICATED, data);

  private byte[] readRange(long nonce, int offset, int length) {
    ExtentLocation location = extent.toBuilder().setNonce(nonce).build();
    Fragment fragment =
        SimulatedStorageCluster.createFragment(extent, offset, length).toBuilder()
            .setExtentNonce(nonce)
            .build();
    return cluster.readToEnd(
        cluster
            .getReader(NEARBY_CLIENT)
            .openStream(
                List.of(fragment),
                List.of(location),
                _ -> CompletableFuture.completedFuture(location)));
  }

  private void stopReplicaNodes() {
    extent.getPlacement().getReplicasList().forEach(each -> cluster.stopNode(each.getNodeId()));
  }

  @Test
  void servesRepeatedReadsFromMemoryUntilTheyExpire() {
    for (int count = 0; count < 2; count++) {
      readRange(NONCE, 0, LENGTH);
      readRange(NONCE, 5, 100);
    }
    stopReplicaNodes();

    for (int count = 0; count < 2; count++) {
      assertThat(readRange(NONCE, 0, LENGTH)).isEqualTo(data);
      assertThat(readRange(NONCE, 5, 100)).isEqualTo(Arrays.copyOfRange(data, 5, 105));
    }
    cluster.scheduler.runFor(HotChunkCache.MAX_AGE);
    assertThatThrownBy(() -> readRange(NONCE, 5, 100)).hasMessageContaining("nodeId=");
  }

  @Test
  void dropsCachedChunksAndThoseOfRunningReadsWhenCleared() {
    var cache = new HotChunkCache(1 << 20);
    Fragment fragment = Fragment.newBuilder().setExtentNonce(NONCE).build();
    ByteRange range = Placements.createRange(0, 100);
    ByteBuf bytes = Unpooled.wrappedBuffer(data, 0, 100);
    cache.recordRead(fragment, range, bytes, /* startNanos= */ 1);
    cache.recordRead(fragment, range, bytes, /* startNanos= */ 2);
    assertThat(cache.findChunk(fragment, range, 3)).isEqualTo(bytes);

    cache.clear(5);
    assertThat(cache.findChunk(fragment, range, 6)).isNull();
    cache.recordRead(fragment, range, bytes, /* startNanos= */ 4);
    assertThat(cache.findChunk(fragment, range, 6)).isNull();
    cache.recordRead(fragment, range, bytes, /* startNanos= */ 6);
    assertThat(cache.findChunk(fragment, range, 7)).isEqualTo(bytes);
  }

  @Test
  void keepsPopularChunksWhileManyOthersAreReadTwice() {
    int length = 1 << 20;
    var cache = new HotChunkCache(9L * length);
    Fragment fragment = Fragment.newBuilder().setExtentNonce(NONCE).build();
    IntPredicate isHit =
        index -> {
          ByteRange range = Placements.createRange((long) index * length, length);
          if (cache.findChunk(fragment, range, /* nowNanos= */ 0) != null) {
            return true;
          }
          cache.recordRead(fragment, range, Unpooled.wrappedBuffer(data, 0, length), 0);
          return false;
        };
    assertThat(IntStream.range(0, 20).filter(count -> isHit.test(count % 4))).hasSize(12);

    assertThat(IntStream.range(8, 48).filter(count -> isHit.test(count / 2))).isEmpty();
    assertThat(IntStream.range(0, 4).filter(isHit)).hasSize(4);
    assertThat(IntStream.range(0, 10).filter(_ -> isHit.test(100))).isNotEmpty();
    assertThat(IntStream.range(0, 4).filter(isHit)).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({"1,7,7,0", "3,7,8,0", "3,0,0,0", "3,7,7,1"})
  void asksTheReplicasForAnyOtherRead(int readCount, long nonce, long laterNonce, int laterOffset) {
    for (int count = 0; count < readCount; count++) {
      readRange(nonce, 0, 100);
    }
    stopReplicaNodes();

    assertThatThrownBy(() -> readRange(laterNonce, laterOffset, 100))
        .hasMessageContaining("nodeId=");
  }
}

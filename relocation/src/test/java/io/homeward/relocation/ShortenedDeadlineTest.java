package io.homeward.relocation;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.view.FeatureVersion;
import io.homeward.protocol.cluster.SharedSettings;
import io.homeward.storage.cache.CacheFiles;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bytes that were released under one erase deadline meet a shorter one that replaces it. */
class ShortenedDeadlineTest {
  private static final int EXTENT_BYTES = 20_000;
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(10);
  private static final Duration SHORT_DEADLINE = Duration.ofMinutes(1);
  private static final Duration LONG_DEADLINE = Duration.ofDays(7);

  private final SimulatedCluster cluster = new SimulatedCluster();
  private final SimulatedWriter writer = new SimulatedWriter(cluster, 20);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void erasesEarlierReleasesWithinTheNewDeadline(boolean replacesLeaders) {
    setDeadline(GRACE_PERIOD, LONG_DEADLINE);
    List<Long> extentIds = IntStream.range(0, 80).mapToObj(_ -> writeHomeExtent(0)).toList();
    extentIds.forEach(extentId -> writer.release(extentId, 0, 100));
    cluster.runForSeconds(40);

    setDeadline(GRACE_PERIOD, SHORT_DEADLINE);
    if (replacesLeaders) {
      cluster.replaceLeaders();
    }
    cluster.runForSeconds(20);

    for (long extentId : extentIds) {
      assertThat(getPackedLength(extentId)).isEqualTo(EXTENT_BYTES - 100);
      writer.assertReadable(20, extentId, 100, EXTENT_BYTES - 100);
    }
  }

  @Test
  void erasesAtOnceWhatIsOverdueAlthoughItsTaskIsNear() {
    setDeadline(GRACE_PERIOD, Duration.ofMinutes(4));
    long extentId = writeHomeExtent(0);
    writer.release(extentId, 0, 100);
    cluster.runForSeconds(95);

    setDeadline(GRACE_PERIOD, SHORT_DEADLINE);
    cluster.runForSeconds(10);

    assertThat(getPackedLength(extentId)).isEqualTo(EXTENT_BYTES - 100);
  }

  @Test
  void endsALongerGracePeriodAndErasesATail() {
    setDeadline(Duration.ofHours(1), LONG_DEADLINE);
    long droppedId = writeHomeExtent(0);
    long compactedId = writeHomeExtent(0);
    long tailId = writeHomeExtent(100);
    writer.release(droppedId, 0, EXTENT_BYTES);
    writer.release(compactedId, 0, 100);

    setDeadline(GRACE_PERIOD, SHORT_DEADLINE);
    cluster.scheduler.runFor(GRACE_PERIOD.minusSeconds(1));
    writer.assertAllReadable();
    cluster.scheduler.runFor(SHORT_DEADLINE.minus(GRACE_PERIOD));

    assertThat(getPackedLength(compactedId)).isEqualTo(EXTENT_BYTES - 100);
    assertThat(getPackedLength(tailId)).isEqualTo(EXTENT_BYTES);
    assertThat(cluster.getStoredBytes(SimulatedCluster.HOME)).isLessThan(7L * EXTENT_BYTES);
  }

  @Test
  void catchesUpOnceTheFeatureVersionAllowsItAndRewritesNothingElse() {
    cluster.view.update(map -> map.setFeatureVersion(FeatureVersion.V3));
    setDeadline(GRACE_PERIOD, LONG_DEADLINE);
    long extentId = writeHomeExtent(0);
    long intactId = writeHomeExtent(0);
    writer.release(extentId, 0, 100);
    setDeadline(GRACE_PERIOD, SHORT_DEADLINE);
    cluster.scheduler.runFor(SHORT_DEADLINE);
    assertThat(getPackedLength(extentId)).isZero();

    cluster.view.update(map -> map.setFeatureVersion(FeatureVersion.V4));
    cluster.scheduler.runFor(SHORT_DEADLINE);

    assertThat(getPackedLength(extentId)).isEqualTo(EXTENT_BYTES - 100);
    assertThat(getPackedLength(intactId)).isZero();
  }

  @Test
  void emptiesTheReadCachesWithinTheNewDeadline() {
    setDeadline(GRACE_PERIOD, LONG_DEADLINE);
    writer.assertReadable(20, writeHomeExtent(0), 0, EXTENT_BYTES);
    cluster.scheduler.runFor(SHORT_DEADLINE);
    assertThat(listCacheFiles()).isNotEmpty();

    setDeadline(GRACE_PERIOD, SHORT_DEADLINE);
    cluster.runForSeconds(5);

    assertThat(listCacheFiles()).isEmpty();
  }

  private List<String> listCacheFiles() {
    return cluster.view.getSnapshot().getNodes(SimulatedCluster.NEARBY).stream()
        .map(node -> cluster.getDisk(node.getId()))
        .flatMap(disk -> disk.getFileNames().stream())
        .filter(name -> name.startsWith(CacheFiles.NAME_PREFIX))
        .toList();
  }

  private long writeHomeExtent(int tailBytes) {
    long extentId = writer.writeOpenExtent(EXTENT_BYTES + tailBytes, 1, 2, 3);
    writer.sealExtent(extentId, EXTENT_BYTES);
    return extentId;
  }

  /** Returns 0 for an extent that has never been rewritten. */
  private long getPackedLength(long extentId) {
    return cluster.getRow(extentId).getLocation().getPlacement().getPacking().getPackedLength();
  }

  private void setDeadline(Duration gracePeriod, Duration eraseDeadline) {
    cluster.view.update(
        map ->
            map.setSharedSettings(
                SharedSettings.newBuilder()
                    .setGracePeriodMillis(gracePeriod.toMillis())
                    .setEraseDeadlineMillis(eraseDeadline.toMillis())
                    .setRepairDelayMillis(30_000)
                    .setSessionTimeoutMillis(30_000)
                    .setMinCodedBytes(64 << 10)));
  }
}

package io.homeward.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.gateway.common.FragmentListBudget;
import io.homeward.gateway.common.GatewaySettings;
import io.homeward.gateway.common.MemoryBudgets;
import io.homeward.objectapi.ByteSelection;
import io.homeward.objectapi.ObjectReader;
import io.homeward.objectapi.ObjectStoreException.Reason;
import io.homeward.protocol.storage.ReadRequest;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** A download has sent its status and its first bytes when a fault begins. */
class DownloadRetryTest {
  private static final int SENT_BYTES = 1000;

  private static final long LIST_BUDGET_BYTES = 16 << 20;

  private final FragmentListBudget listBudget = new FragmentListBudget(LIST_BUDGET_BYTES);
  private final GatewayFixture fixture =
      new GatewayFixture(
          GatewaySettings.DEFAULTS,
          new MemoryBudgets(
              MemoryBudgets.create(GatewaySettings.DEFAULTS).uploadBuffers(), listBudget),
          1);
  private final byte[] content = fixture.createContent(3_000_000);

  @Test
  void continuesAfterAnExtentLookupFailsDuringAnElection() {
    fixture.index.maxLocationsPerLookup = 0;
    try (ObjectReader reader = startDownload()) {
      fixture.catalog.isReachable = false;
      fixture.scheduler.schedule(Duration.ofSeconds(5), () -> fixture.catalog.isReachable = true);

      assertThat(fixture.readBytes(reader, content.length - SENT_BYTES))
          .isEqualTo(Arrays.copyOfRange(content, SENT_BYTES, content.length));
    }
  }

  @Test
  void failsIfExtentLookupsKeepFailing() {
    fixture.index.maxLocationsPerLookup = 0;
    try (ObjectReader reader = startDownload()) {
      fixture.catalog.isReachable = false;

      assertReadFailsWithin(reader, Duration.ofSeconds(12));
    }
  }

  @Test
  void doesNotRepeatALookupWhileHomeIsCutOff() {
    fixture.index.maxLocationsPerLookup = 0;
    try (ObjectReader reader = startDownload()) {
      fixture.catalog.isReachable = false;
      fixture.health.setRegionReachable("sin", false);

      assertReadFailsWithin(reader, FakeCatalog.ROUND_TRIP_TIME.multipliedBy(2));
    }
  }

  @Test
  void failsAfterFourSecondsIfTheOnlyCopiesAreCutOff() {
    try (ObjectReader reader = startDownload()) {
      fixture.network.setDropFilter(message -> message.body() instanceof ReadRequest);
      fixture.health.setRegionReachable("sin", false);

      assertReadFailsWithin(reader, Duration.ofSeconds(4));
    }
  }

  @Test
  void finishesLongListOfReplacedVersionWithoutIndexOrSpareMemory() {
    byte[] expected = fixture.putFragmentedObject("key", 75);
    listBudget.tryReserveBytes("other", LIST_BUDGET_BYTES / 2);
    fixture.index.maxFragmentsPerLookup = 1;
    try (ObjectReader reader = fixture.openObject("key", new ByteSelection.All())) {
      fixture.putObject("key", new byte[1]);
      fixture.index.nextLatencies.addAll(Collections.nCopies(100, Duration.ofMinutes(1)));
      fixture.index.silentSinceNanos = fixture.scheduler.getNanoTime();

      assertThat(fixture.readBytes(reader, expected.length)).isEqualTo(expected);
    }
  }

  private ObjectReader startDownload() {
    fixture.view.update(map -> map.getBucketsBuilder(0).setShipHomeFirst(true));
    fixture.putObject("key", content);
    fixture.index.inlineBytes = Arrays.copyOf(content, SENT_BYTES);
    ObjectReader reader = fixture.openObject("key", new ByteSelection.All());
    assertThat(fixture.readBytes(reader, SENT_BYTES)).isEqualTo(fixture.index.inlineBytes);
    return reader;
  }

  private void assertReadFailsWithin(ObjectReader reader, Duration timeout) {
    var read = reader.read();
    fixture.scheduler.runFor(timeout);

    assertThat(read).isDone();
    assertThat(fixture.awaitFailure(read)).isEqualTo(Reason.UNAVAILABLE);
  }
}

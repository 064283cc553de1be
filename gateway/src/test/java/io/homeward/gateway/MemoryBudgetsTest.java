package io.homeward.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.common.Futures;
import io.homeward.gateway.common.BufferBudget;
import io.homeward.gateway.common.FragmentListBudget;
import io.homeward.gateway.common.GatewaySettings;
import io.homeward.gateway.common.MemoryBudgets;
import io.homeward.gateway.read.VersionReader;
import io.homeward.objectapi.ByteSelection;
import io.homeward.objectapi.ObjectReader;
import io.homeward.objectapi.ObjectStoreException.Reason;
import io.homeward.objectapi.ReadIntent;
import io.homeward.protocol.object.ObjectMetadata;
import io.homeward.protocol.object.WriteCondition;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.util.internal.PlatformDependent;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The event loops of a gateway node share its memory limits. */
class MemoryBudgetsTest {
  private static final int FRAGMENT_COUNT = 1000;

  /** Holds one list of {@link #FRAGMENT_COUNT} fragments. */
  private static final int FRAGMENT_LIST_BYTES = 80_000;

  private GatewayFixture fixture = createFixture(FRAGMENT_LIST_BYTES);

  private static GatewayFixture createFixture(int fragmentListBytes) {
    return createFixture(new FragmentListBudget(fragmentListBytes));
  }

  private static GatewayFixture createFixture(FragmentListBudget budget) {
    return new GatewayFixture(
        GatewaySettings.DEFAULTS, new MemoryBudgets(new BufferBudget(8 << 20), budget), 1);
  }

  @Test
  void refusesUploadWhileAnotherLoopFillsTheBuffers() {
    var sinks =
        Stream.generate(() -> fixture.scheduler.await(fixture.beginUpload("key", 1 << 20)))
            .limit(8)
            .toList();
    sinks.forEach(sink -> sink.write(Unpooled.wrappedBuffer(new byte[1 << 20])));

    var upload =
        fixture.secondLoopGateway.beginObject(
            fixture.getAccess(),
            "key",
            1000,
            ObjectMetadata.getDefaultInstance(),
            WriteCondition.getDefaultInstance());

    assertThat(upload).isDone();
    assertThat(fixture.awaitFailure(upload)).isEqualTo(Reason.SLOW_DOWN);
  }

  @Test
  void lowersBufferLimitToShareOfDirectMemory() {
    BufferBudget buffers = MemoryBudgets.create(GatewaySettings.DEFAULTS).uploadBuffers();

    buffers.addBytes(PlatformDependent.maxDirectMemory() / 4);

    assertThat(buffers.getUsedRatio()).isGreaterThanOrEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"PREFETCH", "LOCATE"})
  void refusesLongFragmentListWhileAnotherLoopHoldsTheBudget(ReadIntent intent) {
    putFragmentedObject();
    fixture.putObject("small", new byte[1000]);

    ObjectReader reader = fixture.scheduler.await(openDistinctRange(intent));
    var refused =
        fixture.gateway.openObject(fixture.getAccess(), "key", new ByteSelection.All(), intent);

    assertThat(fixture.awaitFailure(refused)).isEqualTo(Reason.SLOW_DOWN);
    assertThat(fixture.getObject("small")).hasSize(1000);
    reader.close();
    reader.close();
    ObjectReader next = fixture.scheduler.await(openDistinctRange(intent));
    assertThat(fixture.awaitFailure(openOnSecondLoop(intent))).isEqualTo(Reason.SLOW_DOWN);
    next.close();
  }

  @Test
  void viewersOfOneAccessKeyLeaveRoomForAnotherKey() {
    fixture = createFixture(10 * FRAGMENT_LIST_BYTES);
    putFragmentedObject();
    var viewers = Stream.generate(() -> openOnSecondLoop(ReadIntent.LOCATE)).limit(30).toList();
    assertThat(fixture.awaitFailure(openOnSecondLoop(ReadIntent.LOCATE)))
        .isEqualTo(Reason.SLOW_DOWN);

    var other =
        fixture.gateway.openObject(
            fixture.createOtherAccess(() -> true),
            "key",
            new ByteSelection.All(),
            ReadIntent.LOCATE);

    try (ObjectReader reader = fixture.scheduler.await(other)) {
      assertThat(reader.getInfo().getSize()).isEqualTo(FRAGMENT_COUNT);
    }
    viewers.forEach(viewer -> viewer.thenAccept(ObjectReader::close));
  }

  @ParameterizedTest
  @ValueSource(ints = {FRAGMENT_COUNT, FRAGMENT_COUNT / 2})
  void viewersOfOneVersionShareItsListAcrossLoops(int pageFragmentCount) {
    var budget = new FragmentListBudget(2 * FRAGMENT_LIST_BYTES);
    fixture = createFixture(budget);
    byte[] expected = putFragmentedObject();
    fixture.index.maxFragmentsPerLookup = pageFragmentCount;
    List<VersionReader> viewers = new ArrayList<>();

    for (int i = 0; i < 10; i++) {
      viewers.add((VersionReader) fixture.openObject("key", new ByteSelection.All()));
      viewers.add((VersionReader) fixture.scheduler.await(openOnSecondLoop(ReadIntent.PREFETCH)));
    }
    byte[] newContent = putFragmentedObject();

    assertThat(fixture.getObject("key")).isEqualTo(newContent);
    for (VersionReader viewer : viewers) {
      assertThat(viewer.getLookup()).isSameAs(viewers.getLast().getLookup());
      assertThat(fixture.readBytes(viewer, expected.length)).isEqualTo(expected);
      assertThat(viewer.getLookup()).isSameAs(viewers.getFirst().getLookup());
      viewer.close();
    }
    assertThat(drainBudget(budget)).isEqualTo(2 * FRAGMENT_LIST_BYTES);
  }

  @Test
  void simultaneousViewersLookUpEachLaterPageOnce() {
    fixture = createFixture(40 * FRAGMENT_LIST_BYTES);
    putFragmentedObject();
    fixture.index.maxFragmentsPerLookup = FRAGMENT_COUNT / 4;

    var viewers = Stream.generate(() -> openOnSecondLoop(ReadIntent.PREFETCH)).limit(20).toList();
    fixture.scheduler.await(Futures.collectAll(viewers)).forEach(ObjectReader::close);

    assertThat(fixture.index.lookupCount).isEqualTo(20 + 3);
  }

  @Test
  void finishesAdmittedDownloadOfOverwrittenObject() {
    byte[] expected = putFragmentedObject();
    var received = new ByteArrayOutputStream();

    try (ObjectReader reader = fixture.openObject("key", new ByteSelection.All())) {
      fixture.putObject("key", new byte[1]);
      while (received.size() < expected.length) {
        ByteBuf bytes = fixture.scheduler.await(reader.read());
        received.writeBytes(ByteBufUtil.getBytes(bytes));
        bytes.release();
      }
    }

    assertThat(received.toByteArray()).isEqualTo(expected);
  }

  @Test
  void refusesReadWhoseLaterPagesDoNotFitAndReleasesThem() {
    var budget = new FragmentListBudget(5000);
    fixture = createFixture(budget);
    putFragmentedObject();
    fixture.index.maxFragmentsPerLookup = 20;

    assertThat(fixture.awaitFailure(openOnSecondLoop(ReadIntent.PREFETCH)))
        .isEqualTo(Reason.SLOW_DOWN);

    assertThat(drainBudget(budget)).isEqualTo(5000);
  }

  @Test
  void keepsItsListWhileOtherReadsTakeAllFreeBudget() {
    var budget = new FragmentListBudget(FRAGMENT_LIST_BYTES);
    fixture = createFixture(budget);
    byte[] expected = putFragmentedObject();
    fixture.index.maxFragmentsPerLookup = 10;
    var received = new ByteArrayOutputStream();
    int drainedBytes = 0;

    try (ObjectReader reader = fixture.openObject("key", new ByteSelection.All())) {
      while (received.size() < expected.length) {
        drainedBytes += drainBudget(budget);
        received.writeBytes(fixture.readBytes(reader, 10));
        fixture.scheduler.runFor(FakeCatalog.ROUND_TRIP_TIME);
        if (received.size() == expected.length / 2) {
          fixture.putObject("key", new byte[1]);
        }
      }
    }

    assertThat(received.toByteArray()).isEqualTo(expected);
    assertThat(drainedBytes + drainBudget(budget)).isEqualTo(FRAGMENT_LIST_BYTES);
  }

  /** Reserves each free byte for an access key of its own, and returns their number. */
  private static int drainBudget(FragmentListBudget budget) {
    int byteCount = 0;
    while (budget.tryReserveBytes(UUID.randomUUID().toString(), 1)) {
      byteCount++;
    }
    return byteCount;
  }

  private CompletableFuture<ObjectReader> openOnSecondLoop(ReadIntent intent) {
    return fixture.secondLoopGateway.openObject(
        fixture.getAccess(), "key", new ByteSelection.All(), intent);
  }

  /** Opens a range on the second loop that shares no list with reads of the whole object. */
  private CompletableFuture<ObjectReader> openDistinctRange(ReadIntent intent) {
    return fixture.secondLoopGateway.openObject(
        fixture.getAccess(), "key", new ByteSelection.Range(1, Long.MAX_VALUE), intent);
  }

  private byte[] putFragmentedObject() {
    return fixture.putFragmentedObject("key", FRAGMENT_COUNT);
  }
}

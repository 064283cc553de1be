package io.homeward.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.primitives.Bytes;
import io.homeward.cluster.view.NodeHealth;
import io.homeward.common.Deadlines;
import io.homeward.common.Futures;
import io.homeward.gateway.common.GatewaySettings;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.ByteSelection;
import io.homeward.objectapi.ObjectReader;
import io.homeward.objectapi.ObjectStoreException.Reason;
import io.homeward.objectapi.ReadIntent;
import io.homeward.protocol.gateway.DigestRequest;
import io.homeward.protocol.index.PutObject;
import io.homeward.protocol.object.ChecksumAlgorithm;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.ObjectMetadata;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.protocol.storage.ReadRequest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadAndCopyTest {
  private final GatewayFixture fixture = new GatewayFixture(GatewaySettings.DEFAULTS, 1);
  private final byte[] content = fixture.createContent(18_000_000);

  @Test
  void discardsFirstBytesOnceALaterFragmentOfTheirVersionIsReplaced() {
    byte[] expected = fixture.putFragmentedObject("key", 2);
    fixture.index.inlineBytes = expected.clone();
    assertThat(fixture.getObject("key")).isEqualTo(expected);
    // A promoted standby stores the second part again, under another secret.
    fixture.putObject("part", new byte[] {expected[1]});
    PutObject object = fixture.index.objects.get("key");
    PutObject part = fixture.index.objects.get("part");
    fixture.index.objects.put(
        "key", object.toBuilder().setFragments(1, part.getFragments(0)).build());
    fixture.index.partSecretsByKey.put(
        "key",
        List.of(
            FakeIndex.createSecretRange(object, 0).toBuilder().setLength(1).build(),
            FakeIndex.createSecretRange(part, 1)));
    fixture.index.inlineBytes = new byte[0];

    assertThat(fixture.getObject("key")).isEqualTo(expected);
    fixture.getObject("key");
    assertThat(fixture.index.lastLookup.getCachedVersion()).isZero();
  }

  @Test
  void readsRangeAcrossPagesOfFragments() {
    putInterleavedObjects();
    fixture.index.maxFragmentsPerLookup = 2;

    assertThat(fixture.getObject("key", new ByteSelection.Range(1_000_001, 8_000_000)))
        .isEqualTo(Arrays.copyOfRange(content, 1_000_001, 8_000_001));
  }

  @Test
  void resumesAtTheReturnedBytesAfterEachSuspension() {
    putInterleavedObjects();
    fixture.index.maxFragmentsPerLookup = 2;
    fixture.index.inlineBytes = Arrays.copyOf(content, 1000);
    var received = new ByteArrayOutputStream();
    try (ObjectReader reader = fixture.openObject("key", new ByteSelection.All())) {
      for (int i = 0; received.size() < content.length; i++) {
        ByteBuf bytes = fixture.scheduler.await(reader.read());
        int returnedCount = i % 3 == 0 ? bytes.readableBytes() / 2 : 0;
        received.writeBytes(
            ByteBufUtil.getBytes(
                bytes, bytes.readerIndex(), bytes.readableBytes() - returnedCount));
        bytes.release();
        if (i % 3 == 0) {
          reader.suspend(returnedCount);
        }
      }
    }

    assertThat(received.toByteArray()).isEqualTo(content);
  }

  @Test
  void finishesReadOfManyPagesAfterDelete() {
    byte[] expected = fixture.putFragmentedObject("key", 200);
    fixture.index.maxFragmentsPerLookup = 1;

    try (ObjectReader reader = fixture.openObject("key", new ByteSelection.All())) {
      fixture.index.objects.remove("key");

      assertThat(fixture.readBytes(reader, expected.length)).isEqualTo(expected);
    }
  }

  @Test
  void refusesReadWhoseListDoesNotArriveBeforeTheClientsTimeout() {
    fixture.putFragmentedObject("key", 400);
    fixture.index.maxFragmentsPerLookup = 1;
    fixture.index.nextLatencies.addAll(Collections.nCopies(400, Duration.ofSeconds(3)));

    var opening =
        fixture.gateway.openObject(
            fixture.getAccess(), "key", new ByteSelection.All(), ReadIntent.PREFETCH);
    fixture.scheduler.runFor(Duration.ofSeconds(55));

    assertThat(opening).isDone();
    assertThat(fixture.awaitFailure(opening)).isEqualTo(Reason.UNAVAILABLE);
  }

  /** An object of 5 TiB has about 330 pages. */
  @ParameterizedTest
  @ValueSource(ints = {100, 200, 1000})
  void finishesReadOfManyPagesAfterOverwrite(int pageCount) {
    byte[] expected = fixture.putFragmentedObject("key", pageCount);
    fixture.index.maxFragmentsPerLookup = 1;

    try (ObjectReader reader = fixture.openObject("key", new ByteSelection.All())) {
      fixture.putObject("key", new byte[1]);
      var received = new ByteArrayOutputStream();

      assertThatCode(() -> received.writeBytes(fixture.readBytes(reader, expected.length)))
          .doesNotThrowAnyException();
      assertThat(received.toByteArray()).isEqualTo(expected);
    }
  }

  @Test
  void repeatsPageLookupThatTimesOutWhileHomeAnswers() {
    byte[] expected = fixture.putFragmentedObject("key", 3);
    fixture.index.maxFragmentsPerLookup = 1;
    fixture.index.nextLatencies.addAll(List.of(FakeCatalog.ROUND_TRIP_TIME, Duration.ofMinutes(1)));

    assertThat(fixture.getObject("key")).isEqualTo(expected);
  }

  @Test
  void refusesReadInTimeIfHomeIsLostDuringPrefetch() {
    fixture.putFragmentedObject("key", 3);
    fixture.index.maxFragmentsPerLookup = 1;
    fixture.index.nextLatencies.add(FakeCatalog.ROUND_TRIP_TIME);
    fixture.index.nextLatencies.addAll(Collections.nCopies(10, Duration.ofMinutes(1)));
    fixture.index.silentSinceNanos =
        fixture.scheduler.getNanoTime() + FakeCatalog.ROUND_TRIP_TIME.toNanos();

    var opening =
        fixture.gateway.openObject(
            fixture.getAccess(), "key", new ByteSelection.All(), ReadIntent.LOCATE);
    fixture.scheduler.runFor(Deadlines.GIVE_UP);

    assertThat(opening).isDone();
    assertThat(fixture.awaitFailure(opening)).isEqualTo(Reason.UNAVAILABLE);
  }

  @Test
  void finishesReadOfSeveralPagesAfterOverwrite() {
    putInterleavedObjects();
    // Stands in for the index's limit of 8,192 fragments per page.
    fixture.index.maxFragmentsPerLookup = 1;
    var received = new ByteArrayOutputStream();

    try (ObjectReader reader = fixture.openObject("key", new ByteSelection.All())) {
      fixture.putObject("key", new byte[1]);
      while (received.size() < content.length) {
        assertThatCode(
                () -> {
                  ByteBuf bytes = fixture.scheduler.await(reader.read());
                  received.writeBytes(ByteBufUtil.getBytes(bytes));
                  bytes.release();
                })
            .doesNotThrowAnyException();
      }
    }

    assertThat(received.toByteArray()).isEqualTo(content);
  }

  @Test
  void opensNewVersionIfKeyIsOverwrittenWhileItsListLoads() {
    fixture.putFragmentedObject("key", 800);
    fixture.index.maxFragmentsPerLookup = 1;
    byte[] newContent = fixture.createContent(10);
    fixture.scheduler.schedule(Duration.ofSeconds(1), () -> fixture.startPut("key", newContent));

    assertThat(fixture.getObject("key")).isEqualTo(newContent);
  }

  @Test
  void startsReadInTimeAlthoughEachPageIsSlow() {
    byte[] expected = fixture.putFragmentedObject("key", 50);
    fixture.index.maxFragmentsPerLookup = 1;
    fixture.index.nextLatencies.addAll(Collections.nCopies(50, Duration.ofSeconds(3)));

    var opening =
        fixture.gateway.openObject(
            fixture.getAccess(), "key", new ByteSelection.All(), ReadIntent.PREFETCH);
    fixture.scheduler.runFor(Duration.ofSeconds(25));

    assertThat(opening).isCompleted();
    try (ObjectReader reader = opening.join()) {
      assertThat(fixture.readBytes(reader, expected.length)).isEqualTo(expected);
    }
  }

  /** The nodes answer probes and the region is not silent, so no failure detector ends the read. */
  @Test
  void failsReadBeforeClientTimeoutIfLiveNodesSendNoBytes() {
    putObjectAtHome();
    fixture.network.setDropFilter(message -> message.body() instanceof ReadRequest);

    try (ObjectReader reader = fixture.openObject("key", new ByteSelection.Range(0, 999))) {
      long startNanos = fixture.scheduler.getNanoTime();
      var read = reader.read();
      fixture.scheduler.runUntil(read::isDone, Duration.ofHours(1));

      assertThat(Duration.ofNanos(fixture.scheduler.getNanoTime() - startNanos))
          .isLessThan(Duration.ofSeconds(60));
      assertThat(fixture.awaitFailure(read)).isEqualTo(Reason.UNAVAILABLE);
    }
  }

  @Test
  void reportsUnavailableIfNoCopyIsReachable() {
    putObjectAtHome();
    fixture.listNodeIds("key").forEach(fixture.network::removeNode);

    try (ObjectReader reader = fixture.openObject("key", new ByteSelection.All())) {
      assertThat(fixture.awaitFailure(reader.read())).isEqualTo(Reason.UNAVAILABLE);
    }
  }

  @Test
  void authorizesPublicReadByCurrentPolicy() {
    fixture.putObject("key", fixture.createContent(1000));
    fixture.view.update(map -> map.getBucketsBuilder(0).setPolicyJson("key"));
    BucketAccess signed = fixture.getAccess();
    var access =
        new BucketAccess(
            signed.bucket(),
            null,
            signed.deadline(),
            bucket -> bucket.getPolicyJson().contains("key"),
            /* needsCurrentMap= */ false);

    fixture.view.update(map -> map.getBucketsBuilder(0).setPolicyJson("key, other"));
    assertThat(
            fixture
                .scheduler
                .await(fixture.gateway.findObjectParts(access, "key", "", 0, 0))
                .info()
                .getSize())
        .isEqualTo(1000);

    fixture.view.update(map -> map.getBucketsBuilder(0).setPolicyJson("other"));
    assertThat(fixture.awaitFailure(fixture.gateway.findObjectParts(access, "key", "", 0, 0)))
        .isEqualTo(Reason.ACCESS_WITHDRAWN);
  }

  @Test
  void keepsFirstBytesOfOneVersionOnly() {
    fixture.putObject("key", content);
    fixture.index.inlineBytes = Arrays.copyOf(content, 1000);
    assertThat(fixture.getObject("key")).isEqualTo(content);
    assertThat(fixture.getObject("key")).isEqualTo(content);
    assertThat(fixture.index.inlineReplyCount).isEqualTo(1);

    byte[] newContent = fixture.createContent(5000);
    fixture.putObject("key", newContent);
    fixture.index.inlineBytes = new byte[0];

    assertThat(fixture.getObject("key")).isEqualTo(newContent);
  }

  @Test
  void fetchesFirstBytesOnceForSimultaneousReaders() {
    fixture.putObject("key", content);
    fixture.index.inlineBytes = Arrays.copyOf(content, 1000);

    var readers =
        Stream.generate(
                () ->
                    fixture.gateway.openObject(
                        fixture.getAccess(), "key", new ByteSelection.All(), ReadIntent.PREFETCH))
            .limit(10)
            .toList();

    for (ObjectReader reader : fixture.scheduler.await(Futures.collectAll(readers))) {
      try (reader) {
        ByteBuf bytes = fixture.scheduler.await(reader.read());
        assertThat(ByteBufUtil.getBytes(bytes)).isEqualTo(fixture.index.inlineBytes);
        bytes.release();
      }
    }
    assertThat(fixture.index.inlineReplyCount).isEqualTo(1);
  }

  @Test
  void copiesNearbyBytesThroughGateway() {
    fixture.putObject("key", content);

    ObjectInfo copy = copyObject(new ByteSelection.All());

    assertThat(copy.getMd5()).isEqualTo(GatewayFixture.computeMd5(content));
    assertThat(fixture.getObject("copy")).isEqualTo(content);
    fixture.assertNoByteIsLeaked();
  }

  @Test
  void copiesHomeBytesWithoutReadingThemAcrossLink() {
    putObjectAtHome();
    fixture.network.setDropFilter(
        message ->
            message.body() instanceof ReadRequest
                && !GatewayFixture.isHome(message.sourceNodeId()));
    byte[] expected = Arrays.copyOfRange(content, 7, content.length);

    ObjectInfo copy = copyObject(new ByteSelection.Range(7, Long.MAX_VALUE));

    fixture.network.setDropFilter(_ -> false);
    assertThat(copy.getMd5()).isEqualTo(GatewayFixture.computeMd5(expected));
    assertThat(fixture.locateFirstExtent("copy").getRegion()).isEqualTo("sin");
    assertThat(fixture.getObject("copy")).isEqualTo(expected);
    fixture.assertNoByteIsLeaked();
  }

  /** A crash closes the relay's connections. After a power loss, only health reports show it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void computesDigestsOnAnotherRelayIfTheFirstFails(boolean closesConnections) {
    putObjectAtHome();
    var hasFailed = new AtomicBoolean();
    fixture.network.setDropFilter(
        message -> {
          if (message.body() instanceof DigestRequest && !hasFailed.getAndSet(true)) {
            fixture.scheduler.execute(() -> stopNode(message.targetNodeId(), closesConnections));
          }
          return false;
        });
    byte[] expected = Arrays.copyOfRange(content, 7, content.length);
    long startNanos = fixture.scheduler.getNanoTime();

    ObjectInfo copy = copyObject(new ByteSelection.Range(7, Long.MAX_VALUE));

    assertThat(hasFailed).isTrue();
    assertThat(Duration.ofNanos(fixture.scheduler.getNanoTime() - startNanos))
        .as("the digest call's timeout is not awaited")
        .isLessThan(Duration.ofSeconds(30));
    assertThat(copy.getMd5()).isEqualTo(GatewayFixture.computeMd5(expected));
    assertThat(fixture.getObject("copy")).isEqualTo(expected);
  }

  @Test
  void abortsCopyWhoseClientHasDisconnected() {
    putObjectAtHome();
    var isConnected = new AtomicBoolean(true);

    try (ObjectReader source = fixture.openObject("key", new ByteSelection.All())) {
      var copy =
          fixture.gateway.copyObject(
              source,
              fixture.getAccess(isConnected::get),
              "copy",
              ObjectMetadata.getDefaultInstance(),
              ChecksumAlgorithm.CHECKSUM_ALGORITHM_NONE,
              WriteCondition.getDefaultInstance());
      fixture.scheduler.runFor(FakeCatalog.ROUND_TRIP_TIME.dividedBy(2));
      isConnected.set(false);

      assertThat(fixture.awaitFailure(copy)).isEqualTo(Reason.CLIENT_DISCONNECTED);
    }
    assertThat(fixture.index.objects).containsOnlyKeys("key");
    fixture.assertNoByteIsLeaked();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 64})
  void copiesEachPartOfMixedSourceInItsOwnRegion(int maxLocationsPerLookup) {
    byte[] expected = putMixedObject(3_000_000);
    fixture.index.maxLocationsPerLookup = maxLocationsPerLookup;
    List<Integer> readerNodeIds = recordReadsAcrossLink();

    ObjectInfo copy =
        copyObject(new ByteSelection.All(), ChecksumAlgorithm.CHECKSUM_ALGORITHM_NONE);

    assertThat(readerNodeIds).isEmpty();
    assertThat(copy.getMd5()).isEqualTo(GatewayFixture.computeMd5(expected));
    assertThat(fixture.getObject("copy")).isEqualTo(expected);
    fixture.assertNoByteIsLeaked();
  }

  @Test
  void computesDigestsOfMixedSourceWhereMostOfItIs() {
    byte[] expected = putMixedObject(3_000_000);
    List<Integer> readerNodeIds = recordReadsAcrossLink();

    ObjectInfo copy = copyObject(new ByteSelection.All());

    assertThat(readerNodeIds).isNotEmpty().noneMatch(GatewayFixture::isHome);
    assertThat(copy.getMd5()).isEqualTo(GatewayFixture.computeMd5(expected));
    assertThat(fixture.getObject("copy")).isEqualTo(expected);
  }

  private void stopNode(int nodeId, boolean closesConnections) {
    if (closesConnections) {
      fixture.network.removeNode(nodeId);
    } else {
      fixture.processes.get(nodeId).pause(Duration.ofHours(1));
    }
    var health =
        new NodeHealth(
            NodeHealth.Liveness.DOWN, 1, Duration.ZERO, fixture.health.getHealth(nodeId).disk());
    fixture.scheduler.schedule(
        Duration.ofSeconds(4), () -> fixture.health.setHealth(nodeId, health));
  }

  /** Returns the list that receives the sender of each read between the regions. */
  private List<Integer> recordReadsAcrossLink() {
    List<Integer> readerNodeIds = new ArrayList<>();
    fixture.network.setDropFilter(
        message -> {
          if (message.body() instanceof ReadRequest
              && GatewayFixture.isHome(message.sourceNodeId())
                  != GatewayFixture.isHome(message.targetNodeId())) {
            readerNodeIds.add(message.sourceNodeId());
          }
          return false;
        });
    return readerNodeIds;
  }

  /** Stores an object whose first and last {@code homeLength} bytes are at home. */
  private byte[] putMixedObject(int homeLength) {
    byte[] homeContent = fixture.createContent(homeLength);
    fixture.view.update(map -> map.getBucketsBuilder(0).setShipHomeFirst(true));
    fixture.putObject("home", homeContent);
    fixture.view.update(map -> map.getBucketsBuilder(0).setShipHomeFirst(false));
    fixture.putObject("nearby", content);
    byte[] joined = Bytes.concat(homeContent, content, homeContent);
    var object = fixture.index.objects.get("home").toBuilder();
    fixture.index.partSecretsByKey.put(
        "key",
        List.of(
            FakeIndex.createSecretRange(object.build(), 0),
            FakeIndex.createSecretRange(fixture.index.objects.get("nearby"), homeLength),
            FakeIndex.createSecretRange(object.build(), homeLength + content.length)));
    object
        .addAllFragments(fixture.index.objects.get("nearby").getFragmentsList())
        .addAllFragments(fixture.index.objects.get("home").getFragmentsList())
        .getInfoBuilder()
        .setSize(joined.length)
        .setMd5(GatewayFixture.computeMd5(joined));
    fixture.index.objects.put("key", object.build());
    fixture.index.maxLocationsPerLookup = 64;
    return joined;
  }

  private void putInterleavedObjects() {
    fixture.scheduler.await(
        Futures.collectAll(
            List.of(fixture.startPut("key", content), fixture.startPut("other", content))));
    assertThat(fixture.index.objects.get("key").getFragmentsCount()).isGreaterThan(2);
  }

  private void putObjectAtHome() {
    fixture.view.update(map -> map.getBucketsBuilder(0).setShipHomeFirst(true));
    fixture.putObject("key", content);
    fixture.view.update(map -> map.getBucketsBuilder(0).setShipHomeFirst(false));
  }

  private ObjectInfo copyObject(ByteSelection selection) {
    return copyObject(selection, ChecksumAlgorithm.CHECKSUM_ALGORITHM_CRC32);
  }

  private ObjectInfo copyObject(ByteSelection selection, ChecksumAlgorithm algorithm) {
    try (ObjectReader source = fixture.openObject("key", selection)) {
      return fixture.scheduler.await(
          fixture.gateway.copyObject(
              source,
              fixture.getAccess(),
              "copy",
              ObjectMetadata.getDefaultInstance(),
              algorithm,
              WriteCondition.getDefaultInstance()));
    }
  }
}

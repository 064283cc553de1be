package io.homeward.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.homeward.protocol.cluster.VersioningState;
import io.homeward.protocol.index.AwaitedRow;
import io.homeward.protocol.index.BucketAttempt;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.KeyUpdate;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.index.RowBatch;
import io.homeward.protocol.index.StandbyCommand;
import io.homeward.protocol.index.VersionDigest;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.storage.Fragment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One standby shard follows two source shards, whose version numbers collide, through random
 * writes, late and repeated batches, copies and detachments.
 */
class StandbyModelTest {
  private static final int KEY_COUNT = 4;

  private record SentBatch(TestStream stream, RowBatch batch) {}

  private final TestShard standby = new TestShard();
  private final List<TestStream> streams =
      List.of(new TestStream(standby, 1, 2), new TestStream(standby, 2, 2));
  private final List<SentBatch> sentBatches = new ArrayList<>();

  /** The versions that the standby has had and destroyed, as "key version". */
  private final Set<String> destroyedVersions = new HashSet<>();

  private final Random random = new Random();
  private long attachment = 1;

  static LongStream listSeeds() {
    return LongStream.range(0, 40);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void convergesWithoutResurrectionAndPurgeLeavesNoRow(long seed) {
    random.setSeed(seed);
    IntStream.range(0, 30).forEach(_ -> writeRandomly(random.nextInt(2)));
    streams.forEach(stream -> stream.attach(attachment));
    for (int step = 0; step < 600; step++) {
      Set<String> before = listStandbyVersions();
      applyRandomStep();
      Set<String> after = listStandbyVersions();
      assertThat(Sets.intersection(destroyedVersions, after)).as("resurrected").isEmpty();
      destroyedVersions.addAll(Sets.difference(before, after));
    }

    streams.forEach(TestStream::catchUp);
    sweepRows(100_000);
    TestStream.listAwaited(standby).forEach(this::copyBytes);

    assertThat(TestStream.listDigests(standby, TestStream.STANDBY_ID))
        .containsExactlyInAnyOrderElementsOf(
            streams.stream()
                .flatMap(
                    stream -> TestStream.listDigests(stream.source, TestShard.BUCKET_ID).stream())
                .toList());
    assertThat(countFragments(standby))
        .isEqualTo(streams.stream().mapToInt(stream -> countFragments(stream.source)).sum())
        .isEqualTo(standby.countRows(RowKeys.OWNER));
    for (TestStream stream : streams) {
      assertThat(stream.source.countRows(RowKeys.HELD_RELEASE)).isZero();
      assertThat(stream.source.countRows(RowKeys.OWNER)).isEqualTo(countFragments(stream.source));
    }
    purgeStandby();
    for (byte table :
        new byte[] {
          RowKeys.OBJECT,
          RowKeys.VERSION,
          RowKeys.VERSION_HEAD,
          RowKeys.SEGMENT,
          RowKeys.OWNER,
          RowKeys.AWAITED,
          RowKeys.AWAITED_TOTALS
        }) {
      assertThat(standby.countRows(table)).as("rows of table=%d", table).isZero();
    }
  }

  private void applyRandomStep() {
    int streamIndex = random.nextInt(2);
    TestStream stream = streams.get(streamIndex);
    List<AwaitedRow> awaited = TestStream.listAwaited(standby);
    int choice = random.nextInt(100);
    if (choice < 40) {
      writeRandomly(streamIndex);
    } else if (choice < 62) {
      deliverChanges(stream);
    } else if (choice < 72 && !sentBatches.isEmpty()) {
      SentBatch late = sentBatches.get(Math.max(0, sentBatches.size() - 1 - random.nextInt(8)));
      late.stream().applyBatch(late.batch());
    } else if (choice < 82 && !awaited.isEmpty()) {
      copyBytes(awaited.get(random.nextInt(awaited.size())));
    } else if (choice < 92) {
      stream.applyToLog(TestStream.ID.createCommand().setBackfillRowCount(random.nextInt(1, 20)));
    } else if (choice < 98) {
      sweepRows(random.nextInt(1, 10));
    } else if (choice < 99) {
      standby.restart();
    } else {
      stream.applyToLog(TestStream.ID.createCommand().setDetachmentReason("test"));
      IntStream.range(0, 10).forEach(_ -> writeRandomly(streamIndex));
      attachment++;
      streams.forEach(each -> each.attach(attachment));
    }
    if (attachment == 1) {
      TestStream.listAwaited(standby).forEach(this::checkSourceOwnsBytes);
    }
  }

  private void writeRandomly(int streamIndex) {
    TestStream stream = streams.get(streamIndex);
    String key = streamIndex + "/" + random.nextInt(KEY_COUNT);
    List<VersionDigest> versions = TestStream.listDigests(stream.source, TestShard.BUCKET_ID);
    int choice = random.nextInt(100);
    if (choice < 35) {
      stream.source.putObject(key, random.nextInt(12));
    } else if (choice < 45) {
      stream.uploadInParts(key, random.nextInt(1, 4), 2);
    } else if (choice < 60) {
      stream.source.deleteObject(DeleteObject.newBuilder().setKey(key));
    } else if (choice < 96 && !versions.isEmpty()) {
      VersionDigest version = versions.get(random.nextInt(versions.size()));
      stream.source.deleteObject(
          TestShard.createVersionDelete(version.getKey(), choice < 88 ? version.getVersion() : 0));
    } else if (choice >= 96) {
      var state =
          random.nextInt(3) > 0
              ? VersioningState.VERSIONING_STATE_ENABLED
              : VersioningState.VERSIONING_STATE_SUSPENDED;
      streams.forEach(each -> each.changeSettings(settings -> settings.setVersioning(state)));
    }
  }

  /** Some acknowledgements are lost, so their changes are sent again. */
  private void deliverChanges(TestStream stream) {
    for (RowBatch batch : stream.readBatches(random.nextInt(1, 12))) {
      sentBatches.add(new SentBatch(stream, batch));
      assertThat(stream.applyBatch(batch).getMessage()).isEmpty();
      for (KeyUpdate update : batch.getUpdatesList()) {
        assertThat(findNewestInfo(standby, TestStream.STANDBY_ID, update.getKey()))
            .isEqualTo(findNewestInfo(stream.source, TestShard.BUCKET_ID, update.getKey()));
      }
      if (random.nextInt(4) > 0) {
        stream.acknowledge(batch);
      }
    }
  }

  private void copyBytes(AwaitedRow row) {
    assertThat(TestStream.commitCopy(standby, TestStream.createCopy(standby, row)))
        .isEqualTo(IndexStatus.INDEX_STATUS_OK);
    assertThat(TestStream.commitCopy(standby, TestStream.createCopy(standby, row)))
        .isEqualTo(IndexStatus.INDEX_STATUS_PRECONDITION_FAILED);
  }

  private void checkSourceOwnsBytes(AwaitedRow row) {
    TestShard source = streams.get(row.getKey().charAt(0) - '0').source;
    for (Fragment fragment : row.getFragmentsList()) {
      assertThat(
              source.store.get(
                  RowKeys.createKey(RowKeys.OWNER, fragment.getExtentId(), fragment.getOffset())))
          .as("the owner row of %s", row)
          .isNotNull();
    }
  }

  private void sweepRows(int rowCount) {
    standby.applyCommand(
        Command.newBuilder()
            .setStandby(
                StandbyCommand.newBuilder()
                    .setBucketId(TestStream.STANDBY_ID)
                    .setSweepRowCount(rowCount)));
  }

  private void purgeStandby() {
    streams.getFirst().source.putObject("0/0", 3);
    streams.getFirst().catchUp();
    standby.applyCommand(
        Command.newBuilder()
            .setCloseBucket(
                BucketAttempt.newBuilder().setBucketId(TestStream.STANDBY_ID).setAttempt(1)));
    while (!ShardQueries.isClosedAndEmpty(standby.store, TestStream.STANDBY_ID)) {
      standby.applyCommand(
          Command.newBuilder()
              .setPurgeObjects(ShardQueries.createPurge(standby.store, TestStream.STANDBY_ID, 5)));
    }
    sentBatches.forEach(late -> late.stream().applyBatch(late.batch()));
  }

  private Set<String> listStandbyVersions() {
    return TestStream.listDigests(standby, TestStream.STANDBY_ID).stream()
        .map(version -> version.getKey() + " " + version.getVersion())
        .collect(Collectors.toSet());
  }

  private static Optional<ObjectInfo> findNewestInfo(TestShard shard, long bucketId, String key) {
    return Optional.ofNullable(KeyRows.read(shard.store, bucketId, key).findNewest())
        .map(ObjectRow::getInfo);
  }

  private static int countFragments(TestShard shard) {
    return ObjectFragments.readPage(shard.store, ByteString.EMPTY).versions().stream()
        .mapToInt(version -> version.fragments().size())
        .sum();
  }
}

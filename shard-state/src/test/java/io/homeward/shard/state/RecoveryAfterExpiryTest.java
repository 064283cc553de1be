package io.homeward.shard.state;

import static io.homeward.protocol.cluster.VersioningState.VERSIONING_STATE_ENABLED;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.LifecycleRule;
import io.homeward.protocol.cluster.VersioningState;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.ExpireObjects;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.SetBucketSettings;
import io.homeward.protocol.index.StandbyCommand;
import io.homeward.protocol.index.Write;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Only the former primary has the lost write, and lifecycle rules run before its recovery. */
class RecoveryAfterExpiryTest {
  private static final long BUCKET_ID = TestStream.STANDBY_ID;
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final String KEY = "key";

  private final TestShard shard = new TestShard();
  private final TestStream stream = new TestStream(shard, 1, 1);
  private final BucketSettings.Builder settings = BucketSettings.newBuilder().setGeneration(100);

  @ParameterizedTest
  @EnumSource(names = {"VERSIONING_STATE_ENABLED", "VERSIONING_STATE_SUSPENDED"})
  void keepsALoneMarkerUntilTheAbandonmentEnds(VersioningState versioning) {
    stream.changeSettings(former -> former.setVersioning(versioning));
    stream.source.putObject(KEY, 1);
    settings.setVersioning(versioning);
    promoteStandby(createRule().setExpirationDays(1));
    deleteKey(KEY);
    deleteKey("other");

    runExpiry();
    recoverVersions();

    assertThat(readKey(KEY).findCurrent()).as("object that a client has deleted").isNull();
    settings.clearStandby();
    logSettings();
    runExpiry();
    assertThat(readKey("other").findNewest()).isNull();
  }

  @Test
  void recoversNoObjectWhoseOverwriteHasExpired() {
    stream.source.putObject(KEY, 1);
    promoteStandby(createRule().setSizeGreaterThan(1).setExpirationDays(1));
    putObject(2);

    assertThat(runExpiry()).isOne();
    recoverVersions();

    assertThat(readKey(KEY).findCurrent()).as("object that a client has overwritten").isNull();
  }

  @Test
  void recoversNoNullVersionWhoseNoncurrentOverwriteHasExpired() {
    long lostVersion = stream.source.putObject(KEY, 1).getVersion();
    promoteStandby(createRule().setNoncurrentDays(1));
    putObject(2);
    settings.setVersioning(VERSIONING_STATE_ENABLED);
    logSettings();
    putObject(3);

    assertThat(runExpiry()).isOne();
    recoverVersions();

    assertThat(readKey(KEY).findByNumber(lostVersion)).isNull();
  }

  @Test
  void recoversNoVersionAgainAfterItsExpiry() {
    stream.source.putObject(KEY, 1);
    promoteStandby(createRule().setExpirationDays(1));
    recoverVersions();

    assertThat(runExpiry()).isOne();
    recoverVersions();

    assertThat(readKey(KEY).findCurrent()).isNull();
  }

  @Test
  void recoversAnOverwriteOfAnObjectThatHasExpired() {
    stream.source.putObject(KEY, 2);
    stream.attach(1);
    stream.catchUp();
    stream.source.putObject(KEY, 1);
    promoteStandby(createRule().setSizeGreaterThan(1).setExpirationDays(1));

    assertThat(runExpiry()).isOne();
    recoverVersions();

    assertThat(readKey(KEY).findCurrent().getInfo().getSize()).isOne();
  }

  private static LifecycleRule.Builder createRule() {
    return LifecycleRule.newBuilder().setIsEnabled(true);
  }

  private void promoteStandby(LifecycleRule.Builder rule) {
    settings.setMinimumNumber(1L << 51).getLifecycleBuilder().addRules(rule);
    settings.getStandbyBuilder().getAbandonmentBuilder().setHasDisjointNumbers(true);
    logSettings();
  }

  private void logSettings() {
    settings.setGeneration(settings.getGeneration() + 1);
    shard.applyCommand(
        Command.newBuilder()
            .setSetBucketSettings(
                SetBucketSettings.newBuilder().setBucketId(BUCKET_ID).setSettings(settings)));
  }

  private void putObject(int size) {
    shard.applyWrite(shard.createWrite(BUCKET_ID).setPutObject(shard.createPut(KEY, size)));
  }

  private void deleteKey(String key) {
    Write.Builder write = shard.createWrite(BUCKET_ID);
    write.getDeleteObjectsBuilder().addObjectsBuilder().setKey(key);
    shard.applyWrite(write);
  }

  /** Returns the number of versions that expire within three days. */
  private int runExpiry() {
    shard.nowMillis += 3 * DAY_MILLIS;
    ExpireObjects page =
        new ExpiryScanner(BUCKET_ID, DAY_MILLIS, shard.nowMillis, 100, 100)
            .scanPage(shard.store, ExpireObjects.getDefaultInstance())
            .orElseThrow()
            .command();
    return shard.applyCommand(Command.newBuilder().setExpireObjects(page)).getExpiredCount();
  }

  private void recoverVersions() {
    var command = StandbyCommand.newBuilder().setBucketId(BUCKET_ID);
    command.getRecoveryBuilder().addAllUpdates(stream.exportVersions());
    assertThat(shard.applyCommand(Command.newBuilder().setStandby(command)).getStatus())
        .isEqualTo(IndexStatus.INDEX_STATUS_OK);
  }

  private KeyRows readKey(String key) {
    return KeyRows.read(shard.store, BUCKET_ID, key);
  }
}

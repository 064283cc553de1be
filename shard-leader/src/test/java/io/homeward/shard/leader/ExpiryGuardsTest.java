package io.homeward.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.LifecycleRule;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The states in which a leader must not apply a lifecycle rule that is due. */
class ExpiryGuardsTest {
  private final SimulatedIndex cluster = new SimulatedIndex();
  private final SimulatedIndex.Client client = cluster.new Client(6);

  @BeforeEach
  void putObject() {
    client.put("key", "clip");
  }

  @Test
  void expiresOnlyWhileTheClocksAgree() {
    cluster.scheduler.setClocksAgree(false);
    addDueRule();
    assertThat(client.awaitReleasedBytes()).isZero();

    cluster.scheduler.setClocksAgree(true);
    cluster.scheduler.runFor(Duration.ofSeconds(5));

    assertThat(client.awaitReleasedBytes()).isPositive();
  }

  @Test
  void expiresOnlyWhileTheLeaseOfTheBucketIsHeld() {
    changeSettings(settings -> settings.setGeneration(5).getStandbyBuilder().setLeaseAttachment(1));
    addDueRule();
    assertThat(client.awaitReleasedBytes()).isZero();

    cluster.view.setConfirmed(true);
    cluster.scheduler.runFor(Duration.ofSeconds(5));

    assertThat(client.awaitReleasedBytes()).isPositive();
  }

  private void addDueRule() {
    changeSettings(
        settings ->
            settings
                .setGeneration(9)
                .getLifecycleBuilder()
                .addRules(
                    LifecycleRule.newBuilder().setIsEnabled(true).setExpirationDateMillis(0)));
  }

  private void changeSettings(Consumer<BucketSettings.Builder> change) {
    cluster.view.update(map -> change.accept(map.getBucketsBuilder(0).getSettingsBuilder()));
    cluster.scheduler.runFor(Duration.ofSeconds(10));
  }
}

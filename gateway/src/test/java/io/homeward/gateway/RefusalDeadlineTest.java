package io.homeward.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.gateway.common.GatewaySettings;
import io.homeward.objectapi.ObjectStoreException.Reason;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The home region falls silent at an upload's last byte (P3). Times are virtual, and so exact. */
class RefusalDeadlineTest {
  private final GatewayFixture fixture = new GatewayFixture(GatewaySettings.DEFAULTS, 1);

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 100, 150, 200, 250, 300, 350, 400, 450})
  void refusesStalledUploadJustWithinFiveSecondsAtEveryPhaseOfTheCheck(int phaseMillis) {
    fixture.scheduler.runFor(Duration.ofMillis(phaseMillis));
    pauseOtherNodes(Duration.ofMinutes(1));
    fixture.index.silentSinceNanos = fixture.scheduler.getNanoTime();
    var put = fixture.startPut("key", new byte[20_000]);

    fixture.scheduler.runFor(Duration.ofSeconds(4));
    assertThat(put).as("an election may still end").isNotDone();
    fixture.scheduler.runFor(Duration.ofMillis(800));

    assertThat(put).as("200 ms are left for the answer to arrive").isDone();
    assertThat(fixture.awaitFailure(put)).isEqualTo(Reason.UNAVAILABLE);
  }

  @Test
  void chargesSlowSyncToTheCommit() {
    pauseOtherNodes(Duration.ofSeconds(3));

    fixture.putObject("key", new byte[20_000]);

    assertThat(fixture.index.lastElapsed).isGreaterThanOrEqualTo(Duration.ofSeconds(3));
  }

  private void pauseOtherNodes(Duration duration) {
    for (int nodeId = GatewayFixture.GATEWAY_NODE_ID + 1;
        nodeId <= GatewayFixture.LAST_NODE_ID;
        nodeId++) {
      fixture.processes.get(nodeId).pause(duration);
    }
  }
}

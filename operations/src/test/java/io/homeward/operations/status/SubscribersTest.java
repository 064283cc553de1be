package io.homeward.operations.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cluster.notification.NotificationTargets;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.RegionState;
import java.util.List;
import org.junit.jupiter.api.Test;

class SubscribersTest {
  private final ClusterMap.Builder map = TestMaps.createMap(5, 1, "sin", "usw").toBuilder();

  @Test
  void reportsALostFormerHomeUntilTheNextAttachment() {
    long targetId = NotificationTargets.computeId("transcoder");
    map.addNotificationTargetsBuilder().setId(targetId).setName("transcoder");
    BucketSettings.Builder settings = map.getBucketsBuilder(0).getSettingsBuilder();
    settings.addSubscribersBuilder().setId(targetId).getEventsBuilder().setBucketName("clips");
    NotificationTargets.recordFormerHome(settings, "usw");
    NotificationTargets.forgetLostHomes(settings, "transcoder", new ClusterSnapshot(map.build()));
    assertThat(listWarnings()).isEmpty();

    map.getRegionsBuilder(1).setState(RegionState.REGION_STATE_LOST);
    assertThat(listWarnings()).singleElement().asString().contains("region=usw", "--backfill");

    NotificationTargets.forgetLostHomes(settings, "transcoder", new ClusterSnapshot(map.build()));
    assertThat(listWarnings()).isEmpty();
  }

  private List<String> listWarnings() {
    return Subscribers.listWarnings(
        Subscribers.mergeAnswers(new ClusterSnapshot(map.build()), List.of()));
  }
}

package io.homeward.shard.leader;

import static io.homeward.shard.leader.SimulatedIndex.BUCKET;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.object.ObjectInfo;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ModificationDateTest {
  private final SimulatedIndex cluster = new SimulatedIndex();
  private final SimulatedIndex.Client client = cluster.new Client(6);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void marksExactlyTheVersionsThatShareASecond(boolean deletesBetweenPuts) {
    ObjectInfo previous = client.put("key", "first");
    int ambiguousCount = 0;
    for (int i = 0; i < 20; i++) {
      if (deletesBetweenPuts) {
        deleteObject();
      }
      ObjectInfo current = client.put("key", "version " + i);

      assertThat(cluster.scheduler.await(client.startLookup("key")).getInfo()).isEqualTo(current);
      assertThat(current.getIsDateAmbiguous())
          .isEqualTo(
              current.getLastModifiedMillis() / 1000 == previous.getLastModifiedMillis() / 1000);
      ambiguousCount += current.getIsDateAmbiguous() ? 1 : 0;
      previous = current;
    }
    assertThat(ambiguousCount).isBetween(1, 19);
  }

  @Test
  void aCloseReturnsTheLatestDateOfTheDeletedObjects() {
    long modifiedMillis = client.put("key", "content").getLastModifiedMillis();
    deleteObject();

    var close =
        client
            .router
            .getShardControl()
            .closeBucket(cluster.getShardId("key"), BUCKET.bucketId(), 1);

    assertThat(cluster.scheduler.await(close)).isEqualTo(modifiedMillis);
  }

  @Test
  void datesNoObjectBeforeTheMinimumOfItsBucket() {
    long minimumMillis = client.put("key", "content").getLastModifiedMillis() + 30_000;
    cluster.view.update(map -> map.getBucketsBuilder(0).setMinimumDateMillis(minimumMillis));

    ObjectInfo early = client.put("key", "content");
    cluster.scheduler.runFor(Duration.ofSeconds(31));
    ObjectInfo late = client.put("key", "content");

    assertThat(early.getLastModifiedMillis()).isEqualTo(minimumMillis);
    assertThat(early.getIsDateAmbiguous()).isTrue();
    assertThat(late.getLastModifiedMillis()).isGreaterThan(minimumMillis);
    assertThat(late.getIsDateAmbiguous()).isFalse();
  }

  private void deleteObject() {
    var deletes = List.of(DeleteObject.newBuilder().setKey("key").build());
    cluster.scheduler.await(client.index.deleteObjects(client.sessionId, BUCKET, deletes));
  }
}

package io.homeward.shard.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.rpc.TrafficClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardRouteTest {
  /** Release 0.3.0 closes a connection of an unknown class, and only CONTROL has datagrams. */
  @ParameterizedTest
  @CsvSource({"4,sin,0,LOOKUP", "3,sin,0,CONTROL", "4,usw,0,CONTROL", "4,usw,1000,READ"})
  void givesOnlyLookupsAtHomeTheirOwnClass(
      int featureVersion, String readerRegion, int maxInlineBytes, TrafficClass expected) {
    Shard.Builder shard = Shard.newBuilder().setId(1).setHomeRegion("sin");
    shard.getPlacementBuilder().addVoterNodeIds(1);
    var route = new ShardRoute(shard.build(), /* health= */ null, /* queueDelays= */ null);
    route.followMap(shard.build(), featureVersion);
    var builder = ShardRequest.newBuilder();
    builder
        .getQueryBuilder()
        .getLookupBuilder()
        .setReaderRegion(readerRegion)
        .setMaxInlineBytes(maxInlineBytes);
    ShardRequest request = builder.build();

    assertThat(route.selectTrafficClass(request, RequestClass.classify(request)))
        .isEqualTo(expected);
  }
}

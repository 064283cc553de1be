package io.homeward.shard.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.rpc.TrafficClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardRouteTest {
  /** Only CONTROL has datagrams. */
  @ParameterizedTest
  @CsvSource({"sin,0,LOOKUP", "usw,0,CONTROL", "usw,1000,READ"})
  void givesOnlyLookupsAtHomeTheirOwnClass(
      String readerRegion, int maxInlineBytes, TrafficClass expected) {
    Shard.Builder shard = Shard.newBuilder().setId(1).setHomeRegion("sin");
    shard.getPlacementBuilder().addVoterNodeIds(1);
    var route = new ShardRoute(shard.build(), /* health= */ null, /* queueDelays= */ null);
    route.followMap(shard.build());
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

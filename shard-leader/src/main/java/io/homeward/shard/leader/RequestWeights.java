package io.homeward.shard.leader;

import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.index.ShardResponse;
import io.homeward.rpc.Envelope;

/**
 * Estimates what a request costs its leader's node, in multiples of a commit or a cached lookup.
 */
final class RequestWeights {
  private static final int LISTING_WEIGHT = 250;
  private static final int PAYLOAD_BYTES_PER_REQUEST = 16 << 10;

  private RequestWeights() {}

  static int estimateWeight(ShardRequest request, Envelope<ShardResponse> response) {

    return (request.getQuery().hasList() ? LISTING_WEIGHT : 1)
        + response.payload().readableBytes() / PAYLOAD_BYTES_PER_REQUEST;
  }
}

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

  /** A query that takes this long has waited for a disk, which spread leaders would not share. */
  private static final int QUERY_MICROS_PER_REQUEST = 4000;

  /** Keeps a few requests that waited for an election from counting as load. */
  private static final int MAX_WAIT_WEIGHT = 10;

  private RequestWeights() {}

  static int estimateWeight(ShardRequest request, Envelope<ShardResponse> response) {
    if (!request.hasQuery()) {
      return 1;
    }
    return (request.getQuery().hasList() ? LISTING_WEIGHT : 1)
        + response.payload().readableBytes() / PAYLOAD_BYTES_PER_REQUEST
        + Math.min(
            response.message().getServiceMicros() / QUERY_MICROS_PER_REQUEST, MAX_WAIT_WEIGHT);
  }
}

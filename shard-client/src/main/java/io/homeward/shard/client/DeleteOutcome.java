package io.homeward.shard.client;

import io.homeward.protocol.index.DeleteResult;
import io.homeward.protocol.index.IndexStatus;

/**
 * What a shard answered for one key of a delete. {@code result} is empty in an unversioned bucket.
 */
public record DeleteOutcome(IndexStatus status, DeleteResult result) {
  public DeleteOutcome(IndexStatus status) {
    this(status, DeleteResult.getDefaultInstance());
  }
}

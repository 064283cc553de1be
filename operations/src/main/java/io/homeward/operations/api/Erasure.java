package io.homeward.operations.api;

import java.util.List;

/**
 * The progress of {@code homeward erase}, and at its end the receipt.
 *
 * @param step what it is doing or waiting for, or empty once it has finished
 * @param startedAt everything that was deleted before this time is covered
 * @param isComplete whether it has finished, and reached everything
 */
public record Erasure(
    String id,
    String step,
    String startedAt,
    String finishedAt,
    boolean isComplete,
    int shardCount,
    long indexReplicaCount,
    long rewrittenExtentCount,
    List<String> reachedNodes,
    List<Unreached> unreached) {

  /** The first call with an {@code id} starts an erasure, and the others ask about it. */
  public record Request(String id) {}

  /** A node, shard or copy of the index that may still hold deleted objects. */
  public record Unreached(String name, String reason) {}
}

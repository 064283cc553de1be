package io.homeward.storage.copy;

import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.storage.ExtentLocation;
import io.homeward.protocol.storage.Layout;
import io.homeward.protocol.storage.Replica;
import io.homeward.storage.Placements;
import io.homeward.storage.StorageClient;
import io.homeward.storage.StorageException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Asks the replicas of an open extent how long a prefix they can deliver. */
final class OpenPrefixProbe {
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(2);

  private final StorageClient client;
  private final Scheduler scheduler;
  private final ExtentLocation extent;
  private final Map<Integer, Long> lengthsByCodeIndex = new TreeMap<>();

  OpenPrefixProbe(StorageClient client, Scheduler scheduler, ExtentLocation extent) {
    this.client = client;
    this.scheduler = scheduler;
    this.extent = extent;
  }

  /** Returns the prefix in each replica's own bytes, in whole cells if the extent is coded. */
  CompletableFuture<Long> findReplicaLength() {
    List<CompletableFuture<Void>> answers = new ArrayList<>();
    for (Replica replica : extent.getPlacement().getReplicasList()) {
      answers.add(
          client
              .inspectReplicas(
                  replica.getNodeId(),
                  List.of(Placements.createKey(extent.getExtentId(), replica.getReplicaId())),
                  /* verify= */ false)
              .thenAccept(
                  found ->
                      lengthsByCodeIndex.merge(
                          replica.getCodeIndex(),
                          found.isEmpty() ? 0 : found.getFirst().getLength(),
                          Math::max)));
    }
    return CompletableFuture.anyOf(
            Futures.collectAll(answers), Futures.sleep(scheduler, ANSWER_TIMEOUT))
        .handle((_, _) -> selectLength());
  }

  private long selectLength() {
    Layout layout = extent.getPlacement().getLayout();
    int requiredCount = Placements.getRequiredReplicaCount(layout);
    if (lengthsByCodeIndex.size() < requiredCount) {
      throw new StorageException(
          StorageException.Reason.SOURCE_UNREACHABLE,
          0,
          "Only %d of requiredCount=%d replicas of extentId=%d answered"
              .formatted(lengthsByCodeIndex.size(), requiredCount, extent.getExtentId()));
    }
    return Placements.getCoveredLength(layout, lengthsByCodeIndex);
  }
}

package io.homeward.shard.leader.changes;

import io.homeward.consensus.ReplicatedGroup;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.Subscription;
import io.homeward.shard.leader.ShardLoop;
import io.homeward.shard.leader.standby.StandbySink;
import io.homeward.shard.state.SubscriptionId;
import java.util.Optional;

/** Selects the sink for each kind of subscriber. */
public final class ChangeSinks {
  private ChangeSinks() {}

  /** Notification targets have an {@link EventDelivery} instead of a sink. */
  public static Optional<ChangeSink> createSink(
      Shard shard,
      ShardLoop loop,
      ReplicatedGroup<Command, CommandResult> group,
      Subscription subscription) {
    return switch (subscription.getSubscriber().getKindCase()) {
      case STANDBY_BUCKET_ID ->
          Optional.of(
              new StandbySink(
                  shard,
                  SubscriptionId.of(subscription),
                  loop.router(),
                  group,
                  loop.standbyWindows()));
      case EVENTS, KIND_NOT_SET -> Optional.empty();
    };
  }
}

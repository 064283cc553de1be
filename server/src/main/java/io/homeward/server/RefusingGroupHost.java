package io.homeward.server;

import com.google.protobuf.MessageLite;
import io.homeward.common.Scheduler;
import io.homeward.consensus.GroupHost;
import io.homeward.consensus.GroupOptions;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.consensus.StateMachine;

/** The group host of a node without the index role, which then never loads RocksDB or JRaft. */
final class RefusingGroupHost implements GroupHost {
  @Override
  public <C extends MessageLite, R> ReplicatedGroup<C, R> openGroup(
      GroupOptions options, Scheduler scheduler, StateMachine<C, R> stateMachine) {
    throw new IllegalStateException(
        "The cluster map places groupId=%d here, but node.roles lacks index"
            .formatted(options.groupId()));
  }
}

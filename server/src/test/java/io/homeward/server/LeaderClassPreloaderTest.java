package io.homeward.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LeaderClassPreloaderTest {
  @Test
  void loadsClassesOfElectionAndOfLeaderServices() {
    assertThat(LeaderClassPreloader.loadClasses())
        .contains(
            "com.alipay.sofa.jraft.core.Replicator",
            "io.homeward.consensus.jraft.FollowerStream",
            "io.homeward.protocol.index.CommandResult$Builder",
            "io.homeward.shard.leader.catalog.CatalogLeader");
  }
}

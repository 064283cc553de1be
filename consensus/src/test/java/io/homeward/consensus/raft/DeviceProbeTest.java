package io.homeward.consensus.raft;

import static io.homeward.consensus.raft.RaftTestCluster.FIVE_NODES;
import static io.homeward.consensus.raft.RaftTestCluster.awaitWithTimeout;

import io.homeward.common.Scheduler;
import io.homeward.consensus.ConsensusSettings;
import io.homeward.consensus.GroupOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeviceProbeTest {
  @Test
  void aHungDeviceOfTheRowsIsAFaultAlthoughTheLogWorks(
      @TempDir Path directory, @TempDir Path logDirectory)
      throws IOException, InterruptedException {
    List<Path> fifos = List.of(directory.resolve(DeviceProbe.FILE_NAME));
    Fifos.createFifos(fifos);
    var settings =
        new ConsensusSettings(
            Duration.ofMillis(500),
            Duration.ZERO,
            16 << 10,
            8 << 20,
            1 << 20,
            Optional.of(logDirectory));
    var network = new LoopbackNetwork();
    LoopbackNetwork.Node node = network.startNode(1, directory, settings, _ -> {});
    try {
      Scheduler scheduler = node.loops().getScheduler(1);
      var group =
          node.host()
              .openGroup(new GroupOptions(1, FIVE_NODES, true), scheduler, new ListStateMachine());
      Callable<String> readFault =
          () -> CompletableFuture.supplyAsync(group::findDiskFault, scheduler).join().orElse("");

      try {
        awaitWithTimeout().until(readFault, fault -> fault.contains("index's rows"));
      } finally {
        Fifos.deleteFifos(fifos);
      }

      awaitWithTimeout().until(readFault, String::isEmpty);
    } finally {
      network.stopNode(node);
    }
  }
}

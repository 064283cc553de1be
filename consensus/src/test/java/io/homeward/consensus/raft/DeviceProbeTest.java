package io.homeward.consensus.raft;

import static io.homeward.consensus.raft.RaftTestCluster.FIVE_NODES;
import static io.homeward.consensus.raft.RaftTestCluster.awaitWithTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.common.Scheduler;
import io.homeward.consensus.ConsensusSettings;
import io.homeward.consensus.GroupOptions;
import io.homeward.consensus.disk.FileDamage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

class DeviceProbeTest {
  @Test
  void aHungDeviceOfTheRowsIsAFaultAlthoughTheLogWorks(
      @TempDir Path directory, @TempDir Path logDirectory) throws Throwable {
    List<Path> fifos = List.of(directory.resolve(DeviceProbe.FILE_NAME));
    Fifos.createFifos(fifos);

    assertFaultUntilRepair(directory, logDirectory, () -> Fifos.deleteFifos(fifos));
  }

  @Test
  void lastingIoErrorsOnTheDeviceOfTheRowsAreAFault(
      @TempDir Path directory, @TempDir Path logDirectory) throws Throwable {
    Path probeFile = Files.createFile(directory.resolve(DeviceProbe.FILE_NAME));
    FileDamage.makeUnreadable(probeFile);

    assertFaultUntilRepair(directory, logDirectory, () -> FileDamage.restoreFile(probeFile));
  }

  private static void assertFaultUntilRepair(Path directory, Path logDirectory, Executable repair)
      throws Throwable {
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
        assertThat(group.isDiskUnusable()).isTrue();
      } finally {
        repair.execute();
      }

      awaitWithTimeout().until(readFault, String::isEmpty);
      assertThat(group.isDiskUnusable()).isFalse();
    } finally {
      network.stopNode(node);
    }
  }
}

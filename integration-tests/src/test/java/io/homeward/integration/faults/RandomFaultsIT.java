package io.homeward.integration.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.bench.BenchTarget;
import io.homeward.bench.workload.CheckedWorkload;
import io.homeward.bench.workload.WorkloadOptions;
import io.homeward.bench.workload.WorkloadResult;
import io.homeward.cli.ClusterFile;
import io.homeward.integration.faults.RandomFaults.Fault;
import io.homeward.integration.harness.TestCluster;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Injects random faults under load and checks the recorded history. By default each kind of fault
 * occurs once. For a longer run with another schedule:
 *
 * <pre>bin/test RandomFaultsIT -Dfaults.count=100 -Dfaults.seed=$RANDOM \
 *     -Djunit.jupiter.execution.timeout.default=2h</pre>
 */
class RandomFaultsIT {
  private static final long SEED = Long.getLong("faults.seed", 1);
  private static final long HOME_LINK_SEED = 10;
  private static final int FAULT_COUNT =
      Integer.getInteger("faults.count", RandomFaults.Kind.values().length);
  private static final int STEPS_PER_SECOND = Integer.getInteger("faults.rate", 20);

  /** The short delays make reclamation and repair run between and during the faults. */
  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(
          "--set", "extents.grace_period=5s",
          "--set", "extents.repair_delay=5s",
          "--set", "extents.session_timeout=10s");

  private final List<CheckedWorkload> workloads = new ArrayList<>();

  @AfterEach
  void stopLoad() {
    workloads.forEach(CheckedWorkload::close);
  }

  @Test
  void keepsEveryPromise() throws InterruptedException {
    checkPromisesUnderFaults(SEED);
  }

  @Test
  void keepsEveryPromiseWhenHomeLinksAreCut() throws InterruptedException {
    assertThat(checkPromisesUnderFaults(HOME_LINK_SEED))
        .filteredOn(fault -> fault.targets().contains("sin"))
        .map(Fault::kind)
        .contains(RandomFaults.Kind.PARTITION, RandomFaults.Kind.ONE_WAY_PARTITION);
  }

  /** Returns the faults that it injected. */
  private List<Fault> checkPromisesUnderFaults(long seed) throws InterruptedException {
    var faults = new RandomFaults(cluster, seed);
    List<Fault> injected = new ArrayList<>();
    startWorkload();
    faults.copyDisks();

    for (int number = 1; number <= FAULT_COUNT; number++) {
      Fault fault = faults.injectNext();
      System.out.printf("%s faults.seed=%d, fault %d: %s%n", Instant.now(), seed, number, fault);
      injected.add(fault);
      Thread.sleep(faults.drawDurationMillis());
      fault.recovery().run();
      workloads.getLast().awaitAcknowledgedWrites(20);
      if (fault.losesDisks()) {
        // Losing more disks before the repair has ended would exceed the promise.
        waitForRepair();
        startWorkload();
      }
    }

    waitForRepair();
    for (CheckedWorkload workload : workloads) {
      WorkloadResult result = workload.finish();
      System.out.println(result.countOutcomes());
      result.assertConsistent();
    }
    return injected;
  }

  private void startWorkload() {
    BenchTarget target =
        BenchTarget.readClusterFile(cluster.getDirectory().resolve(ClusterFile.NAME));
    workloads.add(
        CheckedWorkload.start(target, WorkloadOptions.DEFAULTS.withRate(STEPS_PER_SECOND)));
    workloads.getLast().awaitAcknowledgedWrites(20);
  }

  /** Stops the load first, because only then can the backlog and the leaked bytes reach zero. */
  private void waitForRepair() {
    workloads.getLast().stopLoad();
    cluster.waitUntilReady();
    cluster.waitForHealthyGroups();
    cluster.waitForDrain();
    cluster.waitForCleanFsck();
  }
}

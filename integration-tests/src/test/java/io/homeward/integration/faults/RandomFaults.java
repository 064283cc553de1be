package io.homeward.integration.faults;

import io.homeward.integration.harness.TestCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Injects faults of which each stays within the promise: at most two disks are lost at a time. */
final class RandomFaults {
  private static final List<String> REGIONS = List.of("sin", "usw", "fra");

  enum Kind {
    KILL,
    PAUSE,
    WIPE,
    OLD_DISK,
    PARTITION,
    ONE_WAY_PARTITION,
    KILL_REGION,
    SLOW_LINK_AND_KILL
  }

  /** An injected fault, and how to end it. */
  record Fault(Kind kind, List<String> targets, Runnable recovery) {
    boolean losesDisks() {
      return kind == Kind.WIPE || kind == Kind.OLD_DISK;
    }

    @Override
    public String toString() {
      return kind + " " + targets;
    }
  }

  private final TestCluster cluster;
  private final Random random;
  private final List<Kind> remainingKinds = new ArrayList<>();
  private final Map<String, Path> oldDisks = new HashMap<>();

  RandomFaults(TestCluster cluster, long seed) {
    this.cluster = cluster;
    random = new Random(seed);
  }

  /** Copies the disks that a later {@link Kind#OLD_DISK} brings back. */
  void copyDisks() {
    for (String name : pickNodePair()) {
      oldDisks.put(name, cluster.copyDataDirectory(name));
    }
  }

  /** Injects a fault. Every kind occurs once, in random order, before any occurs again. */
  Fault injectNext() {
    if (remainingKinds.isEmpty()) {
      Collections.addAll(remainingKinds, Kind.values());
      Collections.shuffle(remainingKinds, random);
    }
    Kind kind = remainingKinds.removeLast();
    String[] nodes =
        kind == Kind.OLD_DISK ? oldDisks.keySet().toArray(String[]::new) : pickNodePair();
    List<String> regions = shuffle(REGIONS);
    String first = regions.get(0);
    String second = regions.get(1);
    return switch (kind) {
      case KILL -> {
        cluster.kill(nodes);
        yield new Fault(kind, List.of(nodes), () -> cluster.start(nodes));
      }
      case PAUSE -> {
        cluster.pause(nodes);
        yield new Fault(kind, List.of(nodes), () -> cluster.resume(nodes));
      }
      case WIPE -> {
        List.of(nodes).forEach(cluster::wipe);
        yield new Fault(kind, List.of(nodes), () -> cluster.start(nodes));
      }
      case OLD_DISK -> {
        oldDisks.forEach(cluster::restoreDataDirectory);
        oldDisks.clear();
        yield new Fault(
            kind,
            List.of(nodes),
            () -> {
              cluster.start(nodes);
              copyDisks();
            });
      }
      case PARTITION -> {
        cluster.partition(first, second);
        yield new Fault(kind, List.of(first, second), cluster::heal);
      }
      case ONE_WAY_PARTITION -> {
        cluster.partitionOneWay(first, second);
        yield new Fault(kind, List.of(first, second), cluster::heal);
      }
      case KILL_REGION -> {
        cluster.kill(first);
        yield new Fault(kind, List.of(first), () -> cluster.start(first));
      }
      case SLOW_LINK_AND_KILL -> {
        cluster.setBandwidth("usw", "sin", "5Mbps");
        cluster.kill(nodes);
        yield new Fault(
            kind,
            List.of(nodes),
            () -> {
              cluster.start(nodes);
              cluster.setBandwidth("usw", "sin", "1Gbps");
            });
      }
    };
  }

  /** Returns how long a fault lasts: sometimes below and sometimes above each timeout. */
  long drawDurationMillis() {
    return random.nextLong(500, 8_000);
  }

  /**
   * Returns two nodes of one region, where they share the most data. Half are in the home region.
   */
  private String[] pickNodePair() {
    String region = random.nextBoolean() ? "sin" : REGIONS.get(random.nextInt(1, REGIONS.size()));
    return shuffle(cluster.listNodeNames(region)).subList(0, 2).toArray(String[]::new);
  }

  private List<String> shuffle(List<String> names) {
    List<String> shuffled = new ArrayList<>(names);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }
}

package io.homeward.cli.dev;

import static com.google.common.base.Preconditions.checkArgument;
import static io.homeward.cli.dev.DevState.HOME_REGION;
import static java.util.Objects.requireNonNullElse;

import io.homeward.bench.UnitConverters.ToBitsPerSecond;
import io.homeward.bench.UnitConverters.ToBytes;
import io.homeward.cli.topology.Topology;
import io.homeward.common.Units;
import io.homeward.server.config.NodeRole;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The shape and conditions of a local cluster. */
final class StartOptions {
  private static final int DEFAULT_BASE_PORT = 9100;
  private static final int MAX_NODES_PER_REGION = 100;
  private static final List<String> DEFAULT_REGIONS = List.of(HOME_REGION, "usw", "fra");
  private static final long MIN_CAPACITY_BYTES = 64L << 20;
  private static final long MIN_MEMORY_BYTES = 256L << 20;

  @Mixin private SettingsOption settingsOption;

  @Option(
      names = "--base-port",
      paramLabel = "N",
      description =
          "The first port; 30 nodes need 100 ports (default: the last one used, or 9100).")
  private @Nullable Integer basePort;

  @Option(
      names = "--link-bandwidth",
      paramLabel = "RATE",
      defaultValue = "1Gbps",
      converter = ToBitsPerSecond.class,
      description = "The bandwidth of each link and direction (default: 1Gbps).")
  private long linkBitsPerSecond;

  @Option(
      names = "--nearby-capacity",
      paramLabel = "SIZE",
      converter = ToBytes.class,
      description = "Disk space per storage node outside the home region (default: the disk's).")
  private @Nullable Long nearbyCapacityBytes;

  @Option(
      names = "--nodes-per-region",
      paramLabel = "N",
      description = "At least 5, the default. A later start can add nodes, but removes none.")
  private int nodesPerRegion = Topology.VOTER_COUNT;

  @Option(
      names = "--home-nodes",
      paramLabel = "N",
      description = "Nodes in the home region (default: --nodes-per-region).")
  private @Nullable Integer homeNodeCount;

  @Option(
      names = "--index-nodes",
      paramLabel = "N",
      description = "Nodes with the index role per home region (default: all).")
  private int indexNodeCount = MAX_NODES_PER_REGION;

  @Option(
      names = "--regions",
      paramLabel = "NAME",
      split = ",",
      description = "The regions; sin is the home (default: sin,usw,fra).")
  private @Nullable List<String> regions;

  @Option(
      names = "--index-regions",
      paramLabel = "NAME",
      split = ",",
      description = "More regions with index nodes, which can then be a bucket's home.")
  private List<String> indexRegions = List.of();

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "Index shards per home region, fixed at the first start (default: 4).")
  private @Nullable Integer shardCount;

  @Option(names = "--https", description = "Serves HTTPS, with a certificate from DIR/ca.crt.")
  private boolean isHttps;

  @Option(
      names = "--node-memory",
      paramLabel = "SIZE",
      defaultValue = "1GiB",
      converter = ToBytes.class,
      description = "The limit of each node's heap plus direct memory (default: 1GiB).")
  private long nodeMemoryBytes;

  /** Keeps the nodes, ports and shards of the {@code previous} start; all else is reset. */
  DevState createState(Optional<DevState> previous) {
    checkMinimum("--node-memory", nodeMemoryBytes, MIN_MEMORY_BYTES);
    Optional<DevState.Parameters> kept = previous.map(DevState::parameters);
    var parameters =
        new DevState.Parameters(
            requireNonNullElse(
                basePort, kept.map(DevState.Parameters::basePort).orElse(DEFAULT_BASE_PORT)),
            requireNonNullElse(
                shardCount,
                kept.map(DevState.Parameters::shardCount).orElse(Topology.DEFAULT_SHARD_COUNT)),
            isHttps,
            nodeMemoryBytes,
            linkBitsPerSecond);
    var state =
        new DevState(
            DevState.FORMAT_VERSION,
            parameters,
            previous.map(DevState::nodes).orElse(List.of()),
            Map.of());
    if (nearbyCapacityBytes != null) {
      checkMinimum("--nearby-capacity", nearbyCapacityBytes, MIN_CAPACITY_BYTES);
      state =
          state.withSettings(
              Map.of(
                  DevTopology.NEARBY_SCOPE + ":storage.capacity_bytes",
                  nearbyCapacityBytes.toString()));
    }
    return addNodes(state.withSettings(settingsOption.getValues()));
  }

  private DevState addNodes(DevState initial) {
    int homeCount = requireNonNullElse(homeNodeCount, nodesPerRegion);
    checkNodeCount("--nodes-per-region", nodesPerRegion);
    checkNodeCount("--home-nodes", homeCount);
    checkNodeCount("--index-nodes", indexNodeCount);
    List<String> allRegions = new ArrayList<>(List.of(HOME_REGION));
    allRegions.addAll(
        requireNonNullElse(
            regions, initial.nodes().isEmpty() ? DEFAULT_REGIONS : initial.listRegions()));
    checkArgument(
        allRegions.containsAll(indexRegions),
        "--index-regions=%s names a region that is not in --regions",
        indexRegions);
    DevState state = initial;
    for (String region : allRegions) {
      boolean isHome = region.equals(HOME_REGION);
      while (state.countNodes(region) < (isHome ? homeCount : nodesPerRegion)) {
        boolean hasIndex =
            (isHome || indexRegions.contains(region)) && state.countNodes(region) < indexNodeCount;
        state = state.withNewNode(region, NodeRole.getDefaults(hasIndex));
      }
    }
    return state;
  }

  private static void checkNodeCount(String option, int count) {
    checkArgument(
        count >= Topology.VOTER_COUNT && count <= MAX_NODES_PER_REGION,
        "%s=%s must be from %s to %s",
        option,
        count,
        Topology.VOTER_COUNT,
        MAX_NODES_PER_REGION);
  }

  private static void checkMinimum(String option, long bytes, long minimumBytes) {
    checkArgument(
        bytes >= minimumBytes,
        "%s=%s must be at least %sMiB",
        option,
        Units.formatSize(bytes),
        minimumBytes >> 20);
  }
}

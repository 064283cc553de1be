package io.homeward.cli.dev;

import static com.google.common.base.Preconditions.checkArgument;

import io.homeward.bench.UnitConverters.ToBitsPerSecond;
import io.homeward.bench.UnitConverters.ToDuration;
import io.homeward.common.Units;
import io.homeward.linksimulator.LinkConditions;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code dev} that change links. */
final class LinkCommands {
  private LinkCommands() {}

  abstract static class RegionPairCommand extends DevSubcommand {
    @Parameters(index = "0", paramLabel = "A", description = "A region.")
    String first;

    @Parameters(index = "1", paramLabel = "B", description = "Another region.")
    String second;
  }

  @Command(name = "link", description = "Changes the link between two regions while it runs.")
  static final class Link extends RegionPairCommand {
    @Option(
        names = "--rtt",
        paramLabel = "DURATION",
        converter = ToDuration.class,
        description = "The round trip, such as 180ms.")
    private @Nullable Duration roundTrip;

    @Option(
        names = "--bandwidth",
        paramLabel = "RATE",
        converter = ToBitsPerSecond.class,
        description = "The bandwidth of each direction, such as 100Mbps.")
    private @Nullable Long bitsPerSecond;

    @Option(names = "--down", description = "Cuts the direct link. Detours remain.")
    private boolean isDown;

    @Option(names = "--up", description = "Restores the direct link.")
    private boolean isUp;

    @Option(names = "--one-way", description = "Applies --down or --up only from A to B.")
    private boolean isOneWay;

    @Mixin private LinkConditionOptions conditionOptions;

    @Override
    String apply(DevCluster cluster) throws IOException {
      cluster.readState().checkLink(first, second);
      checkArgument(!(isDown && isUp), "--down and --up exclude each other");
      checkArgument(!isOneWay || isDown || isUp, "--one-way needs --down or --up");
      DevLinks links = cluster.getLinks();
      LinkConditions conditions = conditionOptions.applyTo(links.getConditions(first, second));
      links.getControl().setConditions(first, second, conditions);
      links.changeLink(first, second, roundTrip, bitsPerSecond);
      if (isDown || isUp) {
        links.getControl().setDown(first, second, isDown);
        if (!isOneWay) {
          links.getControl().setDown(second, first, isDown);
        }
      }
      return "Link %s-%s: %d ms, %s%s%s"
          .formatted(
              first,
              second,
              links.getRoundTrip(first, second).toMillis(),
              Units.formatBitsPerSecond((double) links.getBitsPerSecond(first, second)),
              LinkConditionOptions.describe(conditions),
              links.describeCut(first, second));
    }
  }

  @Command(
      name = "partition",
      description = "Silently drops all traffic between two regions, on detours too.")
  static final class Partition extends RegionPairCommand {
    @Option(names = "--one-way", description = "Drops only the traffic from A to B.")
    private boolean isOneWay;

    @Override
    String apply(DevCluster cluster) throws IOException {
      cluster.readState().checkLink(first, second);
      cluster.getLinks().getControl().partition(first, second);
      if (isOneWay) {
        return "Dropping traffic from %s to %s".formatted(first, second);
      }
      cluster.getLinks().getControl().partition(second, first);
      return "Dropping traffic between %s and %s".formatted(first, second);
    }
  }

  @Command(name = "heal", description = "Ends all partitions.")
  static final class Heal extends DevSubcommand {
    @Override
    String apply(DevCluster cluster) {
      cluster.getLinks().getControl().heal();
      return "All partitions have ended";
    }
  }
}

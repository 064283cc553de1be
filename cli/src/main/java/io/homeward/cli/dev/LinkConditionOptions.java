package io.homeward.cli.dev;

import static java.util.Objects.requireNonNullElse;

import io.homeward.bench.UnitConverters.ToDuration;
import io.homeward.linksimulator.LinkConditions;
import java.math.BigDecimal;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/**
 * The conditions of a link, for {@code dev} and {@code dev link}. An absent option is unchanged.
 */
final class LinkConditionOptions {
  static final class ToFraction implements ITypeConverter<Double> {
    @Override
    public Double convert(String text) {
      if (!text.matches("0|\\d*\\.?\\d+ ?%")) {
        throw new TypeConversionException("'%s' is not a percentage such as 0.5%%".formatted(text));
      }
      return Double.parseDouble(text.replace("%", "")) / 100;
    }
  }

  @Option(
      names = "--loss",
      paramLabel = "PERCENT",
      converter = ToFraction.class,
      description = "Packets lost in each direction of a link, such as 1%%.")
  private @Nullable Double lossFraction;

  @Option(
      names = "--loss-burst",
      paramLabel = "DURATION",
      converter = ToDuration.class,
      description = "Loses packets in bursts of this mean duration; 0 loses them independently.")
  private @Nullable Duration lossBurst;

  @Option(
      names = "--machine-shares",
      negatable = true,
      description = "Gives each node its own queue and a fair share of a link.")
  private @Nullable Boolean hasMachineShares;

  @Option(names = "--block-udp", negatable = true, description = "Drops all UDP on a link.")
  private @Nullable Boolean isUdpBlocked;

  LinkConditions applyTo(LinkConditions current) {
    return new LinkConditions(
        requireNonNullElse(lossFraction, current.lossFraction()),
        lossBurst == null ? current.lossBurstNanos() : lossBurst.toNanos(),
        requireNonNullElse(hasMachineShares, current.perMachineShares()),
        requireNonNullElse(isUdpBlocked, current.udpBlocked()));
  }

  /** Returns the conditions that are set, each after a comma. */
  static String describe(LinkConditions conditions) {
    var text = new StringBuilder();
    if (conditions.lossFraction() > 0) {
      BigDecimal percent = BigDecimal.valueOf(Math.round(conditions.lossFraction() * 1e8), 6);
      text.append(", %s%% loss".formatted(percent.stripTrailingZeros().toPlainString()));
      if (conditions.lossBurstNanos() > 0) {
        text.append(" in bursts of %d ms".formatted(conditions.lossBurstNanos() / 1_000_000));
      }
    }
    text.append(conditions.perMachineShares() ? ", per-machine shares" : "");
    return text.append(conditions.udpBlocked() ? ", UDP blocked" : "").toString();
  }
}

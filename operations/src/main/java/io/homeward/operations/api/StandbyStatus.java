package io.homeward.operations.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/**
 * How far the standby of a bucket is behind. A figure that cannot be determined is null.
 *
 * @param primary the bucket's home region
 * @param standby the standby's region
 * @param state FOLLOWING, SEEDING, DETACHED, FROZEN, UNREACHABLE or PRIMARY_UNREACHABLE
 * @param rowLagSeconds the age of the oldest change that the standby may lack
 * @param awaitedBytes the bytes of the standby's rows that it has yet to copy
 * @param primaryAwaitedBytes after a failover, the bytes that the primary has yet to copy
 * @param byteLagSeconds for how long the standby has awaited its oldest bytes
 * @param rowsCompleteUntil it has the row of every write acknowledged before this time, in ISO 8601
 */
public record StandbyStatus(
    String bucket,
    String primary,
    String standby,
    String state,
    @JsonProperty("row_lag_s") @Nullable Double rowLagSeconds,
    @Nullable Long awaitedBytes,
    @Nullable Long primaryAwaitedBytes,
    @JsonProperty("byte_lag_s") @Nullable Double byteLagSeconds,
    @Nullable String rowsCompleteUntil) {

  /** Asks for a standby of {@code bucket} in the home {@code region}. */
  public record NewStandby(String bucket, String region) {}

  /** Resyncs or removes a standby. {@code acceptDataLoss} may discard what only it has. */
  public record StandbyChange(String bucket, boolean acceptDataLoss) {}

  /** One step of a move to {@code region}, or without one of a failover. See {@link Progress}. */
  public record FailoverStep(
      String bucket, String region, boolean acceptDataLoss, long checkpoint) {}
}

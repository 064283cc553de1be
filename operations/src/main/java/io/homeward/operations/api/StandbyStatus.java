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
 * @param byteLagSeconds for how long it has awaited the oldest of them
 * @param rowsCompleteUntil it has the row of every write acknowledged before this time, in ISO 8601
 */
public record StandbyStatus(
    String bucket,
    String primary,
    String standby,
    String state,
    @JsonProperty("row_lag_s") @Nullable Double rowLagSeconds,
    @Nullable Long awaitedBytes,
    @JsonProperty("byte_lag_s") @Nullable Double byteLagSeconds,
    @Nullable String rowsCompleteUntil) {

  /** Asks for a standby of {@code bucket} in the home {@code region}. */
  public record NewStandby(String bucket, String region) {}

  /** With {@code acceptDataLoss}, a frozen standby discards what the primary has lost. */
  public record Resync(String bucket, boolean acceptDataLoss) {}
}

package io.homeward.operations.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far the standby of a bucket is behind. A figure that cannot be determined is null.
 *
 * @param primary the bucket's home region
 * @param standby the standby's region
 * @param state FOLLOWING, REPAIRING, SEEDING, STALLED, DETACHED, FROZEN, UNREACHABLE or
 *     PRIMARY_UNREACHABLE
 * @param rowLagSeconds the age of the oldest change that the standby may lack
 * @param awaitedBytes the bytes of the standby's rows that it has yet to copy
 * @param primaryAwaitedBytes after a failover, the bytes that the primary has yet to copy
 * @param byteLagSeconds for how long the standby has awaited its oldest bytes
 * @param rowsCompleteUntil it has the row of every write acknowledged before this time, in ISO 8601
 * @param deliveryError why the standby has not taken the primary's last batch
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
    @Nullable String rowsCompleteUntil,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String deliveryError) {

  /** Asks for a standby of {@code bucket} in the home {@code region}. */
  public record NewStandby(String bucket, String region) {}

  /** Resyncs or removes a standby. {@code acceptDataLoss} may discard what only it has. */
  public record StandbyChange(String bucket, boolean acceptDataLoss) {}

  /**
   * Asks for a page of the writes that only a former primary has. The first {@code cursor} is
   * empty.
   */
  public record LostWriteRequest(String bucket, String prefix, String cursor) {
    /** Omits the names of objects, since changes are logged. */
    @Override
    public String toString() {
      return "bucket=" + bucket;
    }
  }

  /**
   * A write that only a former primary has.
   *
   * @param state RECOVERABLE, SUPERSEDED, DELETION, UNKNOWN or CONFLICT, and after a recovery
   *     RECOVERED or UNREADABLE
   */
  public record LostWrite(
      String key,
      String versionId,
      boolean isDeleteMarker,
      long size,
      String lastModified,
      String state) {}

  /** A page may be empty; the last one has an empty {@code nextCursor}. */
  public record LostWritePage(List<LostWrite> writes, String nextCursor) {}

  /**
   * One step of a move or failover to {@code region}, which a failover may leave empty. See {@link
   * Progress}.
   */
  public record FailoverStep(
      String bucket, String region, boolean acceptDataLoss, long checkpoint) {}
}

package io.homeward.operations.api;

import static io.homeward.operations.api.AdminMethod.Kind.CHANGE;
import static io.homeward.operations.api.AdminMethod.Kind.QUERY;

import io.homeward.operations.api.AdminMessages.Empty;
import io.homeward.operations.api.AdminMessages.Name;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The admin API's operations on notification targets. */
public final class NotificationMethods {
  /** {@code mayReplace} permits a new definition for an existing name. */
  public record NewTarget(String name, Destination destination, boolean mayReplace) {}

  /**
   * Has either {@code webhook} with its options, or {@code kafkaBrokers} with theirs.
   *
   * @param batchSize the most records in one request, by default 1
   * @param caCertificates in PEM
   */
  public record Destination(
      @Nullable String webhook,
      @Nullable String token,
      @Nullable Integer batchSize,
      @Nullable String caCertificates,
      @Nullable List<String> kafkaBrokers,
      @Nullable String topic,
      @Nullable Map<String, String> kafkaProperties) {
    /** Omits the secrets, since changes are logged. */
    @Override
    public String toString() {
      return webhook != null ? "webhook" : "kafka";
    }
  }

  /** A target without its token and Kafka properties. {@code buckets} have rules that name it. */
  public record TargetInfo(
      String name,
      String arn,
      @Nullable String webhook,
      @Nullable Integer batchSize,
      @Nullable List<String> kafkaBrokers,
      @Nullable String topic,
      List<String> buckets) {}

  /** The targets in the order of their creation. */
  public record TargetList(List<TargetInfo> targets) {}

  /**
   * With {@code backfill}, each object of the bucket that the target's rules select gets an event.
   */
  public record Reattachment(String name, String bucket, boolean backfill) {}

  public static final AdminMethod<Empty, TargetList> LIST_TARGETS =
      new AdminMethod<>("/api/notification-targets", QUERY, Empty.class, TargetList.class);
  public static final AdminMethod<NewTarget, TargetInfo> ADD_TARGET =
      new AdminMethod<>("/api/notification-targets/add", CHANGE, NewTarget.class, TargetInfo.class);
  public static final AdminMethod<Name, Empty> REMOVE_TARGET =
      new AdminMethod<>("/api/notification-targets/remove", CHANGE, Name.class, Empty.class);
  public static final AdminMethod<Reattachment, Empty> REATTACH_TARGET =
      new AdminMethod<>(
          "/api/notification-targets/reattach", CHANGE, Reattachment.class, Empty.class);

  private NotificationMethods() {}
}

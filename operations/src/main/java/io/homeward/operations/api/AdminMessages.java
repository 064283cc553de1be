package io.homeward.operations.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Strings;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The small requests and answers of the admin API. */
public final class AdminMessages {
  private AdminMessages() {}

  /** A request without parameters. */
  public record Empty() {}

  /**
   * The body of every answer with a status other than 200. See {@link
   * AdminException#isKeyUnconfirmed}.
   */
  public record Failure(String error, boolean isKeyUnconfirmed) {}

  /** Names one bucket. */
  public record BucketName(String bucket) {}

  /** Names one version of an object: the current one if {@code versionId} is empty or absent. */
  public record ObjectName(String bucket, String key, String versionId) {
    public ObjectName {
      versionId = Strings.nullToEmpty(versionId);
    }
  }

  /** Names a node, a region or an access key. */
  public record Name(String name) {}

  /** Describes a key to create. */
  public record NewKey(
      boolean isAdmin, boolean isMonitoring, List<KeyInfo.Scope> scopes, String description) {}

  /**
   * Replaces a key, which stays valid for {@code graceMillis}. That is boxed, so that its absence
   * is refused.
   */
  public record KeyRotation(String accessKey, Long graceMillis) {}

  /** All access keys, without their secrets. */
  public record KeyList(List<KeyInfo> keys) {}

  /** {@code isEnforced} is always true: a revocation that is not yet enforced gets 503. */
  public record Revocation(boolean isEnforced) {}

  /** A bucket and its settings. {@code isLost} is present only if its home was removed. */
  public record BucketInfo(
      String name,
      String homeRegion,
      boolean shipHomeFirst,
      boolean hasCors,
      boolean hasPolicy,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean isLost) {}

  /** All buckets. */
  public record BucketList(List<BucketInfo> buckets) {}

  /** The settings of a bucket that the S3 API does not cover. */
  public record BucketSettings(String bucket, boolean shipHomeFirst) {}

  /**
   * Resumes a consensus group by force: 0 for the map, or a shard.
   *
   * @param withoutImport accepts the loss of what only the group's removed voters have
   */
  public record GroupResume(int groupId, boolean withoutImport) {}

  /** Like {@link GroupResume}, for every group. */
  public record ClusterResume(boolean withoutImport) {}

  /** Moves one voter of a group between two nodes. */
  public record VoterMove(int groupId, String from, String to, long checkpoint) {}

  /** One step of an operation on the node or region {@code name}. See {@link Progress}. */
  public record Step(String name, long checkpoint) {}

  /**
   * The {@link Step} of a rolling restart. If {@code reportsCommand} is set, only the end of {@code
   * commandBootId}, the last boot for which the caller ran its command, counts as a restart.
   */
  public record RestartStep(
      String name, long checkpoint, boolean reportsCommand, long commandBootId) {}

  /** The {@link Step} that removes a lost node or region. Bytes at risk need the consent. */
  public record LostRemoval(String name, boolean acceptDataLoss, boolean force) {}

  /** Asks for a page of the objects that the removal of a node or region may lose. */
  public record RiskRequest(String name, String cursor) {}

  /**
   * With {@code verifyBlocks}, every stored block is read and its checksum compared. With {@code
   * skipStandbys}, none is compared, and a former primary's home that has no other bucket need not
   * answer.
   */
  public record FsckRequest(boolean verifyBlocks, Boolean skipStandbys) {
    public FsckRequest {
      skipStandbys = Objects.requireNonNullElse(skipStandbys, false);
    }
  }

  /** {@code cursor} is empty for the first page. */
  public record PageRequest(String cursor) {}

  /**
   * An object with bytes that are lost, unreadable or at risk.
   *
   * @param versionId present in a versioned bucket, where the key's other versions may be intact
   * @param isNoncurrent true if the key has a newer version, and otherwise absent
   * @param mayRecover true if all those bytes are only unreadable, and otherwise absent
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record LostKey(
      String bucket,
      String key,
      @Nullable String versionId,
      @Nullable Boolean isNoncurrent,
      @Nullable Boolean mayRecover) {}

  /** An unfinished multipart upload with such bytes. An object with its key may be intact. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record LostUpload(
      String bucket, String key, String uploadId, @Nullable Boolean mayRecover) {}

  /**
   * Objects with lost bytes. A page may be empty; the last one has no {@code nextCursor}. {@code
   * uncheckedRegions} are homes of buckets that do not answer.
   */
  public record LostKeyPage(
      List<LostKey> objects,
      List<LostUpload> uploads,
      @Nullable String nextCursor,
      List<String> uncheckedRegions) {
    public LostKeyPage {
      uncheckedRegions = Objects.requireNonNullElse(uncheckedRegions, List.of());
    }
  }

  /** Adds a region. With a positive {@code shardCount} it also becomes a home region. */
  public record NewRegion(String name, int shardCount) {}
}

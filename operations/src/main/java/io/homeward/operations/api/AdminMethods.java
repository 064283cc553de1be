package io.homeward.operations.api;

import static io.homeward.operations.api.AdminMethod.Kind.CHANGE;
import static io.homeward.operations.api.AdminMethod.Kind.QUERY;
import static io.homeward.operations.api.AdminMethod.Kind.RECOVERY;

import io.homeward.operations.api.AdminMessages.BucketList;
import io.homeward.operations.api.AdminMessages.BucketName;
import io.homeward.operations.api.AdminMessages.BucketSettings;
import io.homeward.operations.api.AdminMessages.ClusterResume;
import io.homeward.operations.api.AdminMessages.Empty;
import io.homeward.operations.api.AdminMessages.FsckRequest;
import io.homeward.operations.api.AdminMessages.GroupResume;
import io.homeward.operations.api.AdminMessages.KeyList;
import io.homeward.operations.api.AdminMessages.KeyRotation;
import io.homeward.operations.api.AdminMessages.LostKeyPage;
import io.homeward.operations.api.AdminMessages.LostRemoval;
import io.homeward.operations.api.AdminMessages.Name;
import io.homeward.operations.api.AdminMessages.NewKey;
import io.homeward.operations.api.AdminMessages.NewRegion;
import io.homeward.operations.api.AdminMessages.ObjectName;
import io.homeward.operations.api.AdminMessages.PageRequest;
import io.homeward.operations.api.AdminMessages.RestartStep;
import io.homeward.operations.api.AdminMessages.Revocation;
import io.homeward.operations.api.AdminMessages.RiskRequest;
import io.homeward.operations.api.AdminMessages.Step;
import io.homeward.operations.api.AdminMessages.VoterMove;
import io.homeward.operations.api.UsageInfo.UsageList;
import io.homeward.relocation.FsckReport;

/** The operations of the admin API. */
public final class AdminMethods {
  public static final AdminMethod<Empty, ClusterStatus> GET_STATUS =
      new AdminMethod<>("/api/status", QUERY, Empty.class, ClusterStatus.class);
  public static final AdminMethod<ObjectName, ObjectLocation> LOCATE_OBJECT =
      new AdminMethod<>("/api/locate", QUERY, ObjectName.class, ObjectLocation.class);
  public static final AdminMethod<FsckRequest, FsckReport> CHECK_CONSISTENCY =
      new AdminMethod<>("/api/fsck", QUERY, FsckRequest.class, FsckReport.class);
  public static final AdminMethod<PageRequest, LostKeyPage> LIST_LOST_KEYS =
      new AdminMethod<>("/api/lost-keys", QUERY, PageRequest.class, LostKeyPage.class);

  public static final AdminMethod<Empty, KeyList> LIST_KEYS =
      new AdminMethod<>("/api/keys", QUERY, Empty.class, KeyList.class);
  public static final AdminMethod<NewKey, KeyInfo> CREATE_KEY =
      new AdminMethod<>("/api/keys/create", CHANGE, NewKey.class, KeyInfo.class);
  public static final AdminMethod<KeyRotation, KeyInfo> ROTATE_KEY =
      new AdminMethod<>("/api/keys/rotate", CHANGE, KeyRotation.class, KeyInfo.class);
  public static final AdminMethod<Name, Revocation> REVOKE_KEY =
      new AdminMethod<>("/api/keys/revoke", CHANGE, Name.class, Revocation.class);

  public static final AdminMethod<Empty, BucketList> LIST_BUCKETS =
      new AdminMethod<>("/api/buckets", QUERY, Empty.class, BucketList.class);
  public static final AdminMethod<BucketName, UsageInfo> GET_BUCKET_USAGE =
      new AdminMethod<>("/api/buckets/usage", QUERY, BucketName.class, UsageInfo.class);
  public static final AdminMethod<Empty, UsageList> LIST_USAGES =
      new AdminMethod<>("/api/usage", QUERY, Empty.class, UsageList.class);
  public static final AdminMethod<BucketSettings, Empty> CONFIGURE_BUCKET =
      new AdminMethod<>("/api/buckets/configure", CHANGE, BucketSettings.class, Empty.class);

  public static final AdminMethod<StandbyStatus.NewStandby, StandbyStatus> ADD_STANDBY =
      new AdminMethod<>(
          "/api/buckets/standby/add", CHANGE, StandbyStatus.NewStandby.class, StandbyStatus.class);
  public static final AdminMethod<StandbyStatus.StandbyChange, StandbyStatus> RESYNC_STANDBY =
      new AdminMethod<>(
          "/api/buckets/standby/resync",
          CHANGE,
          StandbyStatus.StandbyChange.class,
          StandbyStatus.class);
  public static final AdminMethod<StandbyStatus.StandbyChange, Empty> REMOVE_STANDBY =
      new AdminMethod<>(
          "/api/buckets/standby/remove", CHANGE, StandbyStatus.StandbyChange.class, Empty.class);
  public static final AdminMethod<StandbyStatus.FailoverStep, Progress> FAIL_OVER =
      new AdminMethod<>(
          "/api/buckets/failover", CHANGE, StandbyStatus.FailoverStep.class, Progress.class);
  public static final AdminMethod<StandbyStatus.FailoverStep, Progress> MOVE_BUCKET =
      new AdminMethod<>(
          "/api/buckets/move", CHANGE, StandbyStatus.FailoverStep.class, Progress.class);
  public static final AdminMethod<StandbyStatus.LostWriteRequest, StandbyStatus.LostWritePage>
      LIST_LOST_WRITES =
          new AdminMethod<>(
              "/api/buckets/standby/lost-writes",
              QUERY,
              StandbyStatus.LostWriteRequest.class,
              StandbyStatus.LostWritePage.class);
  public static final AdminMethod<StandbyStatus.LostWriteRequest, StandbyStatus.LostWritePage>
      RECOVER_LOST_WRITES =
          new AdminMethod<>(
              "/api/buckets/standby/recover",
              CHANGE,
              StandbyStatus.LostWriteRequest.class,
              StandbyStatus.LostWritePage.class);
  public static final AdminMethod<BucketName, StandbyStatus> GET_STANDBY_STATUS =
      new AdminMethod<>("/api/buckets/standby", QUERY, BucketName.class, StandbyStatus.class);

  public static final AdminMethod<GroupResume, Progress> FORCE_RESUME =
      new AdminMethod<>("/api/groups/force-resume", RECOVERY, GroupResume.class, Progress.class);
  public static final AdminMethod<ClusterResume, Progress> FORCE_RESUME_ALL =
      new AdminMethod<>(
          "/api/groups/force-resume-all", RECOVERY, ClusterResume.class, Progress.class);
  public static final AdminMethod<Empty, Progress> RECOVER_MAP =
      new AdminMethod<>("/api/groups/recover-map", RECOVERY, Empty.class, Progress.class);
  public static final AdminMethod<VoterMove, Progress> MOVE_VOTER =
      new AdminMethod<>("/api/groups/move", CHANGE, VoterMove.class, Progress.class);
  public static final AdminMethod<NewRegion, Progress> ADD_REGION =
      new AdminMethod<>("/api/regions/add", CHANGE, NewRegion.class, Progress.class);

  public static final AdminMethod<Erasure.Request, Erasure> ERASE =
      new AdminMethod<>("/api/erase", CHANGE, Erasure.Request.class, Erasure.class);

  public static final AdminMethod<Step, Progress> ADD_NODE = defineStep("nodes/add");
  public static final AdminMethod<Step, Progress> DECOMMISSION_NODE =
      defineStep("nodes/decommission");
  public static final AdminMethod<Step, Progress> CANCEL_DECOMMISSION =
      defineStep("nodes/cancel-decommission");
  public static final AdminMethod<Step, Progress> CONFIRM_WIPED_NODE =
      defineStep("nodes/confirm-wiped");
  public static final AdminMethod<LostRemoval, Progress> REMOVE_LOST_NODE =
      new AdminMethod<>("/api/nodes/remove-lost", CHANGE, LostRemoval.class, Progress.class);
  public static final AdminMethod<RiskRequest, LostKeyPage> LIST_NODE_KEYS_AT_RISK =
      new AdminMethod<>("/api/nodes/keys-at-risk", QUERY, RiskRequest.class, LostKeyPage.class);
  public static final AdminMethod<Step, Progress> REMOVE_REGION = defineStep("regions/remove");
  public static final AdminMethod<Step, Progress> CANCEL_REGION_REMOVAL =
      defineStep("regions/cancel-removal");
  public static final AdminMethod<LostRemoval, Progress> FENCE_LOST_REGION =
      new AdminMethod<>("/api/regions/fence", CHANGE, LostRemoval.class, Progress.class);
  public static final AdminMethod<RiskRequest, LostKeyPage> LIST_REGION_KEYS_AT_RISK =
      new AdminMethod<>("/api/regions/keys-at-risk", QUERY, RiskRequest.class, LostKeyPage.class);
  public static final AdminMethod<Step, Progress> REBALANCE = defineStep("rebalance");
  public static final AdminMethod<RestartStep, Progress> ROLLING_RESTART =
      new AdminMethod<>("/api/restart", CHANGE, RestartStep.class, Progress.class);
  public static final AdminMethod<Step, Progress> CANCEL_ROLLING_RESTART =
      defineStep("restart/cancel");

  private AdminMethods() {}

  private static AdminMethod<Step, Progress> defineStep(String path) {
    return new AdminMethod<>("/api/" + path, CHANGE, Step.class, Progress.class);
  }
}

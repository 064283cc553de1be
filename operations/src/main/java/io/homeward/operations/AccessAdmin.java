package io.homeward.operations;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import io.homeward.cluster.access.AccessKeys;
import io.homeward.operations.api.AdminMessages.BucketInfo;
import io.homeward.operations.api.AdminMessages.BucketList;
import io.homeward.operations.api.AdminMessages.BucketSettings;
import io.homeward.operations.api.AdminMessages.Empty;
import io.homeward.operations.api.AdminMessages.KeyList;
import io.homeward.operations.api.AdminMessages.KeyRotation;
import io.homeward.operations.api.AdminMessages.Name;
import io.homeward.operations.api.AdminMessages.NewKey;
import io.homeward.operations.api.AdminMessages.Revocation;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.api.KeyInfo;
import io.homeward.operations.api.KeyInfo.Scope;
import io.homeward.operations.http.AdminRouter;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Action;
import io.homeward.protocol.cluster.Grant;
import io.homeward.s3.auth.ActionNames;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The admin API's methods for access keys and buckets. Its calls block. */
final class AccessAdmin {
  private static final int MAX_KEY_SIZE_BYTES = 16 << 10;
  private static final long MIN_LAST_KEY_GRACE_MILLIS = 60_000;
  private static final List<Action> ACTIONS =
      Arrays.stream(Action.values())
          .filter(action -> action != Action.ACTION_UNSPECIFIED && action != Action.UNRECOGNIZED)
          .toList();

  private final OperationsContext context;

  AccessAdmin(OperationsContext context) {
    this.context = context;
  }

  void registerRoutes(AdminRouter router) {
    router.addMethod(AdminMethods.LIST_KEYS, _ -> listKeys());
    router.addMethod(AdminMethods.CREATE_KEY, this::createKey);
    router.addMethod(AdminMethods.ROTATE_KEY, this::rotateKey);
    router.addMethod(AdminMethods.REVOKE_KEY, this::revokeKey);
    router.addMethod(AdminMethods.LIST_BUCKETS, _ -> listBuckets());
    router.addMethod(AdminMethods.CONFIGURE_BUCKET, this::configureBucket);
  }

  private KeyList listKeys() {
    return new KeyList(
        context.cluster().getView().refresh().join().getMap().getAccessKeysList().stream()
            .map(key -> describeKey(key, null, null, null))
            .toList());
  }

  private KeyInfo createKey(NewKey request) {
    checkArgument(
        !request.isAdmin() || request.scopes().isEmpty(),
        "An admin key may do everything, so it cannot have scopes");
    checkArgument(
        !request.isMonitoring() || (!request.isAdmin() && request.scopes().isEmpty()),
        "A monitoring key cannot have admin rights or scopes");
    AccessKey template =
        AccessKey.newBuilder()
            .setIsAdmin(request.isAdmin())
            .setIsMonitoring(request.isMonitoring())
            .setDescription(request.description())
            .addAllGrants(request.scopes().stream().map(AccessAdmin::createGrant).toList())
            .build();
    template.getGrantsList().forEach(ScopeChecks::checkGrant);
    checkArgument(
        template.getSerializedSize() <= MAX_KEY_SIZE_BYTES,
        "A key's scopes and description may take at most %s bytes",
        MAX_KEY_SIZE_BYTES);
    AccessKey key = context.services().accessKeys().createKey(template).join();
    return describeKey(
        key, key.getSecret(), null, ScopeChecks.listWarnings(key, context.getSnapshot()));
  }

  private KeyInfo rotateKey(KeyRotation request) {
    checkArgument(
        request.graceMillis() >= 0 && request.graceMillis() <= Duration.ofDays(365).toMillis(),
        "graceMillis=%s must be from zero to one year",
        request.graceMillis());
    checkArgument(
        request.graceMillis() >= MIN_LAST_KEY_GRACE_MILLIS || !isLastAdminKey(request.accessKey()),
        "key=%s is the last permanent admin key, so a lost answer would end admin access; give graceMillis=%s or more, and then revoke it with its successor",
        request.accessKey(),
        MIN_LAST_KEY_GRACE_MILLIS);
    AccessKeys.Rotation rotation =
        context
            .services()
            .accessKeys()
            .rotateKey(request.accessKey(), Duration.ofMillis(request.graceMillis()))
            .join();
    return describeKey(
        rotation.newKey(), rotation.newKey().getSecret(), rotation.unconfirmedNames(), null);
  }

  private boolean isLastAdminKey(String keyId) {
    return context.cluster().getView().refresh().join().getMap().getAccessKeysList().stream()
        .filter(key -> key.getIsAdmin() && key.getRevokeAtMillis() == 0)
        .allMatch(key -> key.getId().equals(keyId));
  }

  private Revocation revokeKey(Name request) {
    context.services().accessKeys().revokeKey(request.name()).join();
    return new Revocation(true);
  }

  private BucketList listBuckets() {
    return new BucketList(
        context.cluster().getView().refresh().join().getBuckets().stream()
            .map(
                bucket ->
                    new BucketInfo(
                        bucket.getName(),
                        bucket.getHomeRegion(),
                        bucket.getShipHomeFirst(),
                        !bucket.getCorsXml().isEmpty(),
                        !bucket.getPolicyJson().isEmpty(),
                        context.getSnapshot().isRegionLost(bucket.getHomeRegion()) ? true : null))
            .toList());
  }

  private Empty configureBucket(BucketSettings request) {
    context.services().buckets().setShipHomeFirst(request.bucket(), request.shipHomeFirst()).join();
    return new Empty();
  }

  private static Grant createGrant(Scope scope) {
    checkArgument(
        scope != null
            && scope.bucket() != null
            && !scope.bucket().isEmpty()
            && scope.prefix() != null,
        "A scope needs a bucket and a prefix, which may be empty");
    checkArgument(
        scope.actions() != null && !scope.actions().isEmpty(), "A scope needs at least one action");
    return Grant.newBuilder()
        .setBucket(scope.bucket())
        .setPrefix(scope.prefix())
        .addAllActions(scope.actions().stream().map(AccessAdmin::parseAction).distinct().toList())
        .build();
  }

  private static Action parseAction(String name) {
    return ACTIONS.stream()
        .filter(
            action ->
                Ascii.equalsIgnoreCase(
                    ActionNames.formatAction(action), name.strip().replace('_', '-')))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "action=%s must be one of %s"
                        .formatted(
                            name, ACTIONS.stream().map(ActionNames::formatAction).toList())));
  }

  private static KeyInfo describeKey(
      AccessKey key,
      @Nullable String secret,
      @Nullable List<String> unconfirmedBy,
      @Nullable List<String> warnings) {
    return new KeyInfo(
        key.getId(),
        secret,
        key.getIsAdmin(),
        key.getIsMonitoring(),
        key.getGrantsList().stream()
            .map(
                grant ->
                    new Scope(
                        grant.getBucket(),
                        grant.getPrefix(),
                        grant.getActionsList().stream().map(ActionNames::formatAction).toList()))
            .toList(),
        key.getDescription(),
        Instant.ofEpochMilli(key.getCreatedAtMillis()).toString(),
        key.getRevokeAtMillis() == 0
            ? null
            : Instant.ofEpochMilli(key.getRevokeAtMillis()).toString(),
        unconfirmedBy,
        warnings);
  }
}

package io.homeward.shard.state;

import io.homeward.cluster.view.FeatureVersion;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.encryption.EncryptionKind;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.Write;
import io.homeward.shard.api.IndexException;

/**
 * Guards the settings that a gateway applies to a write: encryption, and the description of the
 * request for events. Writes that they would not change pass with an outdated map.
 */
final class WriteSettings {
  private WriteSettings() {}

  /** Throws {@code STALE_MAP} if the gateway might have sent another write under the settings. */
  static void checkKnown(Write write, BucketSettings settings) {
    if (write.getFeatureVersion() >= FeatureVersion.V5
        && write.getMapVersion() < settings.getGeneration()
        && dependsOn(write, settings)) {
      throw new IndexException(
          IndexStatus.INDEX_STATUS_STALE_MAP,
          "mapVersion=%d lacks the bucket's settings of generation=%d"
              .formatted(write.getMapVersion(), settings.getGeneration()));
    }
  }

  private static boolean dependsOn(Write write, BucketSettings settings) {
    boolean lacksRequester = settings.getNotificationRulesCount() > 0 && !write.hasRequester();
    return switch (write.getMutationCase()) {
      // A standby's awaited bytes belong to a version that exists already.
      case PUT_OBJECT ->
          write.getPutObject().getAwaitedNumber() == 0
              && (lacksRequester
                  || !allowsKind(settings, write.getPutObject().getInfo().getEncryption()));
      case PUT_PART -> !allowsKind(settings, write.getPutPart().getPart().getEncryption());
      case CREATE_UPLOAD -> settings.hasEncryption();
      case DELETE_OBJECTS, COMPLETE_UPLOAD, PUT_TAGS -> lacksRequester;
      case ABORT_UPLOAD, IS_NOT_DURABLE, MUTATION_NOT_SET -> false;
    };
  }

  private static boolean allowsKind(BucketSettings settings, EncryptionKind kind) {
    return switch (kind) {
      case ENCRYPTION_KIND_NONE, UNRECOGNIZED -> !settings.hasEncryption();
      case ENCRYPTION_KIND_CUSTOMER -> !settings.getEncryption().getBlocksCustomerKeys();
      case ENCRYPTION_KIND_SERVER -> true;
    };
  }
}

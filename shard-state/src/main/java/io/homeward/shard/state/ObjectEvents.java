package io.homeward.shard.state;

import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.EventType;
import io.homeward.protocol.cluster.NotificationRule;
import io.homeward.protocol.index.ChangeCause;
import io.homeward.protocol.index.ObjectEvent;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.storage.Fragment;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides which event a change is, and whether a subscriber's notification rules select it. */
final class ObjectEvents {
  private static final List<EventType> CREATION_TYPES =
      List.of(
          EventType.EVENT_TYPE_PUT,
          EventType.EVENT_TYPE_POST,
          EventType.EVENT_TYPE_COPY,
          EventType.EVENT_TYPE_COMPLETE_UPLOAD);

  private ObjectEvents() {}

  /** Returns the event of a change, or null if no rule of {@code subscriberId} selects it. */
  static ObjectEvent.@Nullable Builder findEvent(
      KeyValueReader store,
      BucketSettings settings,
      long subscriberId,
      WriteTime time,
      String key,
      KeyState before,
      KeyState after) {
    if (time.cause() == ChangeCause.CHANGE_CAUSE_RECOVERY) {
      return findCreationEvent(
          store, settings, subscriberId, key, Objects.requireNonNull(after.newest()));
    }
    ObjectRow marker = after.findNewestMarker();
    boolean addsMarker = marker != null && !before.containsVersion(marker.getInfo().getVersion());
    EventType type = getType(time.cause(), addsMarker);
    NotificationRule rule = findRule(settings, subscriberId, key, type);
    if (rule == null) {
      return null;
    }
    ObjectRow row =
        switch (type) {
          case EVENT_TYPE_DELETE, EVENT_TYPE_EXPIRY_DELETE -> findDestroyed(before, after);
          case EVENT_TYPE_PUT_TAGS, EVENT_TYPE_DELETE_TAGS ->
              after.noncurrent() != null ? after.noncurrent() : after.newest();
          default -> after.newest();
        };
    return describeVersion(store, settings, rule, type, row).setRequester(time.requester());
  }

  /**
   * Returns the event of an object that a backfill or a recovery has found. How the object was
   * created is not stored, so any rule for new objects selects it.
   */
  static ObjectEvent.@Nullable Builder findCreationEvent(
      KeyValueReader store, BucketSettings settings, long subscriberId, String key, ObjectRow row) {
    for (EventType type :
        row.getInfo().getPartCount() > 0 ? CREATION_TYPES.reversed() : CREATION_TYPES) {
      NotificationRule rule = findRule(settings, subscriberId, key, type);
      if (rule != null) {
        return describeVersion(store, settings, rule, type, row);
      }
    }
    return null;
  }

  private static EventType getType(ChangeCause cause, boolean addsMarker) {
    return switch (cause) {
      case CHANGE_CAUSE_PUT -> EventType.EVENT_TYPE_PUT;
      case CHANGE_CAUSE_POST -> EventType.EVENT_TYPE_POST;
      case CHANGE_CAUSE_COPY -> EventType.EVENT_TYPE_COPY;
      case CHANGE_CAUSE_COMPLETE_UPLOAD -> EventType.EVENT_TYPE_COMPLETE_UPLOAD;
      case CHANGE_CAUSE_DELETE ->
          addsMarker ? EventType.EVENT_TYPE_DELETE_MARKER : EventType.EVENT_TYPE_DELETE;
      case CHANGE_CAUSE_EXPIRY ->
          addsMarker
              ? EventType.EVENT_TYPE_EXPIRY_DELETE_MARKER
              : EventType.EVENT_TYPE_EXPIRY_DELETE;
      case CHANGE_CAUSE_PUT_TAGS -> EventType.EVENT_TYPE_PUT_TAGS;
      case CHANGE_CAUSE_DELETE_TAGS -> EventType.EVENT_TYPE_DELETE_TAGS;
      case CHANGE_CAUSE_INTERNAL,
          CHANGE_CAUSE_BACKFILL,
          CHANGE_CAUSE_BACKFILL_END,
          CHANGE_CAUSE_RECOVERY,
          UNRECOGNIZED ->
          EventType.EVENT_TYPE_UNSPECIFIED;
    };
  }

  private static @Nullable NotificationRule findRule(
      BucketSettings settings, long subscriberId, String key, EventType type) {
    for (NotificationRule rule : settings.getNotificationRulesList()) {
      if (rule.getSubscriberId() == subscriberId
          && key.startsWith(rule.getPrefix())
          && key.endsWith(rule.getSuffix())
          && rule.getEventTypesList().contains(type)) {
        return rule;
      }
    }
    return null;
  }

  private static @Nullable ObjectRow findDestroyed(KeyState before, KeyState after) {
    return before.listRows().stream()
        .filter(row -> !after.containsVersion(row.getInfo().getVersion()))
        .findFirst()
        .orElse(null);
  }

  /** {@code row} is null for the delete of a missing key. */
  private static ObjectEvent.Builder describeVersion(
      KeyValueReader store,
      BucketSettings settings,
      NotificationRule rule,
      EventType type,
      @Nullable ObjectRow row) {
    ObjectEvent.Builder event =
        ObjectEvent.newBuilder()
            .setType(type)
            .setRuleId(rule.getId())
            .setSettingsGeneration(settings.getGeneration());
    if (row == null) {
      return event;
    }
    ObjectInfo info = row.getInfo();
    if (BucketSettingsTable.isVersioned(settings)) {
      event.setVersionId(info.getHasVersionId() ? info.getVersion() : 0);
    }
    if (CREATION_TYPES.contains(type)) {
      event.setExtentId(getFirstExtentId(store, row));
    }
    return event.setSize(info.getSize()).setMd5(info.getMd5()).setPartCount(info.getPartCount());
  }

  private static long getFirstExtentId(KeyValueReader store, ObjectRow row) {
    List<Fragment> fragments =
        row.getSegmentCount() == 0
            ? row.getFragmentsList()
            : ObjectTable.getSegment(store, row, 0).getFragmentsList();
    return fragments.isEmpty() ? 0 : fragments.getFirst().getExtentId();
  }
}

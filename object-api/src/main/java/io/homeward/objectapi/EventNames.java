package io.homeward.objectapi;

import io.homeward.protocol.cluster.EventType;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The names that Amazon S3 gives to the types of events. */
public final class EventNames {
  private static final String PREFIX = "s3:";
  private static final Map<EventType, String> NAMES =
      new EnumMap<>(
          Map.of(
              EventType.EVENT_TYPE_PUT, "ObjectCreated:Put",
              EventType.EVENT_TYPE_POST, "ObjectCreated:Post",
              EventType.EVENT_TYPE_COPY, "ObjectCreated:Copy",
              EventType.EVENT_TYPE_COMPLETE_UPLOAD, "ObjectCreated:CompleteMultipartUpload",
              EventType.EVENT_TYPE_DELETE, "ObjectRemoved:Delete",
              EventType.EVENT_TYPE_DELETE_MARKER, "ObjectRemoved:DeleteMarkerCreated",
              EventType.EVENT_TYPE_EXPIRY_DELETE, "LifecycleExpiration:Delete",
              EventType.EVENT_TYPE_EXPIRY_DELETE_MARKER, "LifecycleExpiration:DeleteMarkerCreated",
              EventType.EVENT_TYPE_PUT_TAGS, "ObjectTagging:Put",
              EventType.EVENT_TYPE_DELETE_TAGS, "ObjectTagging:Delete"));

  private EventNames() {}

  /** Returns the name in an event's record, such as "ObjectCreated:Put". */
  public static String getName(EventType type) {
    return Objects.requireNonNull(NAMES.get(type), type.name());
  }

  /** Returns the types that a rule's name selects, such as "s3:ObjectCreated:*". */
  public static List<EventType> listTypes(String configuredName) {
    return NAMES.keySet().stream()
        .filter(
            type ->
                configuredName.equals(PREFIX + getName(type))
                    || configuredName.equals(PREFIX + getCategory(type) + ":*"))
        .toList();
  }

  /** Returns the part of the name before the colon. */
  public static String getCategory(EventType type) {
    return getName(type).substring(0, getName(type).indexOf(':'));
  }
}

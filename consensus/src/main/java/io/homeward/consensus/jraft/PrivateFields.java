package io.homeward.consensus.jraft;

import com.google.common.collect.Maps;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Accesses what JRaft has no option for. A renamed field fails the start of every replica. */
final class PrivateFields {
  private static final ClassValue<Map<String, Field>> FIELDS_BY_NAME =
      new ClassValue<>() {
        @Override
        protected Map<String, Field> computeValue(Class<?> type) {
          Field[] fields = type.getDeclaredFields();
          AccessibleObject.setAccessible(fields, true);
          return Maps.uniqueIndex(Arrays.asList(fields), Field::getName);
        }
      };

  private PrivateFields() {}

  static <T> T readField(Object owner, String name, Class<T> type) {
    return Objects.requireNonNull(readNullableField(owner, name, type), name);
  }

  static <T> @Nullable T readNullableField(Object owner, String name, Class<T> type) {
    return type.cast(readValue(getField(owner.getClass(), name), owner));
  }

  static <T> T readStaticField(Class<?> ownerClass, String name, Class<T> type) {
    return type.cast(Objects.requireNonNull(readValue(getField(ownerClass, name), null), name));
  }

  private static @Nullable Object readValue(Field field, @Nullable Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new LinkageError("Cannot read the field name=" + field.getName(), e);
    }
  }

  static void writeField(Object owner, String name, Object value) {
    try {
      getField(owner.getClass(), name).set(owner, value);
    } catch (IllegalAccessException e) {
      throw new LinkageError("Cannot write the field name=" + name, e);
    }
  }

  private static Field getField(Class<?> ownerClass, String name) {
    Field field = FIELDS_BY_NAME.get(ownerClass).get(name);
    if (field == null) {
      throw new LinkageError(ownerClass + " lacks the field name=" + name);
    }
    return field;
  }
}

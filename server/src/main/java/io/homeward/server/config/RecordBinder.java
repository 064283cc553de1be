package io.homeward.server.config;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CaseFormat;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Converts untyped settings to records.
 *
 * <p>A component {@code maxBodyBytes} is the setting {@code max_body_bytes}. An absent setting
 * takes its value from the record's constant {@code DEFAULTS}, if there is one. Otherwise only
 * optionals, sections and records of defaults may be absent. An unknown setting is an error.
 */
public final class RecordBinder {
  private final ScalarParser scalarParser;

  /** Resolves relative paths against {@code baseDirectory}. */
  public RecordBinder(Path baseDirectory) {
    scalarParser = new ScalarParser(baseDirectory);
  }

  public <R extends Record> R bind(Section section, Class<R> type) {
    return type.cast(bindRecord("", section, type, findDefaults(type)));
  }

  /** Returns the name of the setting that {@code component} holds. */
  static String getSettingName(RecordComponent component) {
    return CaseFormat.LOWER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, component.getName());
  }

  private Object bindRecord(
      String prefix, Section section, Class<?> type, @Nullable Object defaults) {
    RecordComponent[] components = type.getRecordComponents();
    List<String> names = Arrays.stream(components).map(RecordBinder::getSettingName).toList();
    for (String name : section.entries().keySet()) {
      if (!names.contains(name)) {
        throw new ConfigurationException(
            "unknown setting %s%s; expected one of %s"
                .formatted(prefix, name, String.join(", ", names)));
      }
    }
    var values = new Object[components.length];
    try {
      var types = new Class<?>[components.length];
      for (int index = 0; index < components.length; index++) {
        RecordComponent component = components[index];
        String path = prefix + names.get(index);
        Object given = section.entries().get(names.get(index));
        Object fallback = defaults == null ? null : component.getAccessor().invoke(defaults);
        types[index] = component.getType();
        if (given != null) {
          values[index] = bindValue(path, given, component.getGenericType(), fallback);
        } else {
          values[index] = fallback != null ? fallback : getAbsentValue(path, component.getType());
        }
      }
      return type.getDeclaredConstructor(types).newInstance(values);
    } catch (InvocationTargetException e) {
      String location = prefix.isEmpty() ? "" : prefix.substring(0, prefix.length() - 1) + ": ";
      String message = String.valueOf(requireNonNull(e.getCause()).getMessage());
      for (int index = 0; index < components.length; index++) {
        message = useSettingSyntax(message, components[index], values[index], section);
      }
      throw new ConfigurationException(location + message, e);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(type + " must be a public record", e);
    }
  }

  /** Rewrites {@code eraseDeadline=PT168H} in a constructor's message as the file would say it. */
  private static String useSettingSyntax(
      String message, RecordComponent component, Object value, Section section) {
    String name = getSettingName(component);
    Object text =
        section.entries().get(name) instanceof String given
            ? given
            : RecordPrinter.formatValue(name, value);
    return message.replace(component.getName() + "=" + value, name + "=" + text);
  }

  private Object getAbsentValue(String path, Class<?> type) {
    if (type == Optional.class) {
      return Optional.empty();
    }
    if (type.isRecord()) {
      return bindValue(path, Map.of(), type, null);
    }
    throw new ConfigurationException("the setting " + path + " is missing");
  }

  private Object bindValue(String path, Object value, Type type, @Nullable Object fallback) {
    if (type instanceof ParameterizedType container) {
      Type elementType = container.getActualTypeArguments()[0];
      return container.getRawType() == Optional.class
          ? Optional.of(bindValue(path, value, elementType, null))
          : bindList(path, value, elementType);
    }
    var valueClass = (Class<?>) type;
    if (valueClass == Section.class) {
      return toSection(path, value);
    }
    if (valueClass.isRecord()) {
      Object defaults = fallback == null ? findDefaults(valueClass) : fallback;
      return bindRecord(path + ".", toSection(path, value), valueClass, defaults);
    }
    if (!(value instanceof String text)) {
      throw new ConfigurationException("%s: expected one value, not %s".formatted(path, value));
    }
    try {
      return scalarParser.parse(path, text, valueClass);
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException(path + ": " + e.getMessage(), e);
    }
  }

  /** Accepts a YAML sequence, or comma-separated text as a command line supplies it. */
  private List<Object> bindList(String path, Object value, Type elementType) {
    List<?> elements =
        switch (value) {
          case List<?> list -> list;
          case String text -> text.isBlank() ? List.of() : List.of(text.split(",", -1));
          default -> throw new ConfigurationException(path + ": expected a list");
        };
    List<Object> result = new ArrayList<>();
    for (Object element : elements) {
      result.add(bindValue(path + "[" + result.size() + "]", element, elementType, null));
    }
    return List.copyOf(result);
  }

  private static Section toSection(String path, Object value) {
    return switch (value) {
      case Map<?, ?> mapping -> Section.from(mapping);
      case String text when text.isEmpty() -> Section.EMPTY;
      default ->
          throw new ConfigurationException(
              "%s: expected settings of the form `name: value`, not '%s'".formatted(path, value));
    };
  }

  static @Nullable Object findDefaults(Class<?> type) {
    try {
      return type.getField("DEFAULTS").get(null);
    } catch (ReflectiveOperationException e) {
      return null;
    }
  }
}

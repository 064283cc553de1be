package io.homeward.server.config;

import java.util.List;
import org.slf4j.event.Level;

/**
 * What a node writes to standard error.
 *
 * @param level the lowest level that is written
 * @param debugLoggers packages or classes that log at level debug regardless
 */
public record LogSettings(Level level, Format format, List<String> debugLoggers) {
  public static final LogSettings DEFAULTS = new LogSettings(Level.INFO, Format.JSON, List.of());

  /** One JSON object or one line of text per event. */
  public enum Format {
    JSON,
    TEXT
  }
}

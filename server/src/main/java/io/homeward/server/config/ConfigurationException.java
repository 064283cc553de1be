package io.homeward.server.config;

/** A configuration is invalid. The message names the setting and its value. */
public final class ConfigurationException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public ConfigurationException(String message) {
    super(message);
  }

  public ConfigurationException(String message, Throwable cause) {
    super(message, cause);
  }
}

package io.homeward.common;

import java.util.Objects;
import java.util.regex.Pattern;

/** Turns exceptions into text for operators. */
public final class FailureMessages {
  /** Netty's native transport starts a message with the system call and its errno. */
  private static final Pattern SYSTEM_CALL_PREFIX =
      Pattern.compile("^\\w+\\(\\.\\.\\) failed( with error\\(-?\\d+\\))?: ");

  private FailureMessages() {}

  /** Returns the message of {@code failure}, such as "Connection refused", or else its class. */
  public static String describeFailure(Throwable failure) {
    String message = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    return SYSTEM_CALL_PREFIX.matcher(message).replaceFirst("");
  }
}

package io.homeward.common;

import com.google.errorprone.annotations.FormatMethod;

/**
 * A step cannot run yet, and its caller repeats it. Unlike other illegal states, it is no defect.
 */
public final class NotReadyException extends IllegalStateException {
  private NotReadyException(String message) {
    super(message);
  }

  /** Like Guava's {@code checkState}. */
  @FormatMethod
  public static void checkReady(boolean isReady, String template, Object... arguments) {
    if (!isReady) {
      throw new NotReadyException(template.formatted(arguments));
    }
  }
}

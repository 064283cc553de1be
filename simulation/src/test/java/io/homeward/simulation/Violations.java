package io.homeward.simulation;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/** Keeps the first violation, because a future would swallow an exception thrown in a callback. */
final class Violations {
  private @Nullable String firstViolation;

  @FormatMethod
  void check(boolean condition, String format, Object... arguments) {
    if (!condition && firstViolation == null) {
      firstViolation = String.format(format, arguments);
    }
  }

  /** Returns false, or throws if there was a violation. */
  boolean throwIfAny() {
    if (firstViolation != null) {
      throw new AssertionError(firstViolation);
    }
    return false;
  }
}

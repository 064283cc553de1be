package io.homeward.testkit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the correct behavior and is expected to fail because of an open bug.
 * The build breaks if the test passes, or if it fails for another reason.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBugExtension.class)
public @interface KnownBug {
  /** Text in the message of the {@link AssertionError} that the bug causes. */
  String failureMessage();
}

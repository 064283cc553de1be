package io.homeward.testkit;

import static io.homeward.testkit.KnownBugExtension.expectFailure;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.Test;

class KnownBugExtensionTest {
  @Test
  @KnownBug(failureMessage = "stale read")
  void acceptsTheExpectedFailure() {
    fail("a stale read of key=a");
  }

  @Test
  void failsATestThatPasses() {
    assertThatThrownBy(() -> expectFailure(() -> null, "stale read"))
        .hasMessageContaining("The test passed");
  }

  @Test
  void propagatesAnotherFailure() {
    assertThatThrownBy(() -> expectFailure(() -> fail("no leader"), "stale read"))
        .hasMessage("no leader");
  }

  @Test
  void propagatesAnExceptionThatIsNoAssertionError() {
    var exception = new IllegalStateException("stale read");

    assertThatThrownBy(
            () ->
                expectFailure(
                    () -> {
                      throw exception;
                    },
                    "stale read"))
        .isSameAs(exception);
  }
}

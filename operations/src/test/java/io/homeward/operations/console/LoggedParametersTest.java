package io.homeward.operations.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.operations.api.StandbyStatus;
import org.junit.jupiter.api.Test;

/** The parameters of each change go to the node's log, which no erasure reaches. */
class LoggedParametersTest {
  @Test
  void omitsTheNamesOfObjects() {
    assertThat(new StandbyStatus.LostWriteRequest("clips", "users/42/", "dXNlcnM").toString())
        .contains("clips")
        .doesNotContain("users/42/", "dXNlcnM");
    assertThat(new Demo.Request("holiday.mp4", "usw-1", "fra-1").toString())
        .contains("usw-1", "fra-1")
        .doesNotContain("holiday.mp4");
  }
}

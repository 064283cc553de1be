package io.homeward.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DirectMemoryLimitTest {
  private final Set<DirectMemoryLimit> gatewayLimits =
      EnumSet.range(DirectMemoryLimit.CLIENT_BUFFERS, DirectMemoryLimit.READ_AHEAD);

  @AfterEach
  void resetRoles() {
    DirectMemoryLimit.setRoles(/* hasGatewayRole= */ false, /* hasStorageRole= */ false);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, true", "true, true"})
  void leavesAnEighthOfDirectMemoryAtAllLimits(boolean hasGatewayRole, boolean hasStorageRole) {
    DirectMemoryLimit.setRoles(hasGatewayRole, hasStorageRole);

    for (long directMemoryBytes : new long[] {256L << 20, 1L << 30, 4L << 30, 16L << 30}) {
      long totalBytes =
          Stream.of(DirectMemoryLimit.values())
              .filter(limit -> gatewayLimits.contains(limit) ? hasGatewayRole : hasStorageRole)
              .mapToLong(limit -> limit.getBytes(directMemoryBytes))
              .sum();
      assertThat(totalBytes).isLessThanOrEqualTo(directMemoryBytes / 8 * 7);
    }
  }
}

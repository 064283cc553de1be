package io.homeward.storage.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpaceReservationsTest {
  private static final long MIB = 1 << 20;

  @Test
  void usesSpaceThatIsFreedAfterAStartOnAFullDevice() {
    var space = new SpaceReservations(/* capacityBytes= */ 0, 10 * MIB, /* deviceFreeBytes= */ 0);
    assertThat(space.getFreeBytes()).isNotPositive();

    space.setDeviceFreeBytes(1000 * MIB);

    assertThat(space.getFreeBytes()).isBetween(750 * MIB, 1000 * MIB);
  }

  @Test
  void keepsAConfiguredCapacity() {
    var space = new SpaceReservations(100 * MIB, 0, 0);

    space.setDeviceFreeBytes(1000 * MIB);

    assertThat(space.getFreeBytes()).isBetween(70 * MIB, 100 * MIB);
  }
}

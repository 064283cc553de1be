package io.homeward.integration.upgrade;

/** The default topology, in which usw has only gateways and storage. */
class OneHomeRollingUpgradeIT extends RollingUpgradeIT {
  @Override
  boolean hasTwoHomes() {
    return false;
  }
}

package io.homeward.integration.upgrade;

import io.homeward.cluster.view.FeatureVersion;

class RollingUpgradeIT extends RollingUpgradeScenario {
  @Override
  Release getOldRelease() {
    return new Release("0.2.0", "3c73579", FeatureVersion.V2);
  }
}

package io.homeward.integration.upgrade;

import io.homeward.cluster.view.FeatureVersion;

class FirstReleaseUpgradeIT extends RollingUpgradeScenario {
  @Override
  Release getOldRelease() {
    return new Release("0.1.0", "194ec53", FeatureVersion.V1);
  }
}

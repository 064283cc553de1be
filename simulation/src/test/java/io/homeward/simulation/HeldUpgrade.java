package io.homeward.simulation;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.homeward.cluster.ClusterMethods;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.function.Predicate;

/**
 * Keeps a cluster at feature version 4, as a node of release 0.4.0 would. Until the rise, that
 * release must know all of each shard command and map, and the kind of each request. It ignores a
 * request's other new fields.
 */
final class HeldUpgrade {
  private final SimulatedCluster cluster;
  private boolean isHeld = true;

  HeldUpgrade(SimulatedCluster cluster) {
    this.cluster = cluster;
    cluster.dropRules.add(this::inspectMessage);
    cluster.invariants.setCommandListener(command -> checkKnown(command, _ -> true));
    cluster.timeline.scheduleRepeatedly(
        Duration.ofMillis(100), () -> checkKnown(cluster.getNewestSnapshot().getMap(), _ -> true));
  }

  /** Lets the version rise. The checks go on until it has. */
  void release() {
    isHeld = false;
  }

  boolean hasRisen() {
    return cluster.getNewestSnapshot().featureVersion() > FeatureVersion.V4;
  }

  private boolean inspectMessage(SimulatedNetwork.Message message) {
    if (message.isRequest()) {
      checkKnown((Message) message.body(), field -> field.getRealContainingOneof() != null);
    }
    return isHeld && preparesUpgrade(message);
  }

  static boolean preparesUpgrade(SimulatedNetwork.Message message) {
    return message.methodName().equals(ClusterMethods.PREPARE_FEATURE_VERSION.name());
  }

  private void checkKnown(Message message, Predicate<FieldDescriptor> isChecked) {
    PreviousSchema.findUnknownContent(message, isChecked)
        .ifPresent(
            name ->
                cluster.violations.check(
                    hasRisen(),
                    "Release 0.4.0 lacks %s, which is used at feature version 4",
                    name));
  }
}

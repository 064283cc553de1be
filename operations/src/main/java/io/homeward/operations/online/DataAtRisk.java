package io.homeward.operations.online;

import static com.google.common.base.Preconditions.checkArgument;

import io.homeward.operations.LostKeyFinder;
import io.homeward.operations.OperationsContext;
import io.homeward.operations.api.AdminMessages.LostKeyPage;
import io.homeward.operations.api.AdminMessages.LostRemoval;
import io.homeward.protocol.cluster.Node;
import io.homeward.shard.api.ExtentTails;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The bytes that only {@code nodes} are known to hold. Its calls block. */
record DataAtRisk(OperationsContext context, List<Node> nodes) {
  LostKeyPage listKeys(String cursor) {
    return new LostKeyFinder(context).listKeys(fetchBytes(), getNodeIds(), cursor);
  }

  /** Throws if the removal may lose bytes and the operator has not accepted that. */
  void checkConsent(LostRemoval removal) {
    if (!removal.acceptDataLoss()) {
      int extentCount = fetchBytes().getExtentIds().size();
      checkArgument(
          extentCount == 0,
          "No running node has the bytes of %s extents of %s. Their objects and uploaded parts may be lost even if it returns; start the nodes that are down, or confirm with --accept-data-loss",
          extentCount,
          removal.name());
    }
  }

  private ExtentTails fetchBytes() {
    return context.callReplication(admin -> admin.findBytesAtRisk(getNodeIds())).join();
  }

  private Set<Integer> getNodeIds() {
    return nodes.stream().map(Node::getId).collect(Collectors.toSet());
  }
}

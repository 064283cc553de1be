package io.homeward.gateway.placement;

import static io.homeward.gateway.placement.NodeSelectionTest.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeerSelectionTest {
  private static final long FREE_BYTES = 1 << 29;

  @ParameterizedTest
  @CsvSource({"12, 12", "16, 16", "48, 48", "48, 3", "300, 4", "300, 300"})
  void givesEveryGatewayFourteenPeersAndEveryNodeSimilarLoad(int nodeCount, int domainCount) {
    List<NodeStatus> nodes = createNodes(nodeCount, id -> "d" + id * domainCount / nodeCount);
    Multiset<NodeStatus> uses = HashMultiset.create();
    int expectedPeerCount = Math.min(14, nodeCount);

    for (NodeStatus gateway : nodes) {
      List<NodeStatus> peers = PeerSelection.selectPeers(nodes, nodes, nodes, gateway.getId());

      assertThat(peers).hasSize(expectedPeerCount).doesNotHaveDuplicates().contains(gateway);
      assertThat(peers.stream().map(NodeStatus::getFailureDomain).distinct())
          .hasSize(Math.min(14, domainCount));
      uses.addAll(peers);
    }

    assertThat(nodes).allSatisfy(node -> assertThat(uses.count(node)).isEqualTo(expectedPeerCount));
  }

  @Test
  void usesAllStorageNodesWithFewGateways() {
    List<NodeStatus> nodes = createNodes(60, id -> "d" + id);
    List<NodeStatus> gateways =
        IntStream.range(100, 104).mapToObj(id -> createNode(id, "d" + id, 0)).toList();
    Multiset<NodeStatus> uses = HashMultiset.create();

    gateways.forEach(
        gateway -> uses.addAll(PeerSelection.selectPeers(nodes, nodes, gateways, gateway.getId())));

    assertThat(nodes).allSatisfy(node -> assertThat(uses.count(node)).isEqualTo(2));
  }

  @Test
  void reachesSmallFailureDomainsFromEveryGateway() {
    List<NodeStatus> nodes = createNodes(50, id -> id < 2 ? "small" + id : "large");

    for (NodeStatus gateway : nodes) {
      assertThat(PeerSelection.selectPeers(nodes, nodes, nodes, gateway.getId()))
          .contains(nodes.get(0), nodes.get(1));
    }
  }

  @Test
  void replacesFullerAndUnavailablePeers() {
    List<NodeStatus> nodes = new ArrayList<>(createNodes(40, id -> "d" + id));
    List<NodeStatus> original = PeerSelection.selectPeers(nodes, nodes, nodes, 0);
    NodeStatus fuller = createNode(original.get(1).getId(), original.get(1).getFailureDomain(), 0);
    nodes.set(fuller.getId(), fuller);
    List<NodeStatus> candidates = new ArrayList<>(nodes);
    candidates.remove(original.get(2));

    assertThat(PeerSelection.selectPeers(candidates, nodes, nodes, 0))
        .hasSize(14)
        .doesNotContain(fuller, original.get(2))
        .containsAll(original.subList(3, 14));
  }

  private static List<NodeStatus> createNodes(int count, IntFunction<String> getDomain) {
    return IntStream.range(0, count)
        .mapToObj(id -> createNode(id, getDomain.apply(id), FREE_BYTES))
        .toList();
  }
}

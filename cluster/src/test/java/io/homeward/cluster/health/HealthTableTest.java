package io.homeward.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.cluster.NodeReport;
import io.homeward.protocol.cluster.RegionReport;
import org.junit.jupiter.api.Test;

class HealthTableTest {
  private final HealthTable table = new HealthTable("usw");

  private void publishIndexStates(boolean... areIndexesFull) {
    RegionReport.Builder report = RegionReport.newBuilder().setRegion("sin");
    for (int index = 0; index < areIndexesFull.length; index++) {
      report.addNodes(
          NodeReport.newBuilder()
              .setNodeId(index + 1)
              .setBootId(1)
              .setIsIndexFull(areIndexesFull[index]));
    }
    table.publishReport(report.build());
  }

  @Test
  void reportsAFullIndexWhileAnyNodeHasOne() {
    assertThat(table.mayHaveFullIndex()).isFalse();

    publishIndexStates(true, true, false);
    assertThat(table.mayHaveFullIndex()).isTrue();

    publishIndexStates(true, false, false);
    assertThat(table.mayHaveFullIndex()).isTrue();

    publishIndexStates(false, false, false);
    assertThat(table.mayHaveFullIndex()).isFalse();
  }
}

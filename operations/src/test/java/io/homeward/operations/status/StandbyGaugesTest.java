package io.homeward.operations.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.operations.api.ClusterStatus;
import io.homeward.operations.api.StandbyStatus;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class StandbyGaugesTest {
  @Test
  void exportsEveryMetricThatTheAlertsUse() throws IOException {
    var standby = new StandbyStatus("clips", "sin", "fra", "FROZEN", 0.1, 5L, 0L, 2.0, null, null);
    var status =
        new ClusterStatus(
            "id",
            4,
            1,
            Map.of(),
            null,
            null,
            null,
            List.of(),
            List.of(),
            List.of(),
            List.of(standby),
            List.of(),
            List.of());
    var meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    List<String> names =
        Pattern.compile("homeward_cluster_standby_\\w+")
            .matcher(Files.readString(Path.of("../packaging/alerts.yml")))
            .results()
            .map(MatchResult::group)
            .toList();

    StatusGauges.register(status, meters);

    assertThat(names).isNotEmpty();
    assertThat(meters.scrape()).contains(names).contains("state=\"FROZEN\"} 1");
  }
}

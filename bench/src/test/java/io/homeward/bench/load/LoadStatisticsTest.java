package io.homeward.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import io.homeward.bench.client.S3Response;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadStatisticsTest {
  @ParameterizedTest
  @CsvSource({"peak,52000", "daily,750000", "5 MB,5000000"})
  void drawsSizesWithTheStatedMean(String name, double expectedMean) {
    SizeDistribution sizes = SizeDistribution.parse(name, 4_000_000_000L);
    var random = new SplittableRandom(1);

    assertThat(LongStream.range(0, 10_000_000).map(_ -> sizes.drawSize(random)).average().orElse(0))
        .isCloseTo(expectedMean, withinPercentage(3));
  }

  @Test
  void countsFailuresAsInfinitelySlowInMergedReports() {
    var fast = new LoadReport(10, 180);
    var failing = new LoadReport(10, 180);
    for (int i = 0; i < 995; i++) {
      fast.recordResponse("put", new S3Response(200, "", "", "", 0, 0, 0, 0), 190_000_000);
    }
    for (int i = 0; i < 5; i++) {
      failing.recordResponse("put", new S3Response(503, "", "", "", 0, 0, 0, 0), 1);
    }

    JsonNode put =
        LoadReport.fromJson(fast.toJson(true))
            .add(LoadReport.fromJson(failing.toJson(true)))
            .toJson(false)
            .at("/operations/put");

    assertThat(put.get("p99_excess_ms").asDouble()).isBetween(10.0, 10.2);
    assertThat(put.get("p999_ms").isNull()).isTrue();
  }
}

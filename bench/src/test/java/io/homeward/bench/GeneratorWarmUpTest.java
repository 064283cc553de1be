package io.homeward.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.bench.load.LoadReport;
import org.junit.jupiter.api.Test;

class GeneratorWarmUpTest {
  @Test
  void completesItsUploads() throws InterruptedException {
    LoadReport report = GeneratorWarmUp.sendUploads();

    assertThat(report.getUploadCount()).isPositive();
    assertThat(report.toJson(false).get("errors")).isEmpty();
  }
}

package io.homeward.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class S3WarmUpTest {
  @Test
  void completesEveryUpload() throws IOException {
    var meters = new SimpleMeterRegistry();

    S3WarmUp.sendUploads(25, meters);

    assertThat(
            meters.get("homeward.s3.requests").tag("operation", "PutObject").timers().stream()
                .mapToLong(Timer::count)
                .sum())
        .isEqualTo(25);
  }
}

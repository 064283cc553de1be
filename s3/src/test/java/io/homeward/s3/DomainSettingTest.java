package io.homeward.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.testkit.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DomainSettingTest {
  @ParameterizedTest
  @ValueSource(strings = {"[\"s3.test\"]", "s3.test:9000", "https://s3.test", "*.s3.test"})
  void refusesDomainThatMatchesNoHost(String domain) {
    assertThatThrownBy(() -> S3Settings.DEFAULTS.withDomains(List.of(domain)))
        .hasMessageContaining(domain);
  }

  @Test
  @KnownBug(failureMessage = "keys after a put under an unlisted domain")
  void doesNotReadVirtualHostedRequestAsPathStyle() {
    try (var server = new TestServer()) {
      server
          .createRequest("PUT", "/clips/k")
          .setHeader("host", "clips.unlisted.test")
          .setBody("x")
          .send();

      assertThat(server.store.objects.keySet())
          .as("keys after a put under an unlisted domain")
          .doesNotContain("k");
    }
  }
}

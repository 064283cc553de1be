package io.homeward.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Action;
import io.homeward.protocol.cluster.Grant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DomainSettingTest {
  @ParameterizedTest
  @ValueSource(strings = {"[\"s3.test\"]", "s3.test:9000", "https://s3.test", "*.s3.test"})
  void refusesDomainThatMatchesNoHost(String domain) {
    assertThatThrownBy(() -> S3Settings.DEFAULTS.withDomains(List.of(domain)))
        .hasMessageContaining(domain);
  }

  @Test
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

  @ParameterizedTest
  @ValueSource(strings = {"my.videos.unlisted.test", "My.Videos.Unlisted.Test:9000"})
  void refusalNamesBothCorrections(String host) {
    try (var server = new TestServer()) {
      server.store.createBucket("my.videos", "");

      RawResponse response = putObject(server, host).send().assertStatus(400);

      assertThat(response.getText())
          .contains("add unlisted.test to s3.domains", "add my.videos.unlisted.test.");
      assertThat(server.store.objects).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"clips", "s3.internal", "127.0.0.1:80", "[::1]:80", "usw.s3.test"})
  void acceptsPathStyleOnUnambiguousHost(String host) {
    try (var server = new TestServer()) {
      server.store.createBucket("usw", "");
      server.store.createBucket("127", "");

      putObject(server, host).send().assertStatus(200);

      assertThat(server.store.objects).containsOnlyKeys("k");
    }
  }

  /** The bucket may be misspelled, deleted, or missing from this gateway's cluster map. */
  @ParameterizedTest
  @CsvSource({"PUT, /clips/k", "GET, /clips/k", "PUT, /absent/k", "PUT, /absent", "DELETE, /clips"})
  void refusesHostOfUnknownBucket(String method, String path) {
    try (var server = new TestServer()) {
      RawResponse response =
          server
              .createRequest(method, path)
              .setHeader("host", "media.unlisted.test")
              .setBody("")
              .send();

      assertThat(response.assertStatus(400).getText()).contains("is ambiguous");
      assertThat(server.store.objects).isEmpty();
      assertThat(server.store.buckets).containsOnlyKeys("clips");
    }
  }

  @Test
  void acceptsPathStyleOnTheNodesOwnHost() {
    S3Settings settings =
        S3Settings.DEFAULTS.withNodeHost("usw-1.Example.test").withNodeHost("::1");
    try (var server = new TestServer(settings)) {
      putObject(server, "usw-1.example.test:9000").send().assertStatus(200);
      assertThat(server.store.objects).containsOnlyKeys("k");
    }
  }

  @Test
  void matchesDomainOnlyAtLabelBoundary() {
    try (var server = new TestServer()) {
      assertThat(putObject(server, "clips.other-s3.test").send().assertStatus(400).getText())
          .contains("is ambiguous");
    }
  }

  @Test
  void refusesHostOfBucketInWhichCallerHasNoGrant() {
    try (var server = new TestServer()) {
      server.store.createBucket("media", "");
      var grant = Grant.newBuilder().setBucket("clips").addActions(Action.ACTION_WRITE);
      server.store.accessKeys.put(
          "APP", AccessKey.newBuilder().setId("APP").setSecret("s").addGrants(grant).build());

      putObject(server, "media.unlisted.test").setCredentials("APP", "s").send().assertStatus(400);
    }
  }

  @Test
  void refusesAnonymousReadOfPublicObjectInAnotherBucket() {
    try (var server = new TestServer()) {
      server.store.putObject("k", new byte[1]);
      publishPrefix(server, "clips", "");

      server
          .createRequest("GET", "/clips/k")
          .setHeader("host", "media.unlisted.test")
          .omitSignature()
          .send()
          .assertStatus(400);
    }
  }

  private static RawRequest putObject(TestServer server, String host) {
    return server.createRequest("PUT", "/clips/k").setHeader("host", host).setBody("x");
  }

  private static void publishPrefix(TestServer server, String bucketName, String prefix) {
    server.store.setBucketPolicy(
        server.store.buckets.get(bucketName),
        """
        {"Statement": [{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject",
          "Resource": "arn:aws:s3:::%s/%s*"}]}
        """
            .formatted(bucketName, prefix));
  }
}

package io.homeward.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.common.Futures;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.protocol.object.Tag;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Events between the lookup of a copy's source and its commit. */
class CopyRaceTest {
  @RegisterExtension final TestServer server = new TestServer();

  @BeforeEach
  void storeObject() {
    putObject("old");
  }

  @ParameterizedTest
  @ValueSource(strings = {"clips/k", "clips/k?versionId=v0123456789abcdef"})
  void keepsTagsThatChangeDuringTheCopy(String source) {
    var tag = Tag.newBuilder().setKey("state").setValue("keep").build();
    runBeforeCommits(1, () -> server.store.setObjectTags(null, "k", "", List.of(tag)));

    createSelfCopy().setHeader("x-amz-copy-source", source).send().assertStatus(200);

    assertThat(server.store.objects.get("k").info().getMetadata().getTagsList())
        .containsExactly(tag);
  }

  @Test
  void copiesVersionThatReplacedItsSource() {
    runBeforeCommits(1, () -> putObject("new"));

    createSelfCopy().send().assertStatus(200);

    assertThat(getObject().assertHeader("content-type", "video/mp4").getText()).isEqualTo("new");
  }

  @Test
  void evaluatesConditionsOnNewVersion() {
    for (String header : new String[] {"x-amz-copy-source-if-match", "if-match"}) {
      runBeforeCommits(1, () -> putObject(header));

      createSelfCopy()
          .setHeader(header, getObject().headers().get("etag"))
          .send()
          .assertStatus(412);

      assertThat(getObject().getText()).isEqualTo(header);
      createSelfCopy()
          .setHeader(header, getObject().headers().get("etag"))
          .send()
          .assertStatus(200);
    }
    createSelfCopy().setHeader("if-none-match", "*").send().assertStatus(412);
  }

  @Test
  void leavesDeletedSourceDeleted() {
    runBeforeCommits(1, server.store.objects::clear);

    createSelfCopy().send().assertError(404, "NoSuchKey");

    getObject().assertStatus(404);
  }

  @Test
  void refusesCopyWhoseSourceKeepsChanging() {
    runBeforeCommits(Integer.MAX_VALUE, () -> putObject("old"));

    createSelfCopy().send().assertError(503, "SlowDown");
  }

  @Test
  void startsNoAttemptBeyondTheRequestsDeadline() {
    var attemptCount = new AtomicInteger();
    server.store.beforeCopyCommit =
        access -> {
          attemptCount.incrementAndGet();
          putObject("old");
          access.deadline().startWait();
          return Futures.sleep(server.loops.getScheduler(0), Duration.ofSeconds(2))
              .thenRun(access.deadline()::endWait);
        };

    createSelfCopy().send().assertError(503, "SlowDown");

    assertThat(attemptCount).hasValueLessThanOrEqualTo(2);
  }

  @Test
  void reportsDisconnectToStore() throws IOException {
    var access = new CompletableFuture<BucketAccess>();
    var commit = new CompletableFuture<Void>();
    server.store.beforeCopyCommit =
        started -> {
          access.complete(started);
          return commit;
        };
    try (RawConnection connection = server.connect()) {
      connection.write(createSelfCopy().encode());
      TestServer.waitUntil(() -> assertThat(access).isDone());
      access.join().deadline().checkClientConnected();
    }

    TestServer.waitUntil(
        () ->
            assertThatThrownBy(
                    () -> server.runOnLoop(access.join().deadline()::checkClientConnected))
                .isInstanceOf(ObjectStoreException.class));
    server.runOnLoop(() -> commit.complete(null));
  }

  private void runBeforeCommits(int commitCount, Runnable write) {
    var remainingCount = new AtomicInteger(commitCount);
    server.store.beforeCopyCommit =
        _ -> {
          if (remainingCount.getAndDecrement() > 0) {
            write.run();
          }
          return CompletableFuture.completedFuture(null);
        };
  }

  private void putObject(String content) {
    server.store.putObject("k", content.getBytes(UTF_8));
  }

  private RawResponse getObject() {
    return server.createRequest("GET", "/clips/k").send();
  }

  private RawRequest createSelfCopy() {
    return server
        .createRequest("PUT", "/clips/k")
        .setHeader("x-amz-copy-source", "clips/k")
        .setHeader("x-amz-metadata-directive", "REPLACE")
        .setHeader("content-type", "video/mp4");
  }
}

package io.homeward.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.objectapi.ObjectStoreException.Reason;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BatchDeleteTest {
  private static final String TWO_OBJECTS =
      "<Object><Key>a</Key></Object><Object><Key>b</Key></Object>";

  @RegisterExtension final TestServer server = new TestServer();

  @Test
  void takesTheEmptyVersionIdOfMinioJsForAbsent() {
    server.createRequest("PUT", "/clips/a").setBody("clip").send().assertStatus(200);

    server
        .createRequest("POST", "/clips?delete")
        .setHeader("user-agent", "MinIO (linux; x64) minio-js/8.0.7")
        .setBody("<Delete><Object><Key>a</Key><VersionId/></Object></Delete>")
        .send()
        .assertStatus(200);

    server.createRequest("HEAD", "/clips/a").send().assertStatus(404);
  }

  @ParameterizedTest
  @ValueSource(strings = {"<VersionId/>", "<VersionId> </VersionId>"})
  void refusesEmptyVersionId(String element) {
    server.createRequest("PUT", "/clips/a").setBody("clip").send().assertStatus(200);

    assertThat(deleteObjects("<Object><Key>a</Key>" + element + "</Object>").getText())
        .contains("<Code>InvalidArgument", "versionId must not be empty");
    server.createRequest("HEAD", "/clips/a").send().assertStatus(200);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<Object VersionId='null'><Key>a</Key></Object>",
        "<Object><Key VersionId='null'>a</Key></Object>",
        "<Object><Key>a</Key>v0123456789abcdef</Object>"
      })
  void refusesMisplacedVersionId(String element) {
    server.createRequest("PUT", "/clips/a").setBody("clip").send().assertStatus(200);

    deleteObjects(element).assertError(400, "MalformedXML");
    server.createRequest("HEAD", "/clips/a").send().assertStatus(200);
  }

  @ParameterizedTest
  @CsvSource({
    "UNAVAILABLE, 503, ServiceUnavailable",
    "SLOW_DOWN, 503, SlowDown",
    "NO_SUCH_BUCKET, 404, NoSuchBucket"
  })
  void failsIfNoKeyReachedTheIndex(Reason reason, int expectedStatus, String expectedCode) {
    server.store.deleteFailuresByKey.put("a", reason);
    server.store.deleteFailuresByKey.put("b", reason);

    deleteObjects("<Object><Key></Key></Object>" + TWO_OBJECTS)
        .assertError(expectedStatus, expectedCode);
  }

  /** {@code SlowDown} and {@code NoSuchBucket} would tell the client that no key was deleted. */
  @ParameterizedTest
  @CsvSource({
    "SLOW_DOWN, UNAVAILABLE",
    "UNAVAILABLE, SLOW_DOWN",
    "NO_SUCH_BUCKET, UNAVAILABLE",
    "UNAVAILABLE, NO_SUCH_BUCKET"
  })
  void reportsAnUnknownOutcomeBeforeARefusal(Reason firstReason, Reason secondReason) {
    server.store.deleteFailuresByKey.put("a", firstReason);
    server.store.deleteFailuresByKey.put("b", secondReason);

    deleteObjects(TWO_OBJECTS).assertError(503, "ServiceUnavailable");
  }

  @Test
  void reportsEachKeyIfAnyWasDeleted() {
    server.store.deleteFailuresByKey.put("a", Reason.UNAVAILABLE);

    assertThat(deleteObjects(TWO_OBJECTS).assertStatus(200).getText())
        .contains("<Error><Key>a</Key><Code>ServiceUnavailable", "<Deleted><Key>b</Key>");
  }

  @ParameterizedTest
  @ValueSource(strings = {"<ETag/>", "<ETag> </ETag>", "<ETag>,</ETag>"})
  void refusesConditionWithoutEntityTag(String element) {
    server.createRequest("PUT", "/clips/a").setBody("clip").send().assertStatus(200);

    assertThat(deleteObjects("<Object><Key>a</Key>" + element + "</Object>").getText())
        .contains("<Error><Key>a</Key><Code>InvalidArgument");
    server.createRequest("HEAD", "/clips/a").send().assertStatus(200);
  }

  @Test
  void refusesLongVersionIdWithoutEchoingIt() {
    RawResponse response =
        deleteObjects(
            "<Object><Key>a</Key><VersionId>" + "v".repeat(100_000) + "</VersionId></Object>");

    assertThat(response.body().length).isLessThan(1000);
    response.assertError(400, "MalformedXML");
  }

  private RawResponse deleteObjects(String elements) {
    return server
        .createRequest("POST", "/clips?delete")
        .setBody("<Delete>" + elements + "</Delete>")
        .send();
  }
}

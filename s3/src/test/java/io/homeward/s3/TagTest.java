package io.homeward.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Action;
import io.homeward.protocol.cluster.Grant;
import io.homeward.s3.wire.XmlElement;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TagTest {
  private static final String PUBLIC_POLICY =
      """
      {"Statement": [{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject",
        "Resource": "arn:aws:s3:::clips/*"}]}""";

  @RegisterExtension final TestServer server = new TestServer();

  @Test
  void parsesTheHeaderAsAQuery() {
    putObject("reviewed&lang=&caf%C3%A9=a+b%2B%3Dc").assertStatus(200);

    assertThat(readTags("/clips/k"))
        .isEqualTo(Map.of("reviewed", "", "lang", "", "café", "a b+=c"));
    server.createRequest("HEAD", "/clips/k").send().assertHeader("x-amz-tagging-count", "3");
  }

  @ParameterizedTest
  @CsvSource({
    "lang=en&lang=de, InvalidArgument",
    "a=%FF, InvalidArgument",
    "=b, InvalidTag",
    "aws:a=b, InvalidTag",
    "a=%3Cb%3E, InvalidTag",
    "a=%0D%0A, InvalidTag",
    "a&b&c&d&e&f&g&h&i&j&k, InvalidTag"
  })
  void storesNothingWithInvalidTags(String header, String expectedCode) {
    putObject(header).assertError(400, expectedCode);

    assertThat(server.store.objects).isEmpty();
  }

  @Test
  void limitsTheLengthsOfKeysAndValues() {
    putObject("k".repeat(128) + "=" + "v".repeat(256)).assertStatus(200);
    putObject("k".repeat(129)).assertError(400, "InvalidTag");
    putObject("k=" + "v".repeat(257)).assertError(400, "InvalidTag");
  }

  @Test
  void copiesTagsIndependentlyOfMetadata() {
    putObject("a=1");

    startCopy("kept").setHeader("x-amz-metadata-directive", "REPLACE").send().assertStatus(200);
    startCopy("cleared").setHeader("x-amz-tagging-directive", "REPLACE").send().assertStatus(200);
    startCopy("replaced")
        .setHeader("x-amz-tagging-directive", "REPLACE")
        .setHeader("x-amz-tagging", "b=2")
        .send()
        .assertStatus(200);
    startCopy("refused")
        .setHeader("x-amz-tagging-directive", "MERGE")
        .send()
        .assertError(400, "InvalidArgument");

    assertThat(readTags("/clips/kept")).isEqualTo(Map.of("a", "1"));
    assertThat(readTags("/clips/cleared")).isEmpty();
    assertThat(readTags("/clips/replaced")).isEqualTo(Map.of("b", "2"));
  }

  @Test
  void hidesTheTagsOfAPublicObject() {
    putObject("owner=ana");
    server.createRequest("PUT", "/clips?policy").setBody(PUBLIC_POLICY).send().assertStatus(204);
    addKey("OTHER", "other", Action.ACTION_WRITE);
    server.store.createBucket("other", "");
    RawRequest copy =
        server
            .createRequest("PUT", "/other/copy")
            .setHeader("x-amz-copy-source", "clips/k")
            .setCredentials("OTHER", "secret");

    assertThat(readPublicly("/clips/k").assertStatus(200).headers())
        .doesNotContainKey("x-amz-tagging-count");
    readPublicly("/clips/k?tagging").assertError(403, "AccessDenied");
    copy.send().assertError(403, "AccessDenied");
    copy.setHeader("x-amz-tagging-directive", "REPLACE").send().assertStatus(200);
  }

  @ParameterizedTest
  @CsvSource({
    "GET, /clips/k?tagging, ACTION_READ",
    "PUT, /clips/k?tagging, ACTION_WRITE",
    "DELETE, /clips/k?tagging, ACTION_WRITE",
    "GET, /clips?tagging, ACTION_MANAGE",
    "PUT, /clips?tagging, ACTION_MANAGE",
    "DELETE, /clips?tagging, ACTION_MANAGE",
    "DELETE, /clips?publicAccessBlock, ACTION_MANAGE",
    "DELETE, /clips?ownershipControls, ACTION_MANAGE"
  })
  void needsExactlyItsAction(String method, String target, Action neededAction) {
    String document = "<Tagging><TagSet><Tag><Key>a</Key><Value/></Tag></TagSet></Tagging>";
    putObject("a=1");
    server.createRequest("PUT", "/clips?tagging").setBody(document).send().assertStatus(204);

    for (Action action : EnumSet.range(Action.ACTION_READ, Action.ACTION_DELETE_VERSION)) {
      addKey("APP", "clips", action);
      RawResponse response =
          server
              .createRequest(method, target)
              .setBody(method.equals("PUT") ? document : "")
              .setCredentials("APP", "secret")
              .send();
      assertThat(response.status())
          .as(action.name())
          .isIn(action == neededAction ? List.of(200, 204) : List.of(403));
    }
  }

  @Test
  void tagsABucketAtItsCreation() {
    server
        .createRequest("PUT", "/fresh")
        .setBody(
            "<CreateBucketConfiguration><Tags><Tag><Key>a</Key><Value>1</Value></Tag></Tags></CreateBucketConfiguration>")
        .send()
        .assertStatus(200);

    assertThat(readTags("/fresh")).isEqualTo(Map.of("a", "1"));
    server.createRequest("DELETE", "/fresh?tagging").send().assertStatus(204);
    server.createRequest("GET", "/fresh?tagging").send().assertError(404, "NoSuchTagSet");
  }

  private RawResponse putObject(String tagging) {
    return server
        .createRequest("PUT", "/clips/k")
        .setHeader("x-amz-tagging", tagging)
        .setBody("x")
        .send();
  }

  private RawRequest startCopy(String key) {
    return server.createRequest("PUT", "/clips/" + key).setHeader("x-amz-copy-source", "clips/k");
  }

  private RawResponse readPublicly(String target) {
    return server.createRequest("GET", target).omitSignature().send();
  }

  private Map<String, String> readTags(String path) {
    String document =
        server.createRequest("GET", path + "?tagging").send().assertStatus(200).getText();
    return XmlElement.parse(document, "Tagging").getChild("TagSet").children().stream()
        .collect(
            Collectors.toMap(tag -> tag.getChildText("Key"), tag -> tag.getChildText("Value")));
  }

  private void addKey(String id, String bucketName, Action action) {
    server.store.accessKeys.put(
        id,
        AccessKey.newBuilder()
            .setId(id)
            .setSecret("secret")
            .addGrants(Grant.newBuilder().setBucket(bucketName).addActions(action))
            .build());
  }
}

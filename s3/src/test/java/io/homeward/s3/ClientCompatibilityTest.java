package io.homeward.s3;

import static io.homeward.s3.TestServer.BUCKET;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.AccessControlPolicy;
import software.amazon.awssdk.services.s3.model.BucketCannedACL;
import software.amazon.awssdk.services.s3.model.ObjectCannedACL;
import software.amazon.awssdk.services.s3.model.ObjectOwnership;
import software.amazon.awssdk.services.s3.model.Permission;
import software.amazon.awssdk.services.s3.model.Type;

/** Details of Amazon S3's answers on which particular clients depend. */
class ClientCompatibilityTest {
  /** What an XML parser that infers types, as that of minio-js, converts to a number. */
  private static final String NUMBER = "(?i)0x[0-9a-f]+|[0-9.]+(e-?[0-9]+)?";

  @RegisterExtension final TestServer server = new TestServer();

  @ParameterizedTest
  @ValueSource(strings = {"0418", "04180414"})
  void issuesNoListingTokenThatLooksLikeNumber(String numericToken) {
    server.store.putObject(
        new String(Base64.getDecoder().decode(numericToken), UTF_8), new byte[1]);
    server.store.putObject("😀", new byte[1]);
    String target = "/clips?list-type=2&max-keys=1";

    String token = sendGet(target).getElementText("NextContinuationToken");

    assertThat(token).doesNotMatch(NUMBER);
    for (String issued : new String[] {token, numericToken}) {
      assertThat(sendGet(target + "&continuation-token=" + issued).getElementText("Key"))
          .isEqualTo("😀");
    }
  }

  @Test
  void issuesNoBucketTokenThatLooksLikeNumber() {
    server.store.createBucket("123", "");
    server.store.createBucket("123-a", "");

    String token = sendGet("/?max-buckets=1").getElementText("ContinuationToken");

    assertThat(token).doesNotMatch(NUMBER);
    for (String issued : new String[] {token.replace("!", "%21"), "123"}) {
      assertThat(sendGet("/?max-buckets=1&continuation-token=" + issued).getElementText("Name"))
          .isEqualTo("123-a");
    }
    assertThat(sendGet("/clips/missing").getElementText("RequestId")).startsWith("F");
  }

  @ParameterizedTest
  @CsvSource({
    "s3.test:9000, /clips/a%20b, http, http://s3.test:9000/clips/a%20b",
    "clips.s3.test, /a%20b, https, https://clips.s3.test/a%20b"
  })
  void returnsAbsoluteLocationOfCompletedUpload(
      String host, String path, String forwardedScheme, String expectedLocation) {
    RawResponse response =
        startCompletion(path, "0".repeat(32))
            .setHeader("host", host)
            .setUnsignedHeader("x-forwarded-proto", forwardedScheme)
            .send();

    assertThat(response.getElementText("Location")).isEqualTo(expectedLocation);
  }

  @Test
  void leavesMalformedEntityTagToIndexWhichChecksUploadIdFirst() {
    startCompletion("/clips/k", "malformed").send();

    assertThat(server.store.lastCompletion.getParts(0).getMd5()).isEmpty();
  }

  @Test
  void acceptsHeaderThatIsSignedAsUtf8AndSentAsLatin1() {
    RawRequest request =
        server
            .createRequest("PUT", "/clips/k")
            .setSigningCharset(UTF_8)
            .setHeader("x-amz-meta-title", "café")
            .setBody("x");

    request.send().assertStatus(200);

    server.createRequest("HEAD", "/clips/k").send().assertHeader("x-amz-meta-title", "café");
    request.setCredentials("ROOT", "wrong").send().assertError(403, "SignatureDoesNotMatch");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "abc", "-1", "1, 2", "99999999999999999999"})
  void answersMalformedContentLength(String value) {
    server
        .createRequest("PUT", "/clips/k")
        .setHeader("content-length", value)
        .send()
        .assertError(400, "InvalidRequest")
        .assertHeader("connection", "close");
  }

  @Test
  void answersAclRequestsAsWithEnforcedBucketOwnership() {
    server.store.putObject("k", new byte[1]);
    try (S3Client client = server.createClientBuilder().build()) {
      client.putObjectAcl(request -> request.bucket(BUCKET).key("k").acl(ObjectCannedACL.PRIVATE));
      client.putBucketAcl(request -> request.bucket(BUCKET).acl(BucketCannedACL.PRIVATE));
      var acl = client.getObjectAcl(request -> request.bucket(BUCKET).key("k"));
      var policy = AccessControlPolicy.builder().owner(acl.owner()).grants(acl.grants()).build();
      client.putObjectAcl(request -> request.bucket(BUCKET).key("k").accessControlPolicy(policy));

      assertThat(acl.grants()).hasSize(1);
      assertThat(acl.grants().getFirst().permission()).isEqualTo(Permission.FULL_CONTROL);
      assertThat(acl.grants().getFirst().grantee().type()).isEqualTo(Type.CANONICAL_USER);
      assertThat(acl.grants().getFirst().grantee().id()).isEqualTo(acl.owner().id());
      assertThat(client.getBucketAcl(request -> request.bucket(BUCKET)).grants())
          .isEqualTo(acl.grants());
      assertThat(
              client
                  .getBucketOwnershipControls(request -> request.bucket(BUCKET))
                  .ownershipControls()
                  .rules()
                  .getFirst()
                  .objectOwnership())
          .isEqualTo(ObjectOwnership.BUCKET_OWNER_ENFORCED);
    }
    assertThat(server.store.objects.get("k").bytes()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/clips?acl", "/clips/k?acl"})
  void refusesAclThatGrantsAccess(String target) {
    server.store.putObject("k", new byte[1]);
    String publicGrant =
        """
        <AccessControlPolicy><AccessControlList><Grant><Permission>READ</Permission>
        <Grantee><URI>http://acs.amazonaws.com/groups/global/AllUsers</URI></Grantee>
        </Grant></AccessControlList></AccessControlPolicy>
        """;
    for (RawRequest request :
        new RawRequest[] {
          server.createRequest("PUT", target).setHeader("x-amz-acl", "public-read"),
          server.createRequest("PUT", target).setHeader("x-amz-grant-read", "id=other"),
          server.createRequest("PUT", target).setBody(publicGrant)
        }) {
      request.send().assertError(400, "AccessControlListNotSupported");
    }
  }

  @Test
  void refusesAclRequestForMissingKeyOrAnonymousCaller() {
    server.store.putObject("k", new byte[1]);
    server.store.setBucketPolicy(
        server.store.buckets.get(BUCKET),
        """
        {"Statement": {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject",
          "Resource": "arn:aws:s3:::clips/*"}}
        """);

    sendGet("/clips/missing?acl").assertError(404, "NoSuchKey");
    server
        .createRequest("PUT", "/clips/missing?acl")
        .setHeader("x-amz-acl", "private")
        .send()
        .assertError(404, "NoSuchKey");
    server.createRequest("GET", "/clips/k?acl").omitSignature().send().assertStatus(403);
    server.createRequest("GET", "/clips?acl").omitSignature().send().assertStatus(403);
  }

  private RawRequest startCompletion(String path, String entityTag) {
    String uploadId =
        server.createRequest("POST", "/clips/k?uploads").send().getElementText("UploadId");
    return server
        .createRequest("POST", path + "?uploadId=" + uploadId)
        .setBody(
            """
            <CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part>
            </CompleteMultipartUpload>
            """
                .formatted(entityTag));
  }

  private RawResponse sendGet(String target) {
    return server.createRequest("GET", target).send();
  }
}

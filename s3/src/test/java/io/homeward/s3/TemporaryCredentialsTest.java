package io.homeward.s3;

import static io.homeward.s3.TestServer.BUCKET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Action;
import io.homeward.protocol.cluster.Grant;
import io.homeward.protocol.credentials.SessionClaims;
import io.homeward.s3.auth.SessionToken;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.function.Consumer;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache.ApacheHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.sts.StsClient;
import software.amazon.awssdk.services.sts.model.AssumeRoleRequest;
import software.amazon.awssdk.services.sts.model.Credentials;

class TemporaryCredentialsTest {
  private static final AwsCredentials ROOT = TestServer.CREDENTIALS.resolveCredentials();
  private static final String UPLOAD_STATEMENT =
      "{'Effect': 'Allow', 'Action': 's3:PutObject', 'Resource': 'arn:aws:s3:::clips/é/*'}";

  @RegisterExtension final TestServer server = new TestServer();

  @ParameterizedTest
  @CsvSource({"s3:GetObject, 403, ", "s3:GetObject*, 200, 1"})
  void sessionCopiesAndCountsTagsOnlyIfItMayReadThem(
      String action, int expectedStatus, String expectedCount) {
    server
        .createRequest("PUT", "/clips/k")
        .setHeader("x-amz-tagging", "owner=a")
        .setBody("clip")
        .send()
        .assertStatus(200);
    AwsSessionCredentials session =
        createSession(
            ROOT,
            "{'Effect': 'Allow', 'Action': ['s3:PutObject', 's3:GetObjectVersion', '%s'], 'Resource': '*'}"
                .formatted(action));

    startRequest(session, "PUT", "/clips/copy")
        .setHeader("x-amz-copy-source", "clips/k")
        .send()
        .assertStatus(expectedStatus);
    startRequest(session, "POST", "/clips/k?uploads")
        .setHeader("x-amz-homeward-metadata-version-id", "null")
        .send()
        .assertStatus(expectedStatus);
    assertThat(
            startRequest(session, "HEAD", "/clips/k").send().headers().get("x-amz-tagging-count"))
        .isEqualTo(expectedCount);
  }

  @Test
  void sessionUploadsOnlyToItsPrefix() {
    try (S3Client client = createClient(createSession(ROOT, UPLOAD_STATEMENT))) {
      client.putObject(put -> put.bucket(BUCKET).key("é/a"), RequestBody.fromString("a"));
      String uploadId = client.createMultipartUpload(b -> b.bucket(BUCKET).key("é/b")).uploadId();
      String entityTag =
          client
              .uploadPart(
                  part -> part.bucket(BUCKET).key("é/b").uploadId(uploadId).partNumber(1),
                  RequestBody.fromString("b"))
              .eTag();
      assertDenied(
          () -> client.abortMultipartUpload(b -> b.bucket(BUCKET).key("é/b").uploadId(uploadId)));
      CompletedPart part = CompletedPart.builder().partNumber(1).eTag(entityTag).build();
      client.completeMultipartUpload(
          b -> b.bucket(BUCKET).key("é/b").uploadId(uploadId).multipartUpload(m -> m.parts(part)));

      assertDenied(() -> client.putObject(b -> b.bucket(BUCKET).key("é"), RequestBody.empty()));
      assertDenied(() -> client.getObjectAsBytes(b -> b.bucket(BUCKET).key("é/a")));
      assertDenied(() -> client.deleteObject(b -> b.bucket(BUCKET).key("é/a")));
      assertDenied(() -> client.listObjectsV2(b -> b.bucket(BUCKET).prefix("é/")));
      assertDenied(() -> client.deleteBucketCors(b -> b.bucket(BUCKET)));
      assertDenied(() -> client.getBucketLocation(b -> b.bucket("clip")));
      assertDenied(
          () ->
              client.copyObject(
                  copy ->
                      copy.sourceBucket(BUCKET)
                          .sourceKey("é/a")
                          .destinationBucket(BUCKET)
                          .destinationKey("é/c")));
    }
    assertThat(server.store.objects).containsOnlyKeys("é/a", "é/b");
  }

  @Test
  void distinguishesVersionsAndListingPrefixes() {
    server.store.putObject("u1/a", new byte[1]);
    AwsSessionCredentials session =
        createSession(
            ROOT,
            """
            {'Effect': 'Allow', 'Action': 'S3:getobject', 'Resource': 'arn:aws:s3:::clips/u1/a'},
            {'Effect': 'Allow', 'Action': ['s3:ListBucket'], 'Resource': 'arn:aws:s3:::clips',
             'Condition': {'StringLike': {'s3:prefix': ['u1/*', 'shared/']}}}
            """);

    startRequest(session, "GET", "/clips/u1/a").send().assertStatus(200);
    startRequest(session, "GET", "/clips?prefix=u1%2Fx").send().assertStatus(200);
    startRequest(session, "GET", "/clips?prefix=shared%2F").send().assertStatus(200);
    for (String target :
        new String[] {
          "/clips/u1/ab",
          "/clips/u1/a?versionId=null",
          "/clips/u1/a?tagging=",
          "/clips",
          "/clips?prefix=u1",
          "/clips?prefix=shared%2Fx",
          "/clips?prefix=u1%2F&versions="
        }) {
      startRequest(session, "GET", target).send().assertError(403, "AccessDenied");
    }
  }

  @Test
  void sessionNeverExceedsItsParentAndEndsWithIt() {
    Instant revocationTime = Instant.now().plusSeconds(600);
    server.store.accessKeys.put(
        "APP",
        AccessKey.newBuilder()
            .setId("APP")
            .setSecret("secret")
            .setRevokeAtMillis(revocationTime.toEpochMilli())
            .addGrants(
                Grant.newBuilder().setBucket(BUCKET).setPrefix("a").addActions(Action.ACTION_WRITE))
            .build());
    var parent = AwsBasicCredentials.create("APP", "secret");
    AwsSessionCredentials session =
        createSession(parent, "{'Effect': 'Allow', 'Action': '*', 'Resource': '*'}");

    startRequest(session, "PUT", "/clips/a").setBody("x").send().assertStatus(200);
    startRequest(session, "PUT", "/clips/b").setBody("x").send().assertError(403, "AccessDenied");
    startRequest(session, "GET", "/clips/a").send().assertError(403, "AccessDenied");
    assertDenied(() -> assumeRole(session, _ -> {}));
    assertThat(assumeRole(parent, _ -> {}).expiration()).isBeforeOrEqualTo(revocationTime);

    server.store.accessKeys.remove("APP");
    startRequest(session, "PUT", "/clips/a").send().assertError(403, "InvalidAccessKeyId");
  }

  @Test
  void refusesChangedMissingAndForeignTokens() throws Exception {
    AwsSessionCredentials session = createSession(ROOT, UPLOAD_STATEMENT);
    SessionClaims widened =
        SessionClaims.parseFrom(Base64.getUrlDecoder().decode(session.sessionToken())).toBuilder()
            .clearPolicyJson()
            .build();

    sendWithToken(session, Base64.getUrlEncoder().encodeToString(widened.toByteArray()))
        .assertError(403, "SignatureDoesNotMatch");
    sendWithToken(session, createSession(ROOT, UPLOAD_STATEMENT).sessionToken())
        .assertError(400, "InvalidToken");
    sendWithToken(session, "no token!").assertError(400, "InvalidToken");
    sendWithToken(session, "").assertError(403, "InvalidAccessKeyId");
    assertThat(server.store.objects).isEmpty();
  }

  @Test
  void refusesExpiredToken() {
    SessionToken token =
        SessionToken.create(
            SessionClaims.newBuilder()
                .setParentAccessKeyId(TestServer.ACCESS_KEY_ID)
                .setExpiresAtSeconds(Instant.now().getEpochSecond()));
    AccessKey key = token.deriveSessionKey(server.store.accessKeys.get(TestServer.ACCESS_KEY_ID));
    var session = AwsSessionCredentials.create(key.getId(), key.getSecret(), token.text());

    sendWithToken(session, token.text()).assertError(400, "ExpiredToken");
  }

  @Test
  void expiresAfterTheRequestedDuration() {
    Instant start = Instant.now();
    Instant expiration = assumeRole(ROOT, request -> request.durationSeconds(900)).expiration();

    assertThat(expiration.minus(Duration.ofMinutes(15)))
        .isBetween(start.minusSeconds(1), Instant.now());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'Effect': 'Deny', 'Action': 's3:*', 'Resource': '*'}",
        "{'Effect': 'Allow', 'NotAction': 's3:GetObject', 'Resource': '*'}",
        "{'Effect': 'Allow', 'Action': 's3:PutBucketPolicy', 'Resource': '*'}",
        "{'Effect': 'Allow', 'Action': 's3:*'}",
        "{'Effect': 'Allow', 'Action': 's3:*', 'Resource': 'clips/*'}",
        "{'Effect': 'Allow', 'Action': 's3:*', 'Resource': 'arn:aws:s3:::clips/*.mp4'}",
        "{'Effect': 'Allow', 'Action': 's3:*', 'Resource': 'arn:aws:s3:::clips/${aws:userid}/*'}",
        "{'Effect': 'Allow', 'Action': 's3:*', 'Resource': '*', 'Condition': {'StringLike': {'s3:prefix': 'a'}}}",
        "{'Effect': 'Allow', 'Action': 's3:ListBucket', 'Resource': '*', 'Condition': {'Bool': {}}}",
        "{'Effect': 'Allow', 'Action': 's3:ListBucket', 'Resource': '*', 'Condition': []}",
        "'text'",
        "{",
        ""
      })
  void refusesStatementThatIsNotUnderstood(String statement) {
    assertError(() -> createSession(ROOT, statement), "MalformedPolicyDocument");
  }

  @Test
  void refusesInvalidRequestsWithTheErrorsOfSts() {
    assertError(() -> assumeRole(ROOT, b -> b.durationSeconds(43_201)), "ValidationError");
    assertError(() -> assumeRole(ROOT, b -> b.roleArn("uploader")), "ValidationError");
    assertError(() -> assumeRole(ROOT, b -> b.roleSessionName("a\nb")), "ValidationError");
    assertError(() -> assumeRole(ROOT, b -> b.policyArns(arn -> arn.arn("a"))), "ValidationError");
    assertError(
        () -> createSession(ROOT, UPLOAD_STATEMENT.replace("é", "é".repeat(1000))),
        "PackedPolicyTooLarge");
    assertError(
        () -> assumeRole(AwsBasicCredentials.create(TestServer.ACCESS_KEY_ID, "wrong"), _ -> {}),
        "SignatureDoesNotMatch");
    RawRequest signedForS3 = server.createRequest("POST", "/").setBody("Action=AssumeRole");
    assertThat(signedForS3.send().assertStatus(400).getText()).contains("/sts/aws4_request");
    signedForS3.omitSignature().send().assertStatus(403);
  }

  private RawResponse sendWithToken(AwsSessionCredentials session, String token) {
    return startRequest(session, "PUT", "/clips/k").setHeader("x-amz-security-token", token).send();
  }

  private RawRequest startRequest(AwsSessionCredentials session, String method, String target) {
    return server
        .createRequest(method, target)
        .setCredentials(session.accessKeyId(), session.secretAccessKey())
        .setHeader("x-amz-security-token", session.sessionToken());
  }

  private S3Client createClient(AwsCredentials credentials) {
    return server
        .createClientBuilder()
        .credentialsProvider(StaticCredentialsProvider.create(credentials))
        .build();
  }

  /** {@code statements} has single quotes for double ones. */
  private AwsSessionCredentials createSession(AwsCredentials parent, String statements) {
    String policy = "{'Version': '2012-10-17', 'Statement': [" + statements + "]}";
    Credentials issued = assumeRole(parent, request -> request.policy(policy.replace('\'', '"')));
    return AwsSessionCredentials.create(
        issued.accessKeyId(), issued.secretAccessKey(), issued.sessionToken());
  }

  private Credentials assumeRole(AwsCredentials parent, Consumer<AssumeRoleRequest.Builder> edit) {
    try (StsClient client =
        StsClient.builder()
            .endpointOverride(server.getEndpoint())
            .region(Region.US_WEST_2)
            .credentialsProvider(StaticCredentialsProvider.create(parent))
            .httpClientBuilder(ApacheHttpClient.builder())
            .overrideConfiguration(options -> options.retryStrategy(AwsRetryStrategy.doNotRetry()))
            .build()) {
      AssumeRoleRequest.Builder request =
          AssumeRoleRequest.builder()
              .roleArn("arn:aws:iam::000000000000:role/uploader")
              .roleSessionName("u1");
      edit.accept(request);
      return client.assumeRole(request.build()).credentials();
    }
  }

  private static void assertDenied(ThrowingCallable call) {
    assertError(call, "AccessDenied");
  }

  private static void assertError(ThrowingCallable call, String expectedCode) {
    assertThatExceptionOfType(AwsServiceException.class)
        .isThrownBy(call)
        .extracting(error -> error.awsErrorDetails().errorCode())
        .isEqualTo(expectedCode);
  }
}

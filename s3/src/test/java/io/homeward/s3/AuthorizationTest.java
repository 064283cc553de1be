package io.homeward.s3;

import static io.homeward.s3.TestServer.BUCKET;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Action;
import io.homeward.protocol.cluster.Grant;
import io.homeward.s3.auth.Presigner;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.net.URLEncoder;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Configuration;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;

class AuthorizationTest {
  private static final String PUBLIC_POLICY =
      """
      {"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Principal": {"AWS": ["*"]},
        "Action": "s3:GetObject", "Resource": "arn:aws:s3:::clips/public/*"}]}
      """;

  @RegisterExtension final TestServer server = new TestServer();

  @Test
  void refusesWrongCredentialsAndTimes() {
    startPut("k").omitSignature().send().assertError(403, "AccessDenied");
    startPut("k").setCredentials("ROOT", "wrong").send().assertError(403, "SignatureDoesNotMatch");
    startPut("k").setCredentials("OTHER", "x").send().assertError(403, "InvalidAccessKeyId");
    startPut("k").setSentTarget("/clips/other").send().assertError(403, "SignatureDoesNotMatch");
    startPut("k").setUnsignedHeader("x-amz-meta-a", "b").send().assertError(403, "AccessDenied");
    startPut("k")
        .setTime(Instant.now().minus(Duration.ofMinutes(16)))
        .send()
        .assertError(403, "RequestTimeTooSkewed");
    RawResponse oldVersion =
        startPut("k").omitSignature().setHeader("authorization", "AWS ROOT:c2ln").send();
    assertThat(oldVersion.assertStatus(400).getText()).contains("s3v4");
    assertThat(server.store.objects).isEmpty();

    startPut("k").setTime(Instant.now().plus(Duration.ofMinutes(10))).send().assertStatus(200);
  }

  @Test
  void signsAndStoresRawPlusAsSpace() {
    startPut("a%20b%2A").setSentTarget("/clips/a+b*").send().assertStatus(200);

    assertThat(server.store.objects).containsOnlyKeys("a b*");
  }

  @Test
  void confinesPresignedUrlToItsRequest() {
    server.store.putObject("secret", new byte[1]);
    String target = presignPut(PutObjectRequest.builder());

    startAnonymous("GET", target).send().assertError(403, "SignatureDoesNotMatch");
    startAnonymous("PUT", target.replace("/k?", "/j?")).send().assertStatus(403);
    startAnonymous("PUT", target + "&x-amz-meta-a=b").send().assertStatus(403);
    startAnonymous("PUT", target)
        .setHeader("x-amz-copy-source", "clips/secret")
        .send()
        .assertError(403, "AccessDenied");
    startAnonymous("PUT", target.replaceFirst("Expires=\\d+", "Expires=604801"))
        .send()
        .assertError(400, "AuthorizationQueryParametersError");
    assertThat(
            startAnonymous("PUT", target.replaceAll("=(ROOT%2F)?20\\d\\d", "=$12001"))
                .send()
                .getText())
        .contains("Request has expired");
    assertThat(server.store.objects).containsOnlyKeys("secret");

    startAnonymous("PUT", target).setBody("x").send().assertStatus(200);
  }

  @Test
  void appliesHeadersInPresignedQueryExceptChecksumOfEmptyBody() {
    startAnonymous("PUT", presignPutWithChecksum("AAAAAQ=="))
        .setBody("x")
        .send()
        .assertError(400, "BadDigest");
    startAnonymous("PUT", presignPutWithChecksum("AAAAAA==")).setBody("x").send().assertStatus(200);

    server.createRequest("HEAD", "/clips/k").send().assertHeader("x-amz-meta-owner", "ana");
  }

  @Test
  void acceptsUrlOfOwnPresigner() {
    var presigner =
        new Presigner(server.store.accessKeys.get("ROOT"), Instant.now(), Duration.ofHours(1));
    String url = presigner.createUrl(HttpMethod.PUT, server.getEndpoint(), BUCKET, "é +?");

    startAnonymous("PUT", url.replace(server.getEndpoint().toString(), ""))
        .setBody("x")
        .send()
        .assertStatus(200);

    assertThat(server.store.objects).containsOnlyKeys("é +?");
  }

  @Test
  void verifiesVersion2PresignedUrl() {
    long expiry = Instant.now().getEpochSecond() + 600;
    String query =
        signVersion2("PUT\n\ntext/plain\n" + expiry + "\nx-amz-meta-a:b\n/clips/a%20b", expiry);
    String target = "/clips/a%20b?content-type=text%2Fplain&x-amz-meta-a=b&" + query;

    startAnonymous("PUT", target + "&uploadId=u&partNumber=1")
        .setBody("x")
        .send()
        .assertStatus(403);
    startAnonymous("PUT", target + "&x-amz-copy-source=clips/j")
        .setBody("x")
        .send()
        .assertStatus(403);
    startAnonymous("PUT", target)
        .setHeader("content-type", "text/html")
        .setBody("x")
        .send()
        .assertStatus(403);
    startAnonymous("PUT", target).setBody("x").send().assertStatus(200);
    assertThat(
            startAnonymous("GET", "/clips/k?" + signVersion2("GET\n\n\n1\n/clips/k", 1))
                .send()
                .getText())
        .contains("Request has expired");
  }

  @ParameterizedTest
  @CsvSource({
    "GET, /clips/, /clips/?prefix=bob%2F",
    "GET, /clips/, /clips?list-type=2&prefix=bob%2F",
    "GET, /clips/?versions, /clips?versions&prefix=bob%2F",
    "GET, /clips/?uploads, /clips?uploads&prefix=bob%2F",
    "GET, /, /?prefix=c",
    "POST, /clips/?delete, /clips?delete",
    "PUT, /clips/?policy, /clips?policy",
    "PUT, /clips/?cors, /clips?cors",
    "PUT, /fresh/, /fresh?x-id=CreateBucket",
    "DELETE, /clips/, /clips?x-id=DeleteBucket"
  })
  void refusesVersion2UrlWhoseSignatureOmitsWhatIsAuthorized(
      String method, String signedResource, String target) {
    server.store.putObject("bob/k", new byte[1]);
    long expiry = Instant.now().getEpochSecond() + 600;
    String query = signVersion2(method + "\n\n\n" + expiry + "\n" + signedResource, expiry);

    RawResponse response = startAnonymous(method, target + "&" + query).send();

    assertThat(response.assertError(403, "AccessDenied").getText()).contains("s3v4");
  }

  @Test
  void refusesVersion2UrlForAttributesThatIsEditedIntoDownload() {
    server.store.putObject("k", new byte[1]);
    long expiry = Instant.now().getEpochSecond() + 600;
    String query =
        signVersion2("GET\n\n\n" + expiry + "\nx-amz-object-attributes:ETag\n/clips/k", expiry);

    startAnonymous("GET", "/clips/k?x-amz-object-attributes=ETag&" + query)
        .send()
        .assertError(403, "AccessDenied");
  }

  @ParameterizedTest
  @CsvSource({"GET, acl, 403", "PUT, acl, 403", "GET, attributes, 400", "GET, x-id, 200"})
  void confinesVersion2UrlToItsObjectOperation(String method, String parameter, int status) {
    server.store.putObject("k", new byte[1]);
    long expiry = Instant.now().getEpochSecond() + 600;
    String query = signVersion2(method + "\n\n\n" + expiry + "\n/clips/k", expiry);

    startAnonymous(method, "/clips/k?" + parameter + "&" + query).send().assertStatus(status);
  }

  @Test
  void refusesUrlWithoutLifetime() {
    // The signer's clock is ahead, so the test does not depend on when a second ends.
    var presigner =
        new Presigner(
            server.store.accessKeys.get("ROOT"),
            Instant.now().plusSeconds(60),
            Duration.ofHours(1));
    String url = presigner.createUrl(HttpMethod.PUT, server.getEndpoint(), BUCKET, "k");
    String target = url.replace(server.getEndpoint().toString(), "");

    RawResponse response =
        startAnonymous("PUT", target.replace("Expires=3600", "Expires=0")).send();

    assertThat(response.assertError(403, "AccessDenied").getText()).contains("has expired");
  }

  @Test
  void confinesScopedKeyToItsBucketPrefixAndActions() {
    Grant grant =
        Grant.newBuilder()
            .setBucket(BUCKET)
            .setPrefix("ana/")
            .addAllActions(
                List.of(
                    Action.ACTION_WRITE,
                    Action.ACTION_LIST,
                    Action.ACTION_DELETE,
                    Action.ACTION_MANAGE))
            .build();
    server.store.accessKeys.put(
        "ANA", AccessKey.newBuilder().setId("ANA").setSecret("s").addGrants(grant).build());
    server.store.createBucket("other", "");
    server.store.putObject("bob/k", new byte[1]);

    startScoped("PUT", "/clips/ana/k").send().assertStatus(200);
    startScoped("GET", "/clips?prefix=ana%2F").send().assertStatus(200);
    startScoped("HEAD", "/clips").send().assertStatus(200);
    startScoped("PUT", "/clips").send().assertError(409, "BucketAlreadyOwnedByYou");
    assertThat(startScoped("GET", "/").send().getText()).contains("clips").doesNotContain("other");
    for (String request :
        List.of(
            "PUT /clips/bob/k",
            "PUT /other/ana/k",
            "GET /clips/ana/k",
            "GET /clips?prefix=an",
            "GET /clips?uploads",
            "POST /clips/bob/k?uploads",
            "DELETE /clips/bob/k",
            "DELETE /clips",
            "PUT /clips?policy",
            "PUT /fresh",
            "GET /other?location")) {
      int spaceIndex = request.indexOf(' ');
      startScoped(request.substring(0, spaceIndex), request.substring(spaceIndex + 1))
          .send()
          .assertError(403, "AccessDenied");
    }
    startScoped("PUT", "/clips/ana/copy")
        .setHeader("x-amz-copy-source", "clips/bob/k")
        .send()
        .assertStatus(403);
    String batch =
        "<Delete><Object><Key>ana/k</Key></Object><Object><Key>bob/k</Key></Object></Delete>";
    assertThat(startScoped("POST", "/clips?delete").setBody(batch).send().getText())
        .contains("<Deleted><Key>ana/k</Key>", "<Error><Key>bob/k</Key><Code>AccessDenied</Code>");
    assertThat(server.store.objects).containsOnlyKeys("bob/k");
  }

  @Test
  void refusesBucketChangeByKeyThatWasRevokedDuringRequest() throws IOException {
    RawRequest request = server.createRequest("PUT", "/clips?policy").setBody(PUBLIC_POLICY);
    try (RawConnection connection = server.connect()) {
      connection.write(request.setHeader("expect", "100-continue").encodeHead());
      connection.readResponse().assertStatus(100);
      server.store.accessKeys.clear();
      connection.write(PUBLIC_POLICY);

      connection.readResponse().assertError(403, "AccessDenied");
    }
    assertThat(server.store.buckets.get(BUCKET).getPolicyJson()).isEmpty();
  }

  @Test
  void asksAShardEvenForRequestsWithoutEffect() {
    server.store.isAccessWithdrawnInShards = true;

    server.createRequest("GET", "/clips?list-type=2&max-keys=0").send().assertStatus(403);
    server
        .createRequest("PUT", "/clips?acl")
        .setHeader("x-amz-acl", "private")
        .send()
        .assertStatus(403);
  }

  @Test
  void servesPublicPrefixOnlyWhilePolicyAllowsIt() {
    server.store.putObject("public/k", new byte[1]);
    server.store.putObject("private/k", new byte[1]);
    startAnonymous("GET", "/clips/public/k").send().assertStatus(403);

    server.createRequest("PUT", "/clips?policy").setBody(PUBLIC_POLICY).send().assertStatus(204);

    assertThat(server.createRequest("GET", "/clips?policy").send().getText())
        .isEqualTo(PUBLIC_POLICY);
    startAnonymous("GET", "/clips/public/k").send().assertStatus(200);
    startAnonymous("GET", "/clips/public/k?response-content-type=text/html")
        .send()
        .assertStatus(400);
    startAnonymous("GET", "/clips/private/k").send().assertStatus(403);
    startAnonymous("GET", "/clips/public/../private/k").send().assertError(404, "NoSuchKey");
    startAnonymous("GET", "/clips?prefix=public/").send().assertStatus(403);
    startAnonymous("GET", "/").send().assertStatus(403);
    startAnonymous("PUT", "/clips/public/k").setBody("x").send().assertStatus(403);
    server.createRequest("DELETE", "/clips?policy").send().assertStatus(204);
    startAnonymous("GET", "/clips/public/k").send().assertStatus(403);
    server.createRequest("GET", "/clips?policy").send().assertError(404, "NoSuchBucketPolicy");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Allow>Deny",
        "s3:GetObject>s3:*",
        "clips/>other/",
        "public/*>*/public",
        "[\"*\"]>[\"ana\"]",
        "\"Action\">\"Condition\": {}, \"Action\"",
        "]}\n>"
      })
  void refusesPolicyThatItCannotEnforce(String replacement) {
    int arrowIndex = replacement.indexOf('>');
    String policy =
        PUBLIC_POLICY.replace(
            replacement.substring(0, arrowIndex), replacement.substring(arrowIndex + 1));

    server
        .createRequest("PUT", "/clips?policy")
        .setBody(policy)
        .send()
        .assertError(400, "MalformedPolicy");
  }

  @Test
  void appliesCorsRulesToPreflightsAndErrors() {
    startPreflight("https://app.example.com", "PUT").send().assertError(403, "AccessForbidden");
    String rules =
        """
        <CORSConfiguration><CORSRule><AllowedOrigin>https://*.example.com</AllowedOrigin>
        <AllowedMethod>PUT</AllowedMethod><AllowedHeader>content-*</AllowedHeader>
        <ExposeHeader>ETag</ExposeHeader><MaxAgeSeconds>60</MaxAgeSeconds></CORSRule></CORSConfiguration>
        """;
    server.createRequest("PUT", "/clips?cors").setBody(rules).send().assertStatus(200);

    startPreflight("https://app.example.com", "PUT")
        .setHeader("access-control-request-headers", "Content-Type")
        .send()
        .assertStatus(200)
        .assertHeader("access-control-allow-origin", "https://app.example.com")
        .assertHeader("access-control-allow-headers", "Content-Type")
        .assertHeader("access-control-max-age", "60");
    startPreflight("https://app.example.com", "PUT")
        .setHeader("access-control-request-headers", "other")
        .send()
        .assertStatus(403);
    startPreflight("https://app.example.com", "DELETE").send().assertStatus(403);
    startPreflight("https://example.org", "PUT").send().assertStatus(403);
    startPut("k")
        .setCredentials("ROOT", "wrong")
        .setHeader("origin", "https://app.example.com")
        .send()
        .assertStatus(403)
        .assertHeader("access-control-expose-headers", "ETag");
    for (RawRequest request :
        List.of(
            startPut("k".repeat(1025)),
            startPut("k").setUnsignedHeader("padding", "x".repeat(17_000)))) {
      request
          .setHeader("origin", "https://app.example.com")
          .send()
          .assertStatus(400)
          .assertHeader("access-control-allow-origin", "https://app.example.com");
    }
    assertThat(startPut("k").setHeader("origin", "https://example.org").send().headers())
        .doesNotContainKey("access-control-allow-origin");
    assertThat(server.createRequest("GET", "/clips/k").send().headers().get("vary"))
        .contains("Origin");
  }

  private RawRequest startPreflight(String origin, String method) {
    return startAnonymous("OPTIONS", "/clips/k?X-Amz-Signature=other")
        .setHeader("origin", origin)
        .setHeader("access-control-request-method", method);
  }

  @SuppressWarnings("deprecation") // SigV2 is defined with SHA-1.
  private static String signVersion2(String text, long expiry) {
    byte[] signature =
        Hashing.hmacSha1(TestServer.SECRET.getBytes(UTF_8)).hashString(text, UTF_8).asBytes();
    return "AWSAccessKeyId=ROOT&Expires=%d&Signature=%s"
        .formatted(expiry, URLEncoder.encode(Base64.getEncoder().encodeToString(signature), UTF_8));
  }

  private String presignPutWithChecksum(String checksum) {
    return presignPut(
        PutObjectRequest.builder()
            .overrideConfiguration(
                options ->
                    options
                        .putRawQueryParameter("x-amz-checksum-crc32", checksum)
                        .putRawQueryParameter("x-amz-meta-owner", "ana")));
  }

  private String presignPut(PutObjectRequest.Builder put) {
    try (S3Presigner presigner =
        S3Presigner.builder()
            .endpointOverride(server.getEndpoint())
            .region(Region.EU_CENTRAL_1)
            .credentialsProvider(TestServer.CREDENTIALS)
            .serviceConfiguration(S3Configuration.builder().pathStyleAccessEnabled(true).build())
            .build()) {
      return presigner
          .presignPutObject(
              request ->
                  request
                      .signatureDuration(Duration.ofMinutes(10))
                      .putObjectRequest(put.bucket(BUCKET).key("k").build()))
          .url()
          .getFile();
    }
  }

  private RawRequest startPut(String key) {
    return server.createRequest("PUT", "/clips/" + key).setBody("x");
  }

  private RawRequest startAnonymous(String method, String target) {
    return server.createRequest(method, target).omitSignature();
  }

  private RawRequest startScoped(String method, String target) {
    return server.createRequest(method, target).setCredentials("ANA", "s").setBody("");
  }
}

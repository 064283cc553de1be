package io.homeward.s3.sts;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.primitives.Longs;
import io.homeward.common.Scheduler;
import io.homeward.objectapi.Digests;
import io.homeward.objectapi.RequestDeadline;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.credentials.SessionClaims;
import io.homeward.s3.auth.Authenticator;
import io.homeward.s3.auth.Caller;
import io.homeward.s3.auth.SessionPolicy;
import io.homeward.s3.auth.SessionToken;
import io.homeward.s3.body.PayloadReader;
import io.homeward.s3.operation.RequestTrace;
import io.homeward.s3.wire.Account;
import io.homeward.s3.wire.RequestBody;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Limits;
import io.homeward.s3.wire.S3Request;
import io.homeward.s3.wire.S3Request.Parameter;
import io.homeward.s3.wire.S3Response;
import io.homeward.s3.wire.XmlWriter;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** STS's AssumeRole on one event loop. Every role stands for the caller's own key. */
public final class AssumeRole {
  private static final Duration DEFAULT_DURATION = Duration.ofHours(1);
  private static final Duration MIN_DURATION = Duration.ofMinutes(15);
  private static final Duration MAX_DURATION = Duration.ofHours(12);
  private static final int MAX_POLICY_BYTES = 2048;
  private static final Pattern ROLE_ARN = Pattern.compile("arn(:[^:]*){4}:.+");
  private static final Pattern SESSION_NAME = Pattern.compile("[\\w+=,.@-]{2,64}");
  private static final Set<String> PARAMETER_NAMES =
      Set.of("Action", "Version", "RoleArn", "RoleSessionName", "DurationSeconds", "Policy");

  private final Scheduler scheduler;
  private final Authenticator authenticator;

  public AssumeRole(Scheduler scheduler, Authenticator authenticator) {

    this.scheduler = scheduler;
    this.authenticator = authenticator;
  }

  /** S3 has no POST without a bucket. */
  public static boolean isStsRequest(S3Request request) {
    return request.bucketName().isEmpty() && request.method().equals(HttpMethod.POST);
  }

  /** Reads the body before the authentication, because STS clients send no header with its hash. */
  public CompletableFuture<S3Response> run(
      S3Request request, RequestBody body, RequestDeadline deadline, RequestTrace trace) {
    return new PayloadReader(request.headers(), null)
        .readText(body, "", S3Limits.MAX_FORM_FIELD_BYTES)
        .thenCompose(
            form -> {
              deadline.endBody();
              byte[] formBytes = form.getBytes(UTF_8);
              byte[] formHash = Digests.SHA256.create().digest(formBytes);
              return deadline
                  .limitRead(authenticator.authenticateSts(request, ByteBufUtil.hexDump(formHash)))
                  .thenApply(
                      caller -> {
                        trace.setCaller(caller);
                        return issueCredentials(caller, parseParameters(request, formBytes));
                      });
            });
  }

  private S3Response issueCredentials(Caller caller, Map<String, String> parameters) {
    AccessKey parent = caller.accessKey();
    if (parent == null || caller.session() != null) {
      throw S3Error.ACCESS_DENIED.createException("%s may not assume a role", caller);
    }
    checkPattern(parameters, "RoleArn", ROLE_ARN);
    checkPattern(parameters, "RoleSessionName", SESSION_NAME);
    long expiryMillis = scheduler.getEpochMillis() + parseDuration(parameters).toMillis();
    if (parent.getRevokeAtMillis() != 0) {
      expiryMillis = Math.min(expiryMillis, parent.getRevokeAtMillis());
    }
    String sessionName = parameters.getOrDefault("RoleSessionName", "");
    SessionToken token =
        SessionToken.create(
            SessionClaims.newBuilder()
                .setParentAccessKeyId(parent.getId())
                .setSessionName(sessionName)
                .setExpiresAtSeconds(expiryMillis / 1000)
                .setPolicyJson(parsePolicy(parameters)));
    AccessKey sessionKey = token.deriveSessionKey(parent);
    return S3Response.createXml(
        XmlWriter.startSts("AssumeRoleResponse")
            .open("AssumeRoleResult")
            .open("Credentials")
            .add("AccessKeyId", sessionKey.getId())
            .add("SecretAccessKey", sessionKey.getSecret())
            .add("SessionToken", token.text())
            .addTime("Expiration", expiryMillis)
            .close()
            .open("AssumedRoleUser")
            .add("AssumedRoleId", parent.getId() + ':' + sessionName)
            .add(
                "Arn",
                "arn:aws:sts::%s:assumed-role/%s/%s"
                    .formatted(Account.ID, parent.getId(), sessionName)));
  }

  private static Map<String, String> parseParameters(S3Request request, byte[] form) {
    Map<String, String> parameters = new HashMap<>();
    for (Parameter parameter :
        Stream.concat(
                request.parameters().stream(),
                S3Request.parseQuery(new String(form, ISO_8859_1)).stream())
            .toList()) {
      if (parameters.put(parameter.name(), parameter.value()) != null) {
        throw S3Error.VALIDATION_ERROR.createException(
            "The parameter %s is repeated", parameter.name());
      }
    }
    String action = parameters.getOrDefault("Action", "");
    if (!action.equals("AssumeRole")) {
      throw S3Error.INVALID_ACTION.createException(
          "Action=%s is not supported; only AssumeRole is", action);
    }
    parameters.forEach(
        (name, value) -> {
          // SDKs send an empty list as a name without a value.
          if (!PARAMETER_NAMES.contains(name) && !value.isEmpty()) {
            throw S3Error.VALIDATION_ERROR.createException(
                "The parameter %s is not supported", name);
          }
        });
    return parameters;
  }

  /** The parameter may be absent, as it is from MinIO's SDKs. */
  private static void checkPattern(Map<String, String> parameters, String name, Pattern pattern) {
    String value = parameters.get(name);
    if (value != null && !pattern.matcher(value).matches()) {
      throw S3Error.VALIDATION_ERROR.createException("%s=%s must match %s", name, value, pattern);
    }
  }

  private static Duration parseDuration(Map<String, String> parameters) {
    String text = parameters.get("DurationSeconds");
    if (text == null) {
      return DEFAULT_DURATION;
    }
    Long seconds = Longs.tryParse(text);
    if (seconds == null
        || seconds < MIN_DURATION.toSeconds()
        || seconds > MAX_DURATION.toSeconds()) {
      throw S3Error.VALIDATION_ERROR.createException(
          "DurationSeconds=%s must be from %d to %d",
          text, MIN_DURATION.toSeconds(), MAX_DURATION.toSeconds());
    }
    return Duration.ofSeconds(seconds);
  }

  private static String parsePolicy(Map<String, String> parameters) {
    String document = parameters.get("Policy");
    if (document == null) {
      return "";
    }
    String policy = SessionPolicy.normalize(document);
    if (!UTF_8.newEncoder().canEncode(policy)) {
      throw S3Error.MALFORMED_POLICY_DOCUMENT.createException(
          "The policy has an unpaired surrogate");
    }
    int length = Utf8.encodedLength(policy);
    if (length > MAX_POLICY_BYTES) {
      throw S3Error.PACKED_POLICY_TOO_LARGE.createException(
          "The policy has %d bytes without white space; the limit is %d", length, MAX_POLICY_BYTES);
    }
    return policy;
  }
}

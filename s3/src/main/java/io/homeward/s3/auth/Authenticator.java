package io.homeward.s3.auth;

import com.google.common.base.Ascii;
import io.homeward.common.Scheduler;
import io.homeward.objectapi.ObjectStore;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Action;
import io.homeward.s3.wire.AmzHeaders;
import io.homeward.s3.wire.HeaderValues;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Exception;
import io.homeward.s3.wire.S3Request;
import io.homeward.s3.wire.S3Request.Parameter;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Determines the caller of each request on one event loop. */
public final class Authenticator {
  private static final int MAX_CACHED_KEY_COUNT = 4096;

  /** Query parameters that stand for no header. */
  private static final Set<String> SIGNATURE_PARAMETERS =
      Set.of(
          "x-amz-algorithm",
          "x-amz-credential",
          "x-amz-date",
          "x-amz-expires",
          "x-amz-signature",
          "x-amz-signedheaders");

  /** Headers that a query may hold, apart from those that start with "x-amz-". */
  private static final Set<String> OTHER_QUERY_HEADERS = Set.of("content-type", "content-md5");

  /** The JavaScript SDK presigns the checksum of an empty body, whatever will be uploaded. */
  private static final Parameter EMPTY_BODY_CHECKSUM =
      new Parameter("x-amz-checksum-crc32", "AAAAAA==");

  /** A form with none of these fields is anonymous. */
  private static final Set<String> FORM_CREDENTIAL_FIELDS =
      Set.of("policy", "awsaccesskeyid", "signature", "x-amz-credential", "x-amz-signature");

  private static final String TOKEN_PARAMETER = "X-Amz-Security-Token";

  private interface SignatureCheck {
    /** Throws unless {@code secretKey} has signed. Only a SigV4 request returns a verifier. */
    @Nullable ChunkVerifier verify(AccessKey secretKey);
  }

  private final ObjectStore store;
  private final BiFunction<S3Request, Action, PolicyAction> selectPolicyAction;
  private final Scheduler scheduler;
  private final Map<CredentialScope, SigningKey> signingKeys = new HashMap<>();

  public Authenticator(
      ObjectStore store,
      Scheduler scheduler,
      BiFunction<S3Request, Action, PolicyAction> selectPolicyAction) {
    this.selectPolicyAction = selectPolicyAction;
    this.store = store;
    this.scheduler = scheduler;
  }

  public static S3Exception createSignatureV2Refusal(String operationName) {
    return S3Error.ACCESS_DENIED.createException(
        "A SigV2 signature does not cover the parameters of %s; presign it with SigV4"
            + " (signature_version='s3v4')",
        operationName);
  }

  /** Returns the unverified key id of a SigV4 request, or null. Throws if it is malformed. */
  public static @Nullable String findClaimedAccessKeyId(S3Request request) {
    String authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION);
    String credential =
        authorization == null
            ? request.getParameter("X-Amz-Credential")
            : SignatureV4.getField(authorization, "Credential=");
    int endIndex = credential.indexOf('/');
    return endIndex > 0 ? credential.substring(0, endIndex) : null;
  }

  /** Verifies the signature, and adds to the request the headers that its signed query holds. */
  public CompletableFuture<Caller> authenticate(S3Request request) {
    long nowSeconds = scheduler.getEpochMillis() / 1000;
    String authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION);
    boolean isPresignedV4 =
        request.hasParameter("X-Amz-Algorithm")
            || request.hasParameter(SignatureV4.SIGNATURE_PARAMETER);
    boolean isPresignedV2 = request.hasParameter(SignatureV2.ACCESS_KEY_PARAMETER);
    if (authorization != null) {
      if (isPresignedV4 || isPresignedV2) {
        throw S3Error.INVALID_ARGUMENT.createException(
            "A presigned URL must not be sent with an Authorization header");
      }
      if (!authorization.startsWith(SignatureV4.ALGORITHM + " ")) {
        throw S3Error.INVALID_REQUEST.createException(
            "The Authorization header must use %s (signature_version='s3v4')",
            SignatureV4.ALGORITHM);
      }
      return verifyV4(
          request, SignatureV4.parseHeader(authorization, request.headers(), nowSeconds));
    }
    if (isPresignedV4) {
      return verifyV4(request, SignatureV4.parseQuery(request, nowSeconds));
    }
    if (isPresignedV2) {
      SignatureV2.checkExpiry(request, nowSeconds);
      mergeQueryHeaders(request);
      if (request.headers().contains(AmzHeaders.OBJECT_ATTRIBUTES)) {
        // Without its unsigned parameter "attributes", the URL would download the object.
        throw createSignatureV2Refusal("GetObjectAttributes");
      }
      return identifyCaller(
          request.getParameter(SignatureV2.ACCESS_KEY_PARAMETER),
          () -> request.headers().get(AmzHeaders.SECURITY_TOKEN, ""),
          action -> selectPolicyAction.apply(request, action),
          secretKey -> {
            SignatureV2.verifyUrl(request, secretKey);
            return null;
          });
    }
    return CompletableFuture.completedFuture(Caller.ANONYMOUS);
  }

  /** Verifies a request to STS, whose body has the SHA-256 {@code payloadHash}. */
  public CompletableFuture<Caller> authenticateSts(S3Request request, String payloadHash) {
    String authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    if (!authorization.startsWith(SignatureV4.ALGORITHM + " ")) {
      throw S3Error.ACCESS_DENIED.createException(
          "A request to STS needs an Authorization header with %s", SignatureV4.ALGORITHM);
    }
    return verifyV4(
        request,
        SignatureV4.parseHeader(
            authorization,
            request.headers(),
            CredentialScope.STS_SUFFIX,
            payloadHash,
            scheduler.getEpochMillis() / 1000));
  }

  /** Verifies the signature of a browser form's policy. Field names are in lower case. */
  public CompletableFuture<Caller> authenticateForm(Map<String, String> fields) {
    if (FORM_CREDENTIAL_FIELDS.stream().noneMatch(fields::containsKey)) {
      throw S3Error.ACCESS_DENIED.createException("The form has no policy before its file");
    }
    String policy = getRequiredField(fields, "policy");
    Supplier<String> getTokenText =
        () -> fields.getOrDefault(AmzHeaders.SECURITY_TOKEN.toString(), "");
    String accessKeyIdV2 = fields.get("awsaccesskeyid");
    if (accessKeyIdV2 != null) {
      String signature = getRequiredField(fields, "signature");
      return identifyCaller(
          accessKeyIdV2,
          getTokenText,
          _ -> PolicyAction.PUT_OBJECT,
          secretKey -> {
            SignatureV2.verify(policy, secretKey, signature, "policy");
            return null;
          });
    }
    if (!SignatureV4.ALGORITHM.equals(fields.get("x-amz-algorithm"))) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "The form field x-amz-algorithm must be %s", SignatureV4.ALGORITHM);
    }
    CredentialScope credential =
        CredentialScope.parse(
            fields.getOrDefault("x-amz-credential", ""), S3Error.INVALID_ARGUMENT);
    String signature = getRequiredField(fields, "x-amz-signature");
    return identifyCaller(
        credential.accessKeyId(),
        getTokenText,
        _ -> PolicyAction.PUT_OBJECT,
        secretKey -> {
          Signatures.checkEqual(
              getSigningKey(secretKey, credential).sign(policy), signature, "policy");
          return null;
        });
  }

  private static String getRequiredField(Map<String, String> fields, String name) {
    String value = fields.get(name);
    if (value == null) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "The form has no field %s before its file", name);
    }
    return value;
  }

  private CompletableFuture<Caller> verifyV4(S3Request request, SignatureV4 signature) {
    return identifyCaller(
        signature.credential().accessKeyId(),
        () ->
            request.headers().get(AmzHeaders.SECURITY_TOKEN, request.getParameter(TOKEN_PARAMETER)),
        action -> selectPolicyAction.apply(request, action),
        secretKey -> {
          ChunkVerifier chunkVerifier =
              signature.verify(request, getSigningKey(secretKey, signature.credential()));
          mergeQueryHeaders(request);
          return chunkVerifier;
        });
  }

  /** A token beside a permanent key is ignored, as SDKs may take it from another source. */
  private CompletableFuture<Caller> identifyCaller(
      String accessKeyId,
      Supplier<String> getTokenText,
      PolicyAction.Selector selector,
      SignatureCheck check) {
    String tokenText = SessionToken.isTemporaryKeyId(accessKeyId) ? getTokenText.get() : "";
    if (tokenText.isEmpty()) {
      return store
          .findAccessKey(accessKeyId)
          .thenApply(
              found -> {
                AccessKey accessKey = requireKey(found, "The access key id does not exist");
                return new Caller(accessKey, null, check.verify(accessKey));
              });
    }
    var token = SessionToken.parse(tokenText, accessKeyId, scheduler.getEpochMillis() / 1000);
    return store
        .findAccessKey(token.claims().getParentAccessKeyId())
        .thenApply(
            found -> {
              AccessKey parent = requireKey(found, "The session's access key has been revoked");
              ChunkVerifier chunkVerifier = check.verify(token.deriveSessionKey(parent));
              return new Caller(parent, Session.create(token.claims(), selector), chunkVerifier);
            });
  }

  private static AccessKey requireKey(Optional<AccessKey> found, String message) {
    return found.orElseThrow(() -> S3Error.INVALID_ACCESS_KEY_ID.createException("%s", message));
  }

  private SigningKey getSigningKey(AccessKey accessKey, CredentialScope credential) {
    SigningKey key = signingKeys.get(credential);
    if (key == null || !key.isDerivedFrom(accessKey)) {
      if (signingKeys.size() >= MAX_CACHED_KEY_COUNT) {
        signingKeys.clear();
      }
      key = new SigningKey(accessKey, credential.scope());
      signingKeys.put(credential, key);
    }
    return key;
  }

  /** Presigners move headers into the query. A header that is present as well takes precedence. */
  private static void mergeQueryHeaders(S3Request request) {
    for (Parameter parameter : request.parameters()) {
      String name = Ascii.toLowerCase(parameter.name());
      if ((name.startsWith(AmzHeaders.PREFIX) || OTHER_QUERY_HEADERS.contains(name))
          && !SIGNATURE_PARAMETERS.contains(name)
          && !parameter.equals(EMPTY_BODY_CHECKSUM)
          && !request.headers().contains(name)) {
        request.headers().set(name, HeaderValues.fromText(name, parameter.value()));
      }
    }
  }
}

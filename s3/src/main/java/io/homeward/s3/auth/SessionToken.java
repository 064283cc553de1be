package io.homeward.s3.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.BaseEncoding;
import com.google.protobuf.InvalidProtocolBufferException;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.credentials.SessionClaims;
import io.homeward.s3.wire.S3Error;
import io.homeward.s3.wire.S3Exception;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Base64;
import javax.crypto.Mac;

/**
 * The token of temporary credentials. Every gateway derives the session's secret from the token and
 * the parent key, so nothing is stored.
 *
 * @param text the claims in URL-safe Base64
 */
public record SessionToken(String text, SessionClaims claims) {
  private static final String ACCESS_KEY_ID_PREFIX = "ASIA";
  private static final int ACCESS_KEY_ID_RANDOM_BYTES = 10;
  private static final int MAX_TEXT_LENGTH = 4096;

  /** Longer than a date, which is the only other message that SigV4 signs with the same key. */
  private static final String SECRET_CONTEXT = "homeward-session-secret\n";

  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();

  /** Returns a token with {@code claims} and a new access key id. */
  public static SessionToken create(SessionClaims.Builder claims) {
    var idBytes = new byte[ACCESS_KEY_ID_RANDOM_BYTES];
    RANDOM.nextBytes(idBytes);
    SessionClaims complete =
        claims.setAccessKeyId(ACCESS_KEY_ID_PREFIX + BaseEncoding.base32().encode(idBytes)).build();
    return new SessionToken(ENCODER.encodeToString(complete.toByteArray()), complete);
  }

  static boolean isTemporaryKeyId(String accessKeyId) {
    return accessKeyId.startsWith(ACCESS_KEY_ID_PREFIX);
  }

  /** The claims are authentic only once a signature has matched {@link #deriveSessionKey}. */
  static SessionToken parse(String text, String accessKeyId, long nowSeconds) {
    SessionClaims claims = decodeClaims(text);
    if (!claims.getAccessKeyId().equals(accessKeyId)) {
      throw createInvalidToken();
    }
    if (nowSeconds >= claims.getExpiresAtSeconds()) {
      throw S3Error.EXPIRED_TOKEN.createException(
          "The session token expired at %s",
          Instant.ofEpochSecond(Math.max(0, claims.getExpiresAtSeconds())));
    }
    return new SessionToken(text, claims);
  }

  /** Returns the id and the secret with which the session signs. */
  public AccessKey deriveSessionKey(AccessKey parent) {
    Mac mac = Signatures.createMac("HmacSHA256", Signatures.getV4Key(parent));
    return AccessKey.newBuilder()
        .setId(claims.getAccessKeyId())
        .setSecret(ENCODER.encodeToString(mac.doFinal((SECRET_CONTEXT + text).getBytes(UTF_8))))
        .build();
  }

  private static SessionClaims decodeClaims(String text) {
    if (text.length() > MAX_TEXT_LENGTH) {
      throw createInvalidToken();
    }
    try {
      return SessionClaims.parseFrom(Base64.getUrlDecoder().decode(text));
    } catch (IllegalArgumentException | InvalidProtocolBufferException _) {
      throw createInvalidToken();
    }
  }

  private static S3Exception createInvalidToken() {
    return S3Error.INVALID_TOKEN.createException(
        "The session token is malformed, or belongs to another access key id");
  }
}

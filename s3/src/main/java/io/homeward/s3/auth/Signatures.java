package io.homeward.s3.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.homeward.protocol.cluster.AccessKey;
import io.homeward.s3.wire.S3Error;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** What both signature versions share. */
final class Signatures {
  private Signatures() {}

  /** Returns the first HMAC key of SigV4. The map holds its hash in place of a long secret. */
  static byte[] getV4Key(AccessKey key) {
    return key.getSecret().isEmpty()
        ? key.getSignatureV4Key().toByteArray()
        : ("AWS4" + key.getSecret()).getBytes(UTF_8);
  }

  static byte[] getV2Key(AccessKey key) {
    return (key.getSecret().isEmpty() ? key.getSignatureV2Key() : key.getSecretBytes())
        .toByteArray();
  }

  /** Throws for an empty {@code key}, so a key without a secret or hashes verifies nothing. */
  static Mac createMac(String algorithm, byte[] key) {
    try {
      Mac mac = Mac.getInstance(algorithm);
      mac.init(new SecretKeySpec(key, algorithm));
      return mac;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Compares in constant time. */
  static boolean isEqual(String expected, String provided) {
    return MessageDigest.isEqual(expected.getBytes(ISO_8859_1), provided.getBytes(ISO_8859_1));
  }

  /** {@code subject} names what was signed. */
  static void checkEqual(String expected, String provided, String subject) {
    if (!isEqual(expected, provided)) {
      throw S3Error.SIGNATURE_DOES_NOT_MATCH.createException(
          "The signature of the %s does not match; check the secret key and the signing method",
          subject);
    }
  }
}

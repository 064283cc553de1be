package io.homeward.cluster.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.homeward.protocol.cluster.AccessKey;
import java.security.MessageDigest;

/**
 * Keeps admin secrets off the nodes. HMAC replaces a key that is longer than its block by the key's
 * hash (RFC 2104). So for a long secret the hashes verify S3 signatures, while the admin API needs
 * the secret itself, which they do not reveal.
 */
public final class KeySecrets {
  /** The block size of SHA-1 and SHA-256. */
  private static final int HMAC_BLOCK_BYTES = 64;

  private KeySecrets() {}

  /** Returns {@code key} with hashes in place of its secret, if that is long enough for them. */
  @SuppressWarnings("deprecation") // SigV2 is defined over SHA-1.
  public static AccessKey hashSecret(AccessKey key) {
    if (key.getSecretBytes().size() <= HMAC_BLOCK_BYTES) {
      return key;
    }
    return removeSigningKeys(key).toBuilder()
        .setSignatureV4Key(computeHash(Hashing.sha256(), "AWS4" + key.getSecret()))
        .setSignatureV2Key(computeHash(Hashing.sha1(), key.getSecret()))
        .build();
  }

  /**
   * Returns a key that can check a presented secret, but can neither sign nor verify signatures.
   */
  static AccessKey removeSigningKeys(AccessKey key) {
    return key.toBuilder()
        .setSecretDigest(getDigest(key))
        .clearSecret()
        .clearSignatureV4Key()
        .clearSignatureV2Key()
        .build();
  }

  /** Compares in constant time. */
  public static boolean isSecretOf(AccessKey key, String secret) {
    return MessageDigest.isEqual(getDigest(key).toByteArray(), computeDigest(secret).toByteArray());
  }

  private static ByteString getDigest(AccessKey key) {
    return key.getSecret().isEmpty() ? key.getSecretDigest() : computeDigest(key.getSecret());
  }

  /** The prefix keeps the digest from being the HMAC key of any signature. */
  private static ByteString computeDigest(String secret) {
    return computeHash(Hashing.sha256(), "Homeward secret " + secret);
  }

  private static ByteString computeHash(HashFunction function, String text) {
    return ByteString.copyFrom(function.hashString(text, UTF_8).asBytes());
  }
}

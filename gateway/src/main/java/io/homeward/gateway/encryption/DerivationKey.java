package io.homeward.gateway.encryption;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.homeward.protocol.encryption.ContentSecret;
import java.security.MessageDigest;

/**
 * A master key or a customer's key. Each value that it derives is an HMAC-SHA256 of a label byte
 * and an attempt's secret, so neither input alone gives the AES key. Thread-safe.
 */
final class DerivationKey {
  private static final byte AES_KEY_LABEL = 1;
  private static final byte CHECK_LABEL = 2;
  private static final byte ID_LABEL = 3;
  private static final byte ENTITY_TAG_LABEL = 4;
  private static final int CHECK_BYTES = 16;

  private final HashFunction hmac;

  DerivationKey(ByteString key) {
    hmac = Hashing.hmacSha256(key.toByteArray());
  }

  /** Returns a public name for the key, which is never 0. */
  long computeId() {
    return Longs.fromByteArray(deriveBytes(ID_LABEL, ByteString.EMPTY)) | 1;
  }

  ByteString deriveAesKey(ByteString secretValue) {
    return ByteString.copyFrom(deriveBytes(AES_KEY_LABEL, secretValue));
  }

  ByteString deriveCheck(ByteString secretValue) {
    return ByteString.copyFrom(deriveBytes(CHECK_LABEL, secretValue), 0, CHECK_BYTES);
  }

  ByteString deriveEntityTag(ByteString md5) {
    return ByteString.copyFrom(deriveBytes(ENTITY_TAG_LABEL, md5), 0, md5.size());
  }

  /** Returns whether {@code secret} was created under this key. */
  boolean matchesCheck(ContentSecret secret) {
    return MessageDigest.isEqual(
        deriveCheck(secret.getValue()).toByteArray(), secret.getKeyCheck().toByteArray());
  }

  private byte[] deriveBytes(byte label, ByteString secretValue) {
    return hmac.newHasher().putByte(label).putBytes(secretValue.toByteArray()).hash().asBytes();
  }
}

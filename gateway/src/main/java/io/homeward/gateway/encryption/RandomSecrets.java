package io.homeward.gateway.encryption;

import com.google.protobuf.ByteString;
import java.security.SecureRandom;
import java.util.Arrays;

/** Draws secrets from {@link SecureRandom} in batches, since each of its calls takes a lock. */
final class RandomSecrets {
  private static final int BATCH_SECRET_COUNT = 16;
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final ThreadLocal<RandomSecrets> BATCHES =
      ThreadLocal.withInitial(RandomSecrets::new);

  private final byte[] bytes = new byte[BATCH_SECRET_COUNT * ContentCipher.KEY_BYTES];
  private int offset = bytes.length;

  private RandomSecrets() {}

  static ByteString createSecret() {
    return BATCHES.get().takeSecret();
  }

  private ByteString takeSecret() {
    if (offset == bytes.length) {
      RANDOM.nextBytes(bytes);
      offset = 0;
    }
    ByteString secret = ByteString.copyFrom(bytes, offset, ContentCipher.KEY_BYTES);
    Arrays.fill(bytes, offset, offset + ContentCipher.KEY_BYTES, (byte) 0);
    offset += ContentCipher.KEY_BYTES;
    return secret;
  }
}

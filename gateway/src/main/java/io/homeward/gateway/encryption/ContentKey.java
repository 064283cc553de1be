package io.homeward.gateway.encryption;

import io.homeward.protocol.encryption.ContentSecret;
import io.homeward.protocol.encryption.EncryptionKind;
import io.homeward.protocol.encryption.KeystreamRange;
import io.homeward.protocol.gateway.SourceBytes;
import org.jspecify.annotations.Nullable;

/** The cipher of one attempt to store an object or a part, and the secret that its row keeps. */
public record ContentKey(ContentSecret secret, ContentCipher cipher) {
  /** Returns {@code source} with the instruction to encrypt it from {@code position} on. */
  public SourceBytes addTargetKeystream(SourceBytes source, long position) {
    return source.toBuilder()
        .setTargetKeystream(
            KeystreamRange.newBuilder().setKey(cipher.getKey()).setPosition(position))
        .build();
  }

  public static EncryptionKind getKind(@Nullable ContentSecret secret) {
    if (secret == null) {
      return EncryptionKind.ENCRYPTION_KIND_NONE;
    }
    return secret.getKeyCheck().isEmpty() || secret.getMasterKeyId() != 0
        ? EncryptionKind.ENCRYPTION_KIND_SERVER
        : EncryptionKind.ENCRYPTION_KIND_CUSTOMER;
  }

  /** Omits the secret. */
  @Override
  public String toString() {
    return "ContentKey";
  }
}

package io.homeward.gateway.encryption;

import io.homeward.protocol.encryption.ContentSecret;
import io.homeward.protocol.encryption.KeystreamRange;
import io.homeward.protocol.gateway.SourceBytes;

/** The cipher of one attempt to store an object or a part, and the secret that its row keeps. */
public record ContentKey(ContentSecret secret, ContentCipher cipher) {
  /** Returns {@code source} with the instruction to encrypt it from {@code position} on. */
  public SourceBytes addTargetKeystream(SourceBytes source, long position) {
    return source.toBuilder()
        .setTargetKeystream(
            KeystreamRange.newBuilder().setKey(cipher.getKey()).setPosition(position))
        .build();
  }

  /** Omits the secret. */
  @Override
  public String toString() {
    return "ContentKey";
  }
}

package io.homeward.s3.auth;

import io.netty.buffer.ByteBufUtil;

/** Verifies the signatures of an aws-chunked body, each of which covers the previous one. */
public final class ChunkVerifier {
  private static final String EMPTY_SHA256 =
      "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";

  private final SigningKey key;
  private final String timestamp;
  private String previousSignature;

  ChunkVerifier(SigningKey key, String timestamp, String requestSignature) {
    this.key = key;
    this.timestamp = timestamp;
    previousSignature = requestSignature;
  }

  public void verifyChunk(byte[] sha256, String signature) {
    String hashes = EMPTY_SHA256 + '\n' + ByteBufUtil.hexDump(sha256);
    verify("AWS4-HMAC-SHA256-PAYLOAD", hashes, signature, "chunk");
  }

  public void verifyTrailer(byte[] sha256, String signature) {
    verify("AWS4-HMAC-SHA256-TRAILER", ByteBufUtil.hexDump(sha256), signature, "trailer");
  }

  private void verify(String algorithm, String hashes, String signature, String subject) {
    String expected = key.sign(algorithm, timestamp, previousSignature + '\n' + hashes);
    Signatures.checkEqual(expected, signature, subject);
    previousSignature = expected;
  }
}

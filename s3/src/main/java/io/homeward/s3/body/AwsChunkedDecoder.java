package io.homeward.s3.body;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import io.homeward.objectapi.Digests;
import io.homeward.s3.auth.ChunkVerifier;
import io.homeward.s3.wire.S3Error;
import io.netty.buffer.ByteBuf;
import java.security.MessageDigest;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decodes an aws-chunked body in constant memory. Bytes are passed on before their chunk's
 * signature can be verified, so nothing may be committed until {@link #finish} has returned.
 *
 * <pre>
 * body    = *(size [";chunk-signature=" hex] CRLF data CRLF) "0" [signature] CRLF *trailer CRLF
 * trailer = name ":" value CRLF
 * </pre>
 */
final class AwsChunkedDecoder {
  private static final String SIGNATURE_EXTENSION = ";chunk-signature=";
  private static final String TRAILER_SIGNATURE = "x-amz-trailer-signature";
  private static final int MAX_LINE_LENGTH = 256;
  private static final int MAX_TRAILER_LINE_COUNT = 8;

  /** Receives the decoded bytes, and adds them to {@code chunkDigest} if there is one. */
  interface Output {
    void accept(ByteBuf bytes, @Nullable MessageDigest chunkDigest);
  }

  private enum State {
    CHUNK_HEADER,
    CHUNK_DATA,
    CHUNK_END,
    TRAILERS
  }

  private final @Nullable ChunkVerifier verifier;
  private final @Nullable MessageDigest chunkDigest;
  private final Output output;
  private final StringBuilder line = new StringBuilder(96);
  private final Map<String, String> trailers = new LinkedHashMap<>();
  private State state = State.CHUNK_HEADER;
  private long remainingChunkBytes;
  private String chunkSignature = "";
  private int trailerLineCount;

  /** {@code verifier} is null for unsigned chunks. */
  AwsChunkedDecoder(@Nullable ChunkVerifier verifier, Output output) {
    this.verifier = verifier;
    this.chunkDigest = verifier == null ? null : Digests.SHA256.create();
    this.output = output;
  }

  void decode(ByteBuf input) {
    while (input.isReadable()) {
      if (state == State.CHUNK_DATA) {
        int length = (int) Math.min(remainingChunkBytes, input.readableBytes());
        output.accept(input.readSlice(length), chunkDigest);
        remainingChunkBytes -= length;
        if (remainingChunkBytes == 0) {
          verifyChunk();
          state = State.CHUNK_END;
        }
      } else {
        appendToLine((char) input.readUnsignedByte());
      }
    }
  }

  /** Checks that the body is complete, and returns its trailers, with names in lower case. */
  Map<String, String> finish() {
    if (state != State.TRAILERS || !line.toString().isBlank()) {
      throw S3Error.INCOMPLETE_BODY.createException("The aws-chunked body ends prematurely");
    }
    String signature = trailers.remove(TRAILER_SIGNATURE);
    if (verifier != null && chunkDigest != null && !trailers.isEmpty()) {
      trailers.forEach(
          (name, value) -> chunkDigest.update((name + ':' + value + '\n').getBytes(ISO_8859_1)));
      verifier.verifyTrailer(chunkDigest.digest(), signature == null ? "" : signature);
    }
    return trailers;
  }

  private void appendToLine(char character) {
    if (character != '\n') {
      if (line.length() == MAX_LINE_LENGTH) {
        throw S3Error.INCOMPLETE_BODY.createException(
            "A line of the aws-chunked framing exceeds %d bytes", MAX_LINE_LENGTH);
      }
      line.append(character);
      return;
    }
    String text = line.toString().trim();
    line.setLength(0);
    switch (state) {
      case CHUNK_HEADER -> startChunk(text);
      case CHUNK_END -> endChunk(text);
      case TRAILERS -> addTrailer(text);
      case CHUNK_DATA -> throw new IllegalStateException("Chunk data has no lines");
    }
  }

  private void startChunk(String header) {
    int extensionIndex = header.indexOf(SIGNATURE_EXTENSION);
    Long size =
        Longs.tryParse(extensionIndex < 0 ? header : header.substring(0, extensionIndex), 16);
    if (size == null || size < 0) {
      throw S3Error.INCOMPLETE_BODY.createException("An aws-chunked chunk has no valid size");
    }
    chunkSignature =
        extensionIndex < 0 ? "" : header.substring(extensionIndex + SIGNATURE_EXTENSION.length());
    remainingChunkBytes = size;
    state = size == 0 ? State.TRAILERS : State.CHUNK_DATA;
    if (size == 0) {
      verifyChunk();
    }
  }

  private void endChunk(String text) {
    if (!text.isEmpty()) {
      throw S3Error.INCOMPLETE_BODY.createException("An aws-chunked chunk exceeds its size");
    }
    state = State.CHUNK_HEADER;
  }

  private void verifyChunk() {
    if (verifier != null && chunkDigest != null) {
      verifier.verifyChunk(chunkDigest.digest(), chunkSignature);
    }
  }

  /** Skips empty lines, because minio-go sends one before the trailer's signature. */
  private void addTrailer(String text) {
    int colonIndex = text.indexOf(':');
    if (++trailerLineCount > MAX_TRAILER_LINE_COUNT || (colonIndex < 0 && !text.isEmpty())) {
      throw S3Error.MALFORMED_TRAILER.createException(
          "The trailer must be at most %d lines of name:value", MAX_TRAILER_LINE_COUNT);
    }
    if (colonIndex >= 0) {
      trailers.put(
          Ascii.toLowerCase(text.substring(0, colonIndex).trim()),
          text.substring(colonIndex + 1).trim());
    }
  }
}

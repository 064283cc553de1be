package io.homeward.s3.operation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.homeward.s3.wire.S3Response;
import java.util.Arrays;

/** The bytes of an error response that is sent many times, each with another request id. */
final class EncodedResponse {
  private final byte[] bytes;
  private final int headerIdIndex;
  private final int bodyIdIndex;
  private final int headLength;

  /** Takes ownership of {@code response}, which has {@code requestId} in a header and its body. */
  EncodedResponse(S3Response response, String requestId) {
    var text = new StringBuilder("HTTP/1.1 ").append(response.status()).append("\r\n");
    response
        .headers()
        .setInt("content-length", response.content().readableBytes())
        .forEach(
            header ->
                text.append(header.getKey()).append(": ").append(header.getValue()).append("\r\n"));
    headLength = text.append("\r\n").length();
    text.append(response.content().toString(ISO_8859_1));
    response.discard();
    bytes = text.toString().getBytes(ISO_8859_1);
    headerIdIndex = text.indexOf(requestId);
    bodyIdIndex = text.lastIndexOf(requestId);
  }

  /** The next call overwrites the array. All request ids have the same length. */
  byte[] getBytes(String requestId, boolean omitsBody) {
    byte[] id = requestId.getBytes(ISO_8859_1);
    System.arraycopy(id, 0, bytes, headerIdIndex, id.length);
    System.arraycopy(id, 0, bytes, bodyIdIndex, id.length);
    return omitsBody ? Arrays.copyOf(bytes, headLength) : bytes;
  }
}

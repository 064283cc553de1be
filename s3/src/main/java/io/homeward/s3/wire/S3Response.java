package io.homeward.s3.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.homeward.objectapi.ObjectReader;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import org.jspecify.annotations.Nullable;

/**
 * An answer. Whoever sends or discards it releases the content and closes the reader.
 *
 * @param content the body, or its first bytes if there is a reader
 * @param reader the source of the {@code remainingLength} bytes that follow the content
 */
public record S3Response(
    HttpResponseStatus status,
    HttpHeaders headers,
    ByteBuf content,
    @Nullable ObjectReader reader,
    long remainingLength) {

  public static S3Response createEmpty(HttpResponseStatus status) {
    return new S3Response(status, new DefaultHttpHeaders(), Unpooled.EMPTY_BUFFER, null, 0);
  }

  public static S3Response createText(
      HttpResponseStatus status, CharSequence contentType, String text) {
    ByteBuf content = Unpooled.wrappedBuffer(text.getBytes(UTF_8));
    return new S3Response(status, new DefaultHttpHeaders(), content, null, 0)
        .setHeader(HttpHeaderNames.CONTENT_TYPE, contentType);
  }

  public static S3Response createXml(XmlWriter document) {
    return createXml(HttpResponseStatus.OK, document);
  }

  public static S3Response createXml(HttpResponseStatus status, XmlWriter document) {
    return createText(status, HttpHeaderValues.APPLICATION_XML, document.finish());
  }

  @CanIgnoreReturnValue
  public S3Response setHeader(CharSequence name, Object value) {
    headers.set(name, value);
    return this;
  }

  /** Frees a response that will not be sent. */
  public void discard() {
    content.release();
    if (reader != null) {
      reader.close();
    }
  }
}

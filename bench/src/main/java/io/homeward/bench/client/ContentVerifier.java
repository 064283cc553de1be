package io.homeward.bench.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Compares a response body, as it arrives, with the {@link Content} that its first bytes name. */
public final class ContentVerifier {
  private final ByteBuf header = Unpooled.buffer(Content.HEADER_SIZE, Content.HEADER_SIZE);
  private @Nullable Content content;
  private long offset;
  private boolean hasWrongBytes;

  void accept(ByteBuf bytes) {
    if (header.isWritable()) {
      header.writeBytes(bytes, Math.min(header.writableBytes(), bytes.readableBytes()));
      if (header.isWritable()) {
        return;
      }
      offset = Content.HEADER_SIZE;
      hasWrongBytes = header.getLong(8) < Content.HEADER_SIZE || header.getLong(16) != 0;
      content = hasWrongBytes ? null : new Content(header.getLong(0), header.getLong(8));
    }
    while (content != null && !hasWrongBytes && bytes.isReadable()) {
      ByteBuf expected = content.getBytes(offset, bytes.readableBytes());
      offset += expected.readableBytes();
      ByteBuf actual = bytes.readSlice(expected.readableBytes());
      hasWrongBytes = offset > content.size() || !actual.nioBuffer().equals(expected.nioBuffer());
    }
  }

  /** Returns whether any byte so far was wrong, even if the body is incomplete. */
  public boolean hasWrongBytes() {
    return hasWrongBytes;
  }

  /** Returns the content if the body was all of it, with every byte right. */
  public Optional<Content> getVerifiedContent() {
    return Optional.ofNullable(content).filter(whole -> !hasWrongBytes && offset == whole.size());
  }
}

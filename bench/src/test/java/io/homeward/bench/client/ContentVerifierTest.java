package io.homeward.bench.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Optional;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class ContentVerifierTest {
  @Property(tries = 200)
  void acceptsOnlyTheExactBytes(
      @ForAll long id,
      @ForAll @IntRange(min = 100, max = 200_000) int size,
      @ForAll @IntRange(min = 7, max = 100_000) int chunkSize,
      @ForAll @IntRange(max = 200_000) int position) {
    var content = new Content(id, size);
    ByteBuf bytes = Unpooled.buffer();
    while (bytes.writerIndex() < size) {
      bytes.writeBytes(content.getBytes(bytes.writerIndex(), size - bytes.writerIndex()));
    }
    int index = position % size;

    assertThat(verify(bytes.copy(), chunkSize)).contains(content);
    assertThat(verify(bytes.copy(0, index), chunkSize)).isEmpty();
    assertThat(verify(bytes.copy().writeByte(0), chunkSize)).isEmpty();
    assertThat(verify(bytes.setByte(index, bytes.getByte(index) ^ 1), chunkSize)).isEmpty();
  }

  private static Optional<Content> verify(ByteBuf bytes, int chunkSize) {
    var verifier = new ContentVerifier();
    while (bytes.isReadable()) {
      verifier.accept(bytes.readSlice(Math.min(chunkSize, bytes.readableBytes())));
    }
    return verifier.getVerifiedContent();
  }
}

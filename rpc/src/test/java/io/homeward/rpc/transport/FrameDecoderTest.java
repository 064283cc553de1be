package io.homeward.rpc.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.StringValue;
import io.homeward.rpc.Envelope;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class FrameDecoderTest {
  @Property
  void decodesFramesHoweverTheStreamIsSplit(
      @ForAll @Size(max = 5) List<byte[]> payloads,
      @ForAll @IntRange(min = 1, max = 300) int readSize) {
    ByteBuf stream = Unpooled.buffer();
    for (byte[] payload : payloads) {
      var content = new Envelope<>(StringValue.of("text"), Unpooled.wrappedBuffer(payload));
      ByteBuf prefix =
          Frame.encodePrefix(ByteBufAllocator.DEFAULT, Frame.Type.REQUEST, 7, 9, content);
      stream.writeBytes(prefix).writeBytes(payload);
      prefix.release();
    }
    var channel = new EmbeddedChannel(new FrameDecoder());
    while (stream.isReadable()) {
      channel.writeInbound(stream.readRetainedSlice(Math.min(readSize, stream.readableBytes())));
    }

    for (byte[] expectedPayload : payloads) {
      Frame frame = channel.readInbound();
      assertThat(frame.callId()).isEqualTo(9);
      assertThat(frame.parse(StringValue.parser()).message().getValue()).isEqualTo("text");
      assertThat(ByteBufUtil.getBytes(frame.payload())).isEqualTo(expectedPayload);
      frame.payload().release();
    }
    assertThat(channel.finish()).isFalse();
    assertThat(stream.refCnt()).isEqualTo(1);
  }

  @Property
  void decodesOrRejectsArbitraryBytesWithoutALeak(
      @ForAll @Size(max = 8) List<@Size(min = 1, max = 40) List<@IntRange(max = 3) Integer>> reads,
      @ForAll byte[] noise) {
    var channel = new EmbeddedChannel(new FrameDecoder());
    ByteBuf stream = Unpooled.buffer();
    // Mostly zeros, which make plausible headers.
    reads.forEach(read -> read.forEach(value -> stream.writeByte(value / 3)));
    stream.writeBytes(noise);
    try {
      while (stream.isReadable()) {
        channel.writeInbound(stream.readRetainedSlice(Math.min(23, stream.readableBytes())));
      }
    } catch (CorruptedFrameException e) {
      assertThat(e).hasMessageStartingWith("Invalid frame");
    }
    channel.inboundMessages().forEach(frame -> ((Frame) frame).payload().release());
    channel.close();
    assertThat(stream.refCnt()).isEqualTo(1);
  }
}

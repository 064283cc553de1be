package io.homeward.operations.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SingleRequestAggregatorTest {
  private final EmbeddedChannel channel =
      new EmbeddedChannel(new HttpServerCodec(), new SingleRequestAggregator(4));

  @AfterEach
  void closeChannel() {
    channel.finishAndReleaseAll();
  }

  @ParameterizedTest
  @CsvSource({"Expect: x, '', 417", "Content-Length: 5, 12345, 413"})
  void refusesOnceAndCloses(String header, String body, int expectedStatus) {
    sendRequests("POST / HTTP/1.1\r\n" + header + "\r\n\r\n" + body);

    assertThat(channel.outboundMessages().size()).isEqualTo(1);
    assertThat(((ByteBuf) channel.outboundMessages().element()).toString(US_ASCII))
        .startsWith("HTTP/1.1 " + expectedStatus);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void continuesAndDeliversOnlyTheFirstRequest() {
    for (int i = 0; i < 2; i++) {
      sendRequests("POST / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\nx");
    }

    assertThat(channel.outboundMessages().size()).isEqualTo(1);
    assertThat(channel.inboundMessages().size()).isEqualTo(1);
    assertThat(channel.isOpen()).isTrue();
  }

  @Test
  void retainsNoReadBufferOfAnIncompleteBody() {
    ByteBuf readBuffer =
        Unpooled.copiedBuffer(
            "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1;"
                + "e".repeat(4000)
                + "\r\na\r\n",
            US_ASCII);

    channel.writeInbound(readBuffer);

    assertThat(readBuffer.refCnt()).isZero();
    channel.writeInbound(Unpooled.copiedBuffer("1\r\nb\r\n0\r\n\r\n", US_ASCII));
    var request = (FullHttpRequest) channel.inboundMessages().element();
    assertThat(request.content().toString(US_ASCII)).isEqualTo("ab");
  }

  private void sendRequests(String request) {
    channel.writeInbound(Unpooled.copiedBuffer(request.repeat(100), US_ASCII));
  }
}

package io.homeward.common;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class FailureMessagesTest {
  @Test
  void describesARefusedConnectionWithoutTheSystemCall() throws IOException {
    try (var loops = new EventLoops("client", 1);
        var portReservation = new Socket()) {
      portReservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      Throwable failure =
          new Bootstrap()
              .group(loops.getGroup())
              .channel(EventLoops.getSocketChannelClass())
              .handler(new ChannelInboundHandlerAdapter())
              .connect(portReservation.getLocalSocketAddress())
              .awaitUninterruptibly()
              .cause();

      assertThat(FailureMessages.describeFailure(failure)).startsWith("Connection refused");
    }
  }
}

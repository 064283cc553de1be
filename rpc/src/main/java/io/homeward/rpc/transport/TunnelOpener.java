package io.homeward.rpc.transport;

import io.homeward.protocol.rpc.Hello;
import io.homeward.rpc.Envelope;
import io.homeward.rpc.tls.NodeTls;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import javax.net.ssl.SSLPeerUnverifiedException;

/**
 * Follows the TLS handler of a connection to a {@link Forwarder}. After that handshake it names the
 * target, and replaces itself with the handler of the TLS session with the target.
 */
final class TunnelOpener extends ChannelInboundHandlerAdapter {
  private final RpcNode node;
  private final Hello hello;

  TunnelOpener(RpcNode node, Hello hello) {
    this.node = node;
    this.hello = hello;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!(event instanceof SslHandshakeCompletionEvent handshake) || !handshake.isSuccess()) {
      context.fireUserEventTriggered(event);
      return;
    }
    SslHandler outerTls = context.pipeline().get(SslHandler.class);
    if (NodeTls.identifyPeer(outerTls.engine().getSession(), hello.getTargetNodeId())
        .filter(node.getAuthorizer()::permitsPeer)
        .isEmpty()) {
      context.fireExceptionCaught(
          new SSLPeerUnverifiedException(
              "The certificate is not valid for forwarderNodeId=" + hello.getTargetNodeId()));
      return;
    }
    context.write(Frame.encodePrefix(context.alloc(), Frame.Type.HELLO, 0, 0, Envelope.of(hello)));
    context
        .pipeline()
        .replace(this, null, node.getOptions().tls().createClientHandler(context.alloc()));
  }
}

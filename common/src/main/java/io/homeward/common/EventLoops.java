package io.homeward.common;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A group of event loop threads, on epoll where the platform has it. */
public final class EventLoops implements AutoCloseable {
  private final EventLoopGroup group;
  private final List<EventLoopScheduler> schedulers;

  public EventLoops(String threadName, int threadCount) {
    this(threadName, threadCount, WallClock.createSystemClock(Duration.ZERO));
  }

  public EventLoops(String threadName, int threadCount, WallClock wallClock) {
    group =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory(threadName, /* daemon= */ true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    List<EventLoopScheduler> created = new ArrayList<>();
    group.forEach(loop -> created.add(new EventLoopScheduler((EventLoop) loop, wallClock)));
    schedulers = List.copyOf(created);
  }

  public static Class<? extends SocketChannel> getSocketChannelClass() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  public static Class<? extends ServerSocketChannel> getServerChannelClass() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  public static Class<? extends DatagramChannel> getDatagramChannelClass() {
    return Epoll.isAvailable() ? EpollDatagramChannel.class : NioDatagramChannel.class;
  }

  public EventLoopGroup getGroup() {
    return group;
  }

  /**
   * Returns the loops for handshakes and other work that may take milliseconds. They exclude the
   * first loop, for which the uploads of other nodes wait, if at least two others remain.
   */
  public EventLoopGroup getSpareGroup() {
    return schedulers.size() <= 2
        ? group
        : new EventLoopSubset(
            schedulers.stream().skip(1).map(EventLoopScheduler::eventLoop).toList());
  }

  /** Returns scheduler number {@code index}, modulo the thread count. */
  public EventLoopScheduler getScheduler(int index) {
    return schedulers.get(index % schedulers.size());
  }

  public List<EventLoopScheduler> getSchedulers() {
    return schedulers;
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
  }
}

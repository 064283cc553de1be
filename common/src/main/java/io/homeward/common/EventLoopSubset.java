package io.homeward.common;

import com.google.common.collect.ImmutableList;
import io.netty.channel.AbstractEventLoopGroup;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Registers channels with some loops of a group, in turn. Only that group can be shut down. */
final class EventLoopSubset extends AbstractEventLoopGroup {
  private final List<EventLoop> loops;
  private final AtomicInteger nextIndex = new AtomicInteger();

  EventLoopSubset(List<EventLoop> loops) {
    this.loops = loops;
  }

  @Override
  public EventLoop next() {
    return loops.get(Math.floorMod(nextIndex.getAndIncrement(), loops.size()));
  }

  @Override
  public Iterator<EventExecutor> iterator() {
    return ImmutableList.<EventExecutor>copyOf(loops).iterator();
  }

  @Override
  public ChannelFuture register(Channel channel) {
    return next().register(channel);
  }

  @Override
  public ChannelFuture register(ChannelPromise promise) {
    return next().register(promise);
  }

  @Deprecated
  @Override
  @SuppressWarnings("InlineMeSuggester")
  public ChannelFuture register(Channel channel, ChannelPromise promise) {
    return register(promise);
  }

  @Override
  public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
    throw new UnsupportedOperationException("Shut down the whole group");
  }

  @Deprecated
  @Override
  public void shutdown() {
    throw new UnsupportedOperationException("Shut down the whole group");
  }

  @Override
  public boolean isShuttingDown() {
    return loops.getFirst().parent().isShuttingDown();
  }

  @Override
  public boolean isShutdown() {
    return loops.getFirst().parent().isShutdown();
  }

  @Override
  public boolean isTerminated() {
    return loops.getFirst().parent().isTerminated();
  }

  @Override
  public Future<?> terminationFuture() {
    return loops.getFirst().parent().terminationFuture();
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
    return loops.getFirst().parent().awaitTermination(timeout, unit);
  }
}

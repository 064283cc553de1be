package io.homeward.rpc.transport;

import io.homeward.common.Futures;
import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Runs the system's blocking name lookups outside the event loops. Each host has at most one lookup
 * and one thread, so names that time out delay no other.
 */
final class HostResolvers extends AddressResolverGroup<InetSocketAddress> {
  static final HostResolvers INSTANCE = new HostResolvers();

  /** A slower lookup goes on, and a later connection finds its result in the JVM's cache. */
  private static final long TIMEOUT_MILLIS = 2000;

  private final Map<String, CompletableFuture<InetAddress>> lookupsByHost =
      new ConcurrentHashMap<>();
  private final Executor threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("resolver-", 1).factory());

  private HostResolvers() {}

  @Override
  protected AddressResolver<InetSocketAddress> newResolver(EventExecutor loop) {
    return new InetNameResolver(loop) {
      @Override
      protected void doResolve(String host, Promise<InetAddress> promise) {
        resolveHost(loop, host, promise, address -> address);
      }

      @Override
      protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
        resolveHost(loop, host, promise, List::of);
      }
    }.asAddressResolver();
  }

  private <T> void resolveHost(
      EventExecutor loop, String host, Promise<T> promise, Function<InetAddress, T> createResult) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    if (literal != null) {
      promise.trySuccess(createResult.apply(literal));
      return;
    }
    Future<?> timeout =
        loop.schedule(
            () ->
                promise.tryFailure(
                    new UnknownHostException(
                        "host=%s was not resolved within %d ms".formatted(host, TIMEOUT_MILLIS))),
            TIMEOUT_MILLIS,
            TimeUnit.MILLISECONDS);
    lookupsByHost
        .compute(host, (_, last) -> last == null || last.isDone() ? startLookup(host) : last)
        .whenComplete(
            (address, failure) -> {
              timeout.cancel(false);
              if (failure == null) {
                promise.trySuccess(createResult.apply(address));
              } else {
                promise.tryFailure(Futures.unwrap(failure));
              }
            });
  }

  private CompletableFuture<InetAddress> startLookup(String host) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return InetAddress.getAllByName(host)[0];
          } catch (UnknownHostException e) {
            throw new CompletionException(e);
          }
        },
        threads);
  }
}

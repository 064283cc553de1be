package io.homeward.rpc.transport;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The resolver of this module's tests. It blocks lookups of {@link #HOST} until {@link #ADDRESS}
 * completes.
 */
public final class BlockingResolverProvider extends InetAddressResolverProvider {
  static final String HOST = "blocked.homeward.test";
  static final CompletableFuture<InetAddress> ADDRESS = new CompletableFuture<>();

  @Override
  public InetAddressResolver get(Configuration configuration) {
    return new InetAddressResolver() {
      @Override
      public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
          throws UnknownHostException {
        return host.equals(HOST)
            ? Stream.of(ADDRESS.join())
            : configuration.builtinResolver().lookupByName(host, policy);
      }

      @Override
      public String lookupByAddress(byte[] address) throws UnknownHostException {
        return configuration.builtinResolver().lookupByAddress(address);
      }
    };
  }

  @Override
  public String name() {
    return "blocking";
  }
}

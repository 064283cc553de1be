package io.homeward.s3;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.InetAddresses;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Settings of the S3 endpoint.
 *
 * @param domains host names under which {@code <bucket>.<domain>} addresses a bucket
 * @param maxConnectionCount open connections above which new ones are answered with SlowDown; at
 *     most three quarters of the limit on open files, and one per 20 KiB of heap
 * @param maxBufferedBytes memory for request bytes that wait for the store, and as much again for
 *     response bytes that wait for a client; 0 selects a share of the JVM's direct memory limit
 * @param idleTimeout time in which a connection must deliver the headers of its next request
 * @param stallTimeout time for which a request or response body may make no progress
 * @param accessLog the file that gets one line for each request
 * @param accessLogMaxBytes the size at which that file is rotated
 * @param accessLogFileCount how many of its files are kept, including the current one
 */
public record S3Settings(
    List<String> domains,
    int maxConnectionCount,
    long maxBufferedBytes,
    Duration idleTimeout,
    Duration stallTimeout,
    Optional<Path> accessLog,
    long accessLogMaxBytes,
    int accessLogFileCount) {
  public static final S3Settings DEFAULTS =
      new S3Settings(
          List.of("localhost"), 100_000, 0, Duration.ofSeconds(120), Duration.ofSeconds(60));

  public S3Settings {
    domains = domains.stream().map(domain -> domain.toLowerCase(Locale.ROOT)).toList();
    for (String domain : domains) {
      checkArgument(
          domain.matches("[a-z0-9_.-]*"),
          "domains has the entry %s, which is not a host name",
          domain);
    }
    checkArgument(
        maxConnectionCount > 0, "maxConnectionCount=%s must be positive", maxConnectionCount);
    checkArgument(
        maxBufferedBytes >= 0, "maxBufferedBytes=%s must not be negative", maxBufferedBytes);
    checkArgument(idleTimeout.toSeconds() > 0, "idleTimeout=%s must be at least 1s", idleTimeout);
    checkArgument(
        stallTimeout.toSeconds() > 0, "stallTimeout=%s must be at least 1s", stallTimeout);
    checkArgument(
        accessLogMaxBytes > 0, "accessLogMaxBytes=%s must be positive", accessLogMaxBytes);
    checkArgument(
        accessLogFileCount > 1, "accessLogFileCount=%s must be at least 2", accessLogFileCount);
  }

  /** Creates settings without an access log. */
  public S3Settings(
      List<String> domains,
      int maxConnectionCount,
      long maxBufferedBytes,
      Duration idleTimeout,
      Duration stallTimeout) {
    this(
        domains,
        maxConnectionCount,
        maxBufferedBytes,
        idleTimeout,
        stallTimeout,
        Optional.empty(),
        256L << 20,
        10);
  }

  /** Adds the node's own {@code host} as a domain, unless it is an IP address. */
  public S3Settings withNodeHost(String host) {
    return InetAddresses.isInetAddress(host) || InetAddresses.isUriInetAddress(host)
        ? this
        : withDomains(Stream.concat(domains.stream(), Stream.of(host)).toList());
  }

  public S3Settings withDomains(List<String> newDomains) {
    return new S3Settings(
        newDomains,
        maxConnectionCount,
        maxBufferedBytes,
        idleTimeout,
        stallTimeout,
        accessLog,
        accessLogMaxBytes,
        accessLogFileCount);
  }
}

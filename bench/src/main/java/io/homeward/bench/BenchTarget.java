package io.homeward.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * An S3 store under test.
 *
 * @param caCertificateFile trusted for HTTPS endpoints, in place of the system's authorities
 */
public record BenchTarget(
    String accessKey,
    String secretKey,
    String bucket,
    Map<String, Region> regions,
    Optional<Path> caCertificateFile) {
  /** The endpoints of one region, and its idle round trip to the bucket's home. */
  public record Region(double homeRoundTripMillis, List<URI> endpoints) {}

  /**
   * Throws for a {@code caCertificateFile} without a certificate, which no connection could use.
   */
  public BenchTarget {
    caCertificateFile.ifPresent(file -> SslContextBuilder.forClient().trustManager(file.toFile()));
  }

  /**
   * Reads the {@code cluster.json} of a cluster, or a file of the same form. A {@code ca.crt}
   * beside it is the cluster's authority.
   */
  public static BenchTarget readClusterFile(Path file) {
    JsonNode cluster;
    try {
      cluster = new ObjectMapper().readTree(file.toFile());
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read the cluster file: " + e.getMessage(), e);
    }
    Map<String, Region> regions = new LinkedHashMap<>();
    for (Map.Entry<String, JsonNode> entry : cluster.required("regions").properties()) {
      JsonNode region = entry.getValue();
      List<URI> endpoints =
          region.required("endpoints").valueStream().map(url -> URI.create(url.asText())).toList();
      if (!endpoints.isEmpty()) {
        regions.put(entry.getKey(), new Region(region.path("home_rtt_ms").asDouble(), endpoints));
      }
    }
    return new BenchTarget(
        cluster.required("access_key").asText(),
        cluster.required("secret_key").asText(),
        cluster.required("bucket").asText(),
        regions,
        Optional.ofNullable(cluster.path("ca_certificate_file").textValue())
            .map(Path::of)
            .or(() -> Optional.of(file.resolveSibling("ca.crt")).filter(Files::exists)));
  }

  public Region getRegion(String name) {
    Region region = regions.get(name);
    if (region == null) {
      throw new IllegalArgumentException(
          "Region '%s' has no endpoints; the regions are %s".formatted(name, regions.keySet()));
    }
    return region;
  }

  public BenchTarget withBucket(String newBucket) {
    return new BenchTarget(accessKey, secretKey, newBucket, regions, caCertificateFile);
  }

  public BenchTarget withCaCertificate(Path file) {
    return new BenchTarget(accessKey, secretKey, bucket, regions, Optional.of(file));
  }

  /** Returns a target that lacks {@code endpoint}, and its region if that was its last one. */
  public BenchTarget withoutEndpoint(URI endpoint) {
    Map<String, Region> remaining = new LinkedHashMap<>();
    regions.forEach(
        (name, region) -> {
          List<URI> kept =
              region.endpoints().stream().filter(url -> !url.equals(endpoint)).toList();
          if (!kept.isEmpty()) {
            remaining.put(name, new Region(region.homeRoundTripMillis(), kept));
          }
        });
    return new BenchTarget(accessKey, secretKey, bucket, remaining, caCertificateFile);
  }

  /** Returns a target that lacks all endpoints of region {@code name}. */
  public BenchTarget withoutRegion(String name) {
    Map<String, Region> remaining = new LinkedHashMap<>(regions);
    remaining.remove(name);
    return new BenchTarget(accessKey, secretKey, bucket, remaining, caCertificateFile);
  }

  @Override
  public String toString() {
    return "BenchTarget[bucket=%s, regions=%s]".formatted(bucket, regions);
  }
}

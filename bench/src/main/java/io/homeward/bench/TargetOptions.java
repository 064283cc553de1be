package io.homeward.bench;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that name the store under test. */
final class TargetOptions {
  private static final String DEFAULT_REGION = "default";

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      defaultValue = ".homeward",
      description = "Directory with the store's cluster.json (default: ${DEFAULT-VALUE}).")
  private Path directory;

  @Option(
      names = "--endpoint",
      paramLabel = "[REGION=]URL",
      split = ",",
      description =
          "S3 endpoints, in place of --dir. Credentials come from AWS_ACCESS_KEY_ID and"
              + " AWS_SECRET_ACCESS_KEY.")
  private @Nullable List<String> endpoints;

  @Option(
      names = "--bucket",
      description = "An existing bucket (default: the cluster's, or clips).")
  private @Nullable String bucket;

  @Option(
      names = "--rtt",
      paramLabel = "DURATION",
      defaultValue = "0",
      converter = UnitConverters.ToDuration.class,
      description = "With --endpoint: the idle round trip to the home region.")
  private Duration roundTrip;

  @Option(
      names = "--ca-certificate",
      paramLabel = "FILE",
      description = "CA of HTTPS endpoints (default: DIR/ca.crt, or with --endpoint the system's).")
  private @Nullable Path caCertificateFile;

  BenchTarget resolveTarget() {
    if (caCertificateFile != null && !Files.isRegularFile(caCertificateFile)) {
      throw new IllegalArgumentException(
          "--ca-certificate '" + caCertificateFile + "' is not a file");
    }
    if (endpoints == null) {
      BenchTarget target = BenchTarget.readClusterFile(directory.resolve("cluster.json"));
      if (caCertificateFile != null) {
        target = target.withCaCertificate(caCertificateFile);
      }
      return bucket == null ? target : target.withBucket(bucket);
    }
    Map<String, BenchTarget.Region> regions = new LinkedHashMap<>();
    for (String endpoint : endpoints) {
      int separator = endpoint.indexOf('=');
      URI url = URI.create(endpoint.substring(separator + 1));
      if (url.getHost() == null || !List.of("http", "https").contains(url.getScheme())) {
        throw new IllegalArgumentException("--endpoint '" + endpoint + "' is not an HTTP(S) URL");
      }
      regions
          .computeIfAbsent(
              separator < 0 ? DEFAULT_REGION : endpoint.substring(0, separator),
              _ -> new BenchTarget.Region(roundTrip.toNanos() / 1e6, new ArrayList<>()))
          .endpoints()
          .add(url);
    }
    return new BenchTarget(
        getVariable("AWS_ACCESS_KEY_ID"),
        getVariable("AWS_SECRET_ACCESS_KEY"),
        bucket == null ? "clips" : bucket,
        regions,
        Optional.ofNullable(caCertificateFile));
  }

  /** Returns the directory under /proc of the local cluster's link simulator, if it has one. */
  Optional<Path> findSimulatorProcessDirectory() {
    if (endpoints != null) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          Path.of("/proc", Files.readString(directory.resolve("run/links.pid")).strip()));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  private static String getVariable(String name) {
    String value = System.getenv(name);
    if (value == null) {
      throw new IllegalArgumentException("--endpoint needs the environment variable " + name);
    }
    return value;
  }
}

package io.homeward.cli.gateway;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.homeward.cli.AdminTarget;
import io.homeward.operations.api.AdminClient;
import io.homeward.operations.api.AdminMessages.BucketInfo;
import io.homeward.operations.api.AdminMessages.Empty;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.api.ClusterStatus;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Option;

/** Selects the gateways to which a command sends S3 requests. */
public final class GatewayOptions {
  @Option(
      names = "--endpoint",
      paramLabel = "URL",
      split = ",",
      description = "S3 endpoints to use instead of the gateways in the bucket's home.")
  private List<URI> endpoints = List.of();

  /** Also accepts {@code s3://NAME/}. */
  public static String parseBucketName(String text) {
    String bucket = text.strip().replaceFirst("^s3://", "").replaceFirst("/$", "");
    checkArgument(
        !bucket.contains("/"), "bucket=%s must be a name; give the rest as --prefix", bucket);
    return bucket;
  }

  public GatewayClient createClient(AdminTarget target, String bucket) {
    return new GatewayClient(findEndpoints(target, bucket), target, bucket);
  }

  private List<URI> findEndpoints(AdminTarget target, String bucket) {
    if (!endpoints.isEmpty()) {
      endpoints.forEach(
          endpoint ->
              checkArgument(
                  endpoint.getHost() != null
                      && List.of("http", "https").contains(Objects.toString(endpoint.getScheme())),
                  "--endpoint '%s' is not an HTTP(S) URL",
                  endpoint));
      return endpoints;
    }
    AdminClient admin = target.createClient();
    String homeRegion =
        admin.call(AdminMethods.LIST_BUCKETS, new Empty()).buckets().stream()
            .filter(each -> each.name().equals(bucket))
            .map(BucketInfo::homeRegion)
            .findAny()
            .orElseThrow(
                () -> new IllegalArgumentException("bucket=%s does not exist".formatted(bucket)));
    List<ClusterStatus.NodeStatus> gateways =
        admin.getStatus().nodes().stream()
            .filter(node -> node.endpoint() != null && node.isReadyForReads())
            .toList();
    checkState(!gateways.isEmpty(), "No gateway is ready; see `homeward status`");
    boolean hasHomeGateway = gateways.stream().anyMatch(node -> node.region().equals(homeRegion));
    return gateways.stream()
        .filter(node -> !hasHomeGateway || node.region().equals(homeRegion))
        .map(node -> URI.create(Objects.requireNonNull(node.endpoint())))
        .toList();
  }
}

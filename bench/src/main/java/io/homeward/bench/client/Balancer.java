package io.homeward.bench.client;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Sends each request to one of a region's endpoints. Use it on the event loop of its client. */
public final class Balancer {
  /** The time for which an endpoint that refused a connection is left out. */
  private static final long EXCLUSION_NANOS = Duration.ofSeconds(2).toNanos();

  /** How a request finds its gateway. All but the first try another one if they cannot connect. */
  public enum Policy {
    /** A random endpoint for each request, whatever its state. */
    EVEN,
    /**
     * An SDK's pool for a name with many addresses: the most recently used idle connection, or a
     * new one to a random address.
     */
    POOL,
    /** An HTTP load balancer without health checks: the endpoint with the fewest open requests. */
    LEAST_REQUESTS
  }

  private final S3Client client;
  private final Policy policy;
  private final RandomGenerator random;
  private final Multiset<URI> openRequests = HashMultiset.create();
  private final Map<URI, Long> exclusionEndNanos = new HashMap<>();

  public Balancer(S3Client client, Policy policy, RandomGenerator random) {
    this.client = client;
    this.policy = policy;
    this.random = random;
  }

  public CompletableFuture<S3Response> send(List<URI> endpoints, S3Request request) {
    if (policy == Policy.EVEN) {
      return client.send(selectRandomEndpoint(endpoints), request);
    }
    List<URI> candidates = omitExcludedEndpoints(endpoints);
    URI endpoint =
        policy == Policy.POOL
            ? client
                .findLastIdleEndpoint(candidates)
                .orElseGet(() -> selectRandomEndpoint(candidates))
            : selectLeastBusyEndpoint(candidates);
    openRequests.add(endpoint);
    return client
        .send(endpoint, request)
        .thenCompose(
            response -> {
              openRequests.remove(endpoint);
              if (!response.body().equals(S3Client.CONNECT_FAILURE) || endpoints.size() == 1) {
                return CompletableFuture.completedFuture(response);
              }
              exclusionEndNanos.put(endpoint, System.nanoTime() + EXCLUSION_NANOS);
              return send(
                  endpoints.stream().filter(url -> !url.equals(endpoint)).toList(), request);
            });
  }

  private List<URI> omitExcludedEndpoints(List<URI> endpoints) {
    exclusionEndNanos.values().removeIf(endNanos -> System.nanoTime() - endNanos >= 0);
    if (exclusionEndNanos.isEmpty()) {
      return endpoints;
    }
    List<URI> remaining =
        endpoints.stream().filter(endpoint -> !exclusionEndNanos.containsKey(endpoint)).toList();
    return remaining.isEmpty() ? endpoints : remaining;
  }

  private URI selectRandomEndpoint(List<URI> endpoints) {
    return endpoints.get(random.nextInt(endpoints.size()));
  }

  /** The search starts at a random index, so that ties favor no endpoint. */
  private URI selectLeastBusyEndpoint(List<URI> endpoints) {
    int firstIndex = random.nextInt(endpoints.size());
    URI selected = endpoints.get(firstIndex);
    int minCount = openRequests.count(selected);
    for (int offset = 1; offset < endpoints.size(); offset++) {
      URI endpoint = endpoints.get((firstIndex + offset) % endpoints.size());
      int count = openRequests.count(endpoint);
      if (count < minCount) {
        selected = endpoint;
        minCount = count;
      }
    }
    return selected;
  }
}

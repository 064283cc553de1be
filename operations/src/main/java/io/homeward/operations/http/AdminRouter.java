package io.homeward.operations.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.homeward.cluster.ClusterException;
import io.homeward.cluster.map.MapVersionCollector;
import io.homeward.cluster.view.ClusterView;
import io.homeward.common.Futures;
import io.homeward.consensus.ConsensusException;
import io.homeward.operations.api.AdminException;
import io.homeward.operations.api.AdminJson;
import io.homeward.operations.api.AdminMessages.Failure;
import io.homeward.operations.api.AdminMethod;
import io.homeward.operations.api.AdminMethod.Kind;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.rpc.RpcException;
import io.homeward.shard.api.IndexException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authorizes requests and passes them to handlers, which run on virtual threads and may block. */
public final class AdminRouter {
  private static final Logger LOG = LoggerFactory.getLogger(AdminRouter.class);
  private static final int METHOD_NOT_ALLOWED = 405;
  private static final int INTERNAL_ERROR = 500;

  private static final ScopedValue<AccessKey> CALLER = ScopedValue.newInstance();

  private final AdminAuthenticator authenticator;
  private final AdminForwarder forwarder;
  private final Map<String, Function<AdminRequest, HttpReply>> routes = new ConcurrentHashMap<>();
  private final Map<String, Function<JsonNode, HttpReply>> healthChecks = new ConcurrentHashMap<>();
  private final Set<String> monitoringPaths = ConcurrentHashMap.newKeySet();
  private final AtomicReference<String> lastChange = new AtomicReference<>("");

  public AdminRouter(
      ClusterView view,
      MapVersionCollector survey,
      LongSupplier epochMillis,
      AdminForwarder forwarder) {
    this.forwarder = forwarder;
    authenticator =
        new AdminAuthenticator(
            view,
            kind ->
                kind == Kind.RECOVERY
                    ? survey.confirmSnapshotForRecovery()
                    : survey.confirmSnapshot(),
            epochMillis);
  }

  /** Returns the key of the request whose method's handler runs on this thread, or throws. */
  public static AccessKey getCaller() {
    return CALLER.get();
  }

  /**
   * Serves {@code path} to anyone, also without TLS. {@code check} receives the query parameters.
   * It runs on an event loop, so it must not block.
   */
  public void addHealthCheck(String path, Function<JsonNode, HttpReply> check) {
    healthChecks.put(path, check);
  }

  /** Lets monitoring keys call {@code methods} too. They must change nothing, and be cheap. */
  public void permitMonitoring(AdminMethod<?, ?>... methods) {
    Arrays.stream(methods).map(AdminMethod::path).forEach(monitoringPaths::add);
  }

  /**
   * Refuses calls of the costly query {@code method}, once added, that a page of another site could
   * cause.
   */
  public void requireClientHeader(AdminMethod<?, ?> method) {
    routes.computeIfPresent(
        method.path(),
        (_, route) ->
            request -> {
              CrossSiteGuard.requireClientHeader(request);
              return route.apply(request);
            });
  }

  /** Serves {@code path} to holders of an admin or monitoring key. */
  public void addPage(String path, Supplier<HttpReply> page) {
    routes.put(
        path,
        request -> {
          authenticator.authenticate(request, Kind.QUERY);
          return page.get();
        });
  }

  /** Like {@link #addPage}, but answers {@code refusal} while the key cannot be confirmed. */
  public void addPage(String path, Supplier<HttpReply> page, Supplier<HttpReply> refusal) {
    routes.put(
        path,
        request -> {
          try {
            authenticator.authenticate(request, Kind.QUERY);
          } catch (AdminException e) {
            if (e.isKeyUnconfirmed()) {
              return refusal.get();
            }
            throw e;
          }
          return page.get();
        });
  }

  /** Serves {@code path} to monitoring keys. It makes a browser that has another key ask again. */
  public void addMonitoringPage(String path, Supplier<HttpReply> page) {
    routes.put(
        path,
        request -> {
          if (!authenticator.hasMonitoringKey(request)) {
            throw new AdminException(
                AdminException.UNAUTHORIZED,
                "Send a monitoring key and its secret as HTTP Basic credentials");
          }
          return page.get();
        });
  }

  public <Q, R> void addMethod(AdminMethod<Q, R> method, Function<Q, R> handler) {
    addMethodWithCaller(method, (_, request) -> handler.apply(request));
  }

  /** Like {@link #addMethod}, for a handler that needs the caller's key. */
  public <Q, R> void addMethodWithCaller(
      AdminMethod<Q, R> method, BiFunction<AccessKey, Q, R> handler) {
    routes.put(
        method.path(),
        request -> {
          AccessKey caller = authenticator.authenticate(request, method.kind());
          if (!caller.getIsAdmin() && !monitoringPaths.contains(method.path())) {
            throw new AdminException(
                AdminException.FORBIDDEN,
                "path=%s needs an admin key, and key=%s is a monitoring key"
                    .formatted(method.path(), caller.getId()));
          }
          Q parameters = parseParameters(method, request);
          if (method.kind() != Kind.QUERY) {
            if (forwarder.isNeeded()) {
              return forwarder.forwardRequest(request);
            }
            logChange(
                "key=%s calls %s with %s".formatted(caller.getId(), method.path(), parameters));
          }
          return HttpReply.createJson(
              HttpReply.OK,
              ScopedValue.where(CALLER, caller).call(() -> handler.apply(caller, parameters)));
        });
  }

  /** Serves {@code method} without an admin key. Its handler authorizes the request, if need be. */
  public <Q, R> void addPublicMethod(AdminMethod<Q, R> method, Function<Q, R> handler) {
    routes.put(
        method.path(),
        request ->
            HttpReply.createJson(HttpReply.OK, handler.apply(parseParameters(method, request))));
  }

  Optional<HttpReply> answerHealthCheck(AdminRequest request) {
    try {
      return Optional.ofNullable(healthChecks.get(request.getRawPath()))
          .map(check -> check.apply(parseQuery(request)));
    } catch (IllegalArgumentException e) {
      return Optional.of(HttpReply.createText(AdminException.BAD_REQUEST, "malformed query\n"));
    }
  }

  /** Returns the path of {@code request} if it has a route and a monitoring key. Never blocks. */
  Optional<String> findMonitoringPath(AdminRequest request) {
    return Optional.of(request.getRawPath())
        .filter(path -> routes.containsKey(path) && authenticator.hasMonitoringKey(request));
  }

  /** Blocks until the handler of {@code request} has ended. */
  public HttpReply handleRequest(AdminRequest request) {
    try {
      if (request.lacksTls()) {
        throw new AdminException(
            AdminException.FORBIDDEN,
            "Use https:// on this port; only the health checks are served without TLS");
      }
      CrossSiteGuard.checkOrigin(request);
      String path = new QueryStringDecoder(request.uri()).path();
      Function<AdminRequest, HttpReply> route = routes.get(path);
      if (route == null) {
        throw new AdminException(
            AdminException.NOT_FOUND, "path=%s does not exist".formatted(path));
      }
      return route.apply(request);
    } catch (RuntimeException e) {
      Throwable failure = Futures.unwrap(e);
      int statusCode = getStatusCode(failure);
      if (statusCode == INTERNAL_ERROR) {
        LOG.error("Admin request {} failed", request, failure);
      }
      return HttpReply.createJson(
          statusCode,
          new Failure(
              String.valueOf(failure.getMessage()),
              failure instanceof AdminException refusal && refusal.isKeyUnconfirmed()));
    }
  }

  /** An online operation repeats its step until it is done, which is logged once. */
  private void logChange(String description) {
    if (!description.equals(lastChange.getAndSet(description))) {
      LOG.info("Admin {}", description);
    }
  }

  private static <Q> Q parseParameters(AdminMethod<Q, ?> method, AdminRequest request) {
    HttpMethod expectedMethod = method.kind() == Kind.QUERY ? HttpMethod.GET : HttpMethod.POST;
    if (!request.method().equals(expectedMethod)) {
      throw new AdminException(METHOD_NOT_ALLOWED, method.path() + " needs " + expectedMethod);
    }
    try {
      JsonNode fields = method.kind() == Kind.QUERY ? parseQuery(request) : parseBody(request);
      Q parameters = AdminJson.MAPPER.treeToValue(fields, method.requestType());
      for (RecordComponent component : method.requestType().getRecordComponents()) {
        if (parameters == null || component.getAccessor().invoke(parameters) == null) {
          throw new IllegalArgumentException(
              "The request lacks parameter=%s".formatted(component.getName()));
        }
      }
      return parameters;
    } catch (IOException e) {
      throw new IllegalArgumentException("The request is malformed: " + e.getMessage(), e);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot read the fields of " + method.requestType(), e);
    }
  }

  private static JsonNode parseQuery(AdminRequest request) {
    ObjectNode fields = AdminJson.MAPPER.createObjectNode();
    QueryStringDecoder.builder()
        .semicolonIsNormalChar(true)
        .build(request.uri())
        .parameters()
        .forEach((name, values) -> fields.put(name, values.getFirst()));
    return fields;
  }

  /** A page of another origin cannot send this content type with the browser's credentials. */
  private static JsonNode parseBody(AdminRequest request) throws IOException {
    if (!request.headers().get(HttpHeaderNames.CONTENT_TYPE, "").startsWith("application/json")) {
      throw new IllegalArgumentException("Content-Type must be application/json");
    }
    return AdminJson.MAPPER.readTree(request.body());
  }

  private static int getStatusCode(Throwable failure) {
    return switch (failure) {
      case AdminException e -> e.getStatusCode();
      case ClusterException e ->
          switch (e.getReason()) {
            case UNAVAILABLE -> AdminException.UNAVAILABLE;
            case NOT_FOUND -> AdminException.NOT_FOUND;
            case ACCESS_DENIED -> AdminException.UNAUTHORIZED;
            default -> AdminException.BAD_REQUEST;
          };
      case IndexException _, RpcException _, ConsensusException _ -> AdminException.UNAVAILABLE;
      case IllegalArgumentException _ -> AdminException.BAD_REQUEST;
      default -> INTERNAL_ERROR;
    };
  }
}

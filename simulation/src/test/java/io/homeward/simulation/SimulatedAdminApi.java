package io.homeward.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.DiskUsage;
import io.homeward.operations.LocalRoles;
import io.homeward.operations.OperationsContext;
import io.homeward.operations.OperationsNode;
import io.homeward.operations.api.AdminException;
import io.homeward.operations.api.AdminJson;
import io.homeward.operations.api.AdminMessages.Failure;
import io.homeward.operations.api.AdminMethod;
import io.homeward.operations.http.AdminRequest;
import io.homeward.operations.http.AdminRouter;
import io.homeward.operations.http.HttpReply;
import io.homeward.protocol.operations.MasterKeyState;
import io.homeward.rpc.RpcServer;
import io.homeward.shard.client.witness.LossDetector;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The production admin API of one process, without its port. The handlers block, so each runs on a
 * virtual thread that the process's scheduler resumes. The seed thus still determines the run.
 */
final class SimulatedAdminApi {
  private static final String CREDENTIALS =
      TestMaps.ADMIN_KEY.getId() + ":" + TestMaps.ADMIN_KEY.getSecret();

  private final AdminRouter router;
  private final Thread.Builder threads;

  SimulatedAdminApi(
      OperationsContext context,
      RpcServer server,
      Supplier<DiskUsage> diskUsage,
      RandomGenerator random) {
    router =
        new OperationsNode(
                context,
                new LocalRoles(
                    diskUsage,
                    /* isReadyForUploads= */ _ -> true,
                    /* isReadyForReads= */ _ -> true,
                    createLossDetector(context),
                    () -> completedFuture(MasterKeyState.getDefaultInstance()),
                    /* clearMemoryCaches= */ () -> {},
                    /* clockFault= */ () -> "",
                    /* importedNodeIds= */ List.of()),
                server,
                new PrometheusMeterRegistry(PrometheusConfig.DEFAULT),
                /* authorityCertificate= */ "",
                random)
            .getRouter();
    threads = createThreadBuilder(context.rpc().getScheduler());
  }

  /** The result fails with an {@link AdminException}, and never ends if the process crashes. */
  <Q, R> CompletableFuture<R> call(AdminMethod<Q, R> method, Q request) {
    return CompletableFuture.supplyAsync(() -> handleCall(method, request), threads::start);
  }

  private <Q, R> R handleCall(AdminMethod<Q, R> method, Q request) {
    try {
      HttpReply reply = router.handleRequest(encodeRequest(method, request));
      if (reply.statusCode() != HttpReply.OK) {
        throw new AdminException(
            reply.statusCode(), AdminJson.MAPPER.readValue(reply.body(), Failure.class).error());
      }
      return AdminJson.MAPPER.readValue(reply.body(), method.responseType());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static <Q> AdminRequest encodeRequest(AdminMethod<Q, ?> method, Q request)
      throws IOException {
    HttpHeaders headers =
        new DefaultHttpHeaders()
            .set(
                HttpHeaderNames.AUTHORIZATION,
                "Basic " + Base64.getEncoder().encodeToString(CREDENTIALS.getBytes(UTF_8)))
            .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
            .set(AdminMethod.CLIENT_HEADER, "simulation");
    if (method.kind() != AdminMethod.Kind.QUERY) {
      byte[] body = AdminJson.MAPPER.writeValueAsBytes(request);
      return new AdminRequest(HttpMethod.POST, method.path(), headers, body, /* lacksTls= */ false);
    }
    var uri = new QueryStringEncoder(method.path());
    AdminJson.MAPPER
        .valueToTree(request)
        .properties()
        .forEach(field -> uri.addParam(field.getKey(), field.getValue().asText()));
    return new AdminRequest(
        HttpMethod.GET, uri.toString(), headers, new byte[0], /* lacksTls= */ false);
  }

  /** No witness feeds the detector, so it writes no file. */
  private static LossDetector createLossDetector(OperationsContext context) {
    try {
      return new LossDetector(context.router(), Path.of("absent-data-directory"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The JDK has no public way to choose the scheduler of a virtual thread. */
  private static Thread.Builder createThreadBuilder(Executor scheduler) {
    try {
      var constructor = Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
      constructor.setAccessible(true);
      return constructor.newInstance(scheduler);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("This JDK's virtual threads take no scheduler", e);
    }
  }
}

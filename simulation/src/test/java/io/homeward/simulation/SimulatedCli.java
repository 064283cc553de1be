package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.common.Futures;
import io.homeward.operations.api.AdminException;
import io.homeward.operations.api.AdminMessages.LostKey;
import io.homeward.operations.api.AdminMessages.LostKeyPage;
import io.homeward.operations.api.AdminMessages.PageRequest;
import io.homeward.operations.api.AdminMessages.RiskRequest;
import io.homeward.operations.api.AdminMethod;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.api.Progress;
import io.homeward.operations.api.StandbyStatus.LostWrite;
import io.homeward.operations.api.StandbyStatus.LostWritePage;
import io.homeward.operations.api.StandbyStatus.LostWriteRequest;
import io.homeward.protocol.cluster.Role;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** Calls the admin API of random index nodes as the CLI does. Its calls advance the time. */
final class SimulatedCli {
  /** How a command has ended. */
  enum Outcome {
    DONE,
    REFUSED,
    /** It was still waiting, and may yet take effect. */
    INTERRUPTED
  }

  /** The timeout of a command that must end. */
  static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);

  private static final Duration STEP_INTERVAL = Duration.ofSeconds(1);

  /** The operator cannot reach the nodes of these regions. */
  final Set<String> unreachableRegions = new HashSet<>();

  /** The output of the last command that was done. */
  String lastOutput = "";

  private final SimulatedCluster cluster;
  private final Consumer<String> log;

  SimulatedCli(SimulatedCluster cluster, Consumer<String> log) {
    this.cluster = cluster;
    this.log = log;
  }

  /** Repeats a command of one call while it is unavailable. */
  <Q> Outcome runCommand(AdminMethod<Q, ?> method, Q request, Duration timeout) {
    return runSteps(
        method.path(),
        _ -> {
          call(method, request);
          return Progress.createDone(request.toString());
        },
        timeout);
  }

  /** Repeats the step that {@code createStep} makes from the last checkpoint. */
  <Q> Outcome runOperation(
      AdminMethod<Q, Progress> method, LongFunction<Q> createStep, Duration timeout) {
    return runSteps(
        method.path(), checkpoint -> call(method, createStep.apply(checkpoint)), timeout);
  }

  <Q, R> R runQuery(AdminMethod<Q, R> method, Q request) {
    return repeatWhileUnavailable(() -> call(method, request));
  }

  /** Sends one request, and ignores its outcome. */
  <Q, R> void startCall(AdminMethod<Q, R> method, Q request) {
    log.accept("start " + method.path() + " with " + request);
    chooseNode().findAdminApi().call(method, request);
  }

  /** Omits the buckets of homes that do not answer. */
  List<LostKey> listLostKeys() {
    return readKeys(cursor -> runQuery(AdminMethods.LIST_LOST_KEYS, new PageRequest(cursor)));
  }

  List<LostKey> listKeysAtRisk(AdminMethod<RiskRequest, LostKeyPage> method, String name) {
    List<LostKey> keys =
        repeatWhileUnavailable(
            () ->
                readKeys(
                    cursor -> {
                      LostKeyPage page = call(method, new RiskRequest(name, cursor));
                      if (!page.uncheckedRegions().isEmpty()) {
                        throw new AdminException(AdminException.UNAVAILABLE, page.toString());
                      }
                      return page;
                    }));
    log.accept("at risk: " + keys);
    return keys;
  }

  List<LostWrite> readLostWrites(
      AdminMethod<LostWriteRequest, LostWritePage> method, String bucketName) {
    List<LostWrite> writes = new ArrayList<>();
    String cursor = "";
    do {
      LostWritePage page =
          runQuery(method, new LostWriteRequest(bucketName, /* prefix= */ "", cursor));
      writes.addAll(page.writes());
      cursor = page.nextCursor();
    } while (!cursor.isEmpty());
    log.accept(method.path() + ": " + writes.stream().map(w -> w.key() + " " + w.state()).toList());
    return writes;
  }

  private static List<LostKey> readKeys(Function<String, LostKeyPage> readPage) {
    List<LostKey> keys = new ArrayList<>();
    for (String cursor = ""; cursor != null; ) {
      LostKeyPage page = readPage.apply(cursor);
      keys.addAll(page.objects());
      cursor = page.nextCursor();
    }
    return keys;
  }

  private Outcome runSteps(String path, LongFunction<Progress> runStep, Duration timeout) {
    long endNanos = cluster.timeline.getNanoTime() + timeout.toNanos();
    Progress progress = Progress.createRunning("");
    do {
      try {
        progress = runStep.apply(progress.checkpoint());
      } catch (AdminException e) {
        if (e.getStatusCode() != AdminException.UNAVAILABLE) {
          log.accept(path + " is refused: " + e.getMessage());
          return Outcome.REFUSED;
        }
        progress = Progress.createRunning(e.getMessage(), progress.checkpoint());
      }
      if (progress.isDone()) {
        lastOutput = progress.message();
        log.accept(path + " is done: " + progress.message());
        return Outcome.DONE;
      }
      cluster.runFor(STEP_INTERVAL);
    } while (cluster.timeline.getNanoTime() < endNanos);
    log.accept(path + " is interrupted: " + progress.message());
    return Outcome.INTERRUPTED;
  }

  private <R> R repeatWhileUnavailable(Supplier<R> query) {
    long endNanos = cluster.timeline.getNanoTime() + LONG_TIMEOUT.toNanos();
    while (true) {
      try {
        return query.get();
      } catch (AdminException e) {
        if (e.getStatusCode() != AdminException.UNAVAILABLE
            || cluster.timeline.getNanoTime() >= endNanos) {
          throw e;
        }
      }
      cluster.runFor(STEP_INTERVAL);
    }
  }

  /** Other nodes would forward a change to a thread that the seed does not control. */
  private SimulatedNode chooseNode() {
    List<SimulatedNode> candidates =
        cluster.nodes.stream()
            .filter(node -> node.findAdminApi() != null)
            .filter(node -> node.self.getRolesList().contains(Role.ROLE_INDEX))
            .filter(node -> !unreachableRegions.contains(node.self.getRegion()))
            .filter(node -> !cluster.getNewestSnapshot().isRemoved(node.self.getId()))
            .toList();
    if (candidates.isEmpty()) {
      throw new AdminException(AdminException.UNAVAILABLE, "No index node runs");
    }
    return cluster.choose(candidates);
  }

  private <Q, R> R call(AdminMethod<Q, R> method, Q request) {
    SimulatedNode node = chooseNode();
    SimulatedAdminApi api = node.findAdminApi();
    CompletableFuture<R> result = api.call(method, request);
    cluster.timeline.runUntil(
        () -> cluster.violations.throwIfAny() || result.isDone() || node.findAdminApi() != api,
        LONG_TIMEOUT);
    if (!result.isDone()) {
      throw new AdminException(AdminException.UNAVAILABLE, node.self.getName() + " has crashed");
    }
    try {
      return result.join();
    } catch (CompletionException e) {
      if (!(Futures.unwrap(e) instanceof AdminException refusal)) {
        throw e;
      }
      assertThat(refusal.getStatusCode())
          .as("the status of %s, which says: %s", method.path(), refusal.getMessage())
          .isNotEqualTo(HttpURLConnection.HTTP_INTERNAL_ERROR);
      throw refusal;
    }
  }
}

package io.homeward.cluster.map;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import io.homeward.cluster.ClusterException;
import io.homeward.cluster.ClusterMethods;
import io.homeward.cluster.bootstrap.InitialMap;
import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.protocol.cluster.FeatureState;
import io.homeward.protocol.cluster.MapCopyRequest;
import io.homeward.protocol.cluster.Node;
import io.homeward.protocol.cluster.Role;
import io.homeward.protocol.rpc.Refusal;
import io.homeward.rpc.CallOptions;
import io.homeward.rpc.RpcClient;
import io.homeward.rpc.RpcException;
import io.homeward.rpc.RpcServer;
import io.homeward.rpc.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays the start of a node whose map is below {@link FeatureVersion#MINIMUM}, because this
 * release produces nothing that such a cluster's releases could read. The node asks all others,
 * and:
 *
 * <ul>
 *   <li>adopts the version of any node that has reached the minimum, since its own map is outdated;
 *   <li>fails, with its data directory unchanged, if an earlier release runs below the minimum;
 *   <li>rises to the latest version if all nodes run this release, as after a stop of the cluster.
 * </ul>
 *
 * <p>After {@link #SILENCE_TIMEOUT} a majority of the map's voters suffices for the rise. That is
 * safe because from then on the node exchanges no call with any earlier release, not even 0.4.0,
 * which could pass new log entries on. To a silent node that runs one, the rise is a partition.
 */
public final class UpgradeBarrier {
  static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(30);

  private static final Logger LOG = LoggerFactory.getLogger(UpgradeBarrier.class);
  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(1);
  private static final int LOG_PERIOD_ROUNDS = 10;
  private static final int MAX_MAP_REQUEST_COUNT = 5;
  private static final CallOptions OPTIONS =
      new CallOptions(TrafficClass.CONTROL, Duration.ofSeconds(3));

  private final int nodeId;
  private final MapCopy copy;
  private final RpcClient client;
  private final Scheduler scheduler;
  private final IntConsumer raiseFormatVersion;
  private final RandomGenerator random;
  private final CompletableFuture<Void> passed = new CompletableFuture<>();

  /** Construct it before {@code server} listens: a node without its handler counts as older. */
  public UpgradeBarrier(
      int nodeId,
      MapCopy copy,
      RpcClient client,
      RpcServer server,
      IntConsumer raiseFormatVersion,
      RandomGenerator random) {
    this.nodeId = nodeId;
    this.copy = copy;
    this.client = client;
    this.raiseFormatVersion = raiseFormatVersion;
    this.random = random;
    scheduler = client.getScheduler();
    server.register(
        ClusterMethods.GET_FEATURE_VERSION,
        scheduler,
        (_, _) ->
            completedFuture(
                FeatureState.newBuilder()
                    .setVersion(copy.getFeatureVersion())
                    .setSupportedVersion(FeatureVersion.LATEST)
                    .build()));
  }

  /**
   * Completes once this node may start its replicas and roles. Call it once, on any thread.
   *
   * @param formatVersion that of the node's data directory
   * @param peerNodeIds nodes to ask besides those of the map
   */
  public CompletableFuture<Void> pass(int formatVersion, Collection<Integer> peerNodeIds) {
    ClusterSnapshot snapshot = copy.getSnapshot();
    // A removed node exchanges no calls, and only erases its keys.
    if (snapshot.featureVersion() >= FeatureVersion.MINIMUM || snapshot.isRemoved(nodeId)) {
      return completedFuture(null);
    }
    // The minimum proves nothing: its release writes it before it knows that all nodes will follow.
    if (formatVersion > FeatureVersion.MINIMUM) {
      adoptVersion(formatVersion);
      return passed;
    }
    List<Integer> otherNodeIds =
        Stream.concat(snapshot.getNodes().stream().map(Node::getId), peerNodeIds.stream())
            .filter(id -> id != nodeId)
            .distinct()
            .toList();
    scheduler.execute(
        () -> new Round(otherNodeIds, scheduler.getNanoTime(), /* number= */ 0).start());
    return passed;
  }

  private void adoptVersion(int version) {
    if (passed.isDone()) {
      return;
    }
    try {
      int supportedVersion = Math.min(version, FeatureVersion.LATEST);
      raiseFormatVersion.accept(supportedVersion);
      copy.setStartupVersion(supportedVersion);
      LOG.info("Starting at featureVersion={}", supportedVersion);
      passed.complete(null);
    } catch (RuntimeException e) {
      passed.completeExceptionally(e);
    }
  }

  private void refuseStart(String message) {
    passed.completeExceptionally(
        new ClusterException(ClusterException.Reason.INVALID_ARGUMENT, message));
  }

  private List<String> listNames(Collection<Integer> nodeIds) {
    return nodeIds.stream()
        .map(id -> copy.getSnapshot().findNode(id).map(Node::getName).orElse(String.valueOf(id)))
        .toList();
  }

  /** One question to every other node. Runs on the client's scheduler. */
  private final class Round {
    private final List<Integer> nodeIds;
    private final long firstRoundNanos;
    private final int number;
    private final Set<Integer> silentNodeIds = new TreeSet<>();
    private final Set<Integer> olderNodeIds = new TreeSet<>();

    /** The highest version in a founded map of {@code olderNodeIds}, or 0. */
    private int olderVersion;

    Round(List<Integer> nodeIds, long firstRoundNanos, int number) {
      this.nodeIds = nodeIds;
      this.firstRoundNanos = firstRoundNanos;
      this.number = number;
    }

    void start() {
      Futures.collectAll(nodeIds.stream().map(this::requestVersion).toList())
          .thenCompose(_ -> passed.isDone() ? completedFuture(null) : requestOlderMaps())
          .thenRun(this::finish);
    }

    private CompletableFuture<Void> requestVersion(int peerId) {
      return client
          .call(peerId, ClusterMethods.GET_FEATURE_VERSION, Empty.getDefaultInstance(), OPTIONS)
          .thenAccept(
              state -> {
                if (state.getVersion() >= FeatureVersion.MINIMUM) {
                  adoptVersion(state.getVersion());
                } else if (state.getSupportedVersion() < FeatureVersion.LATEST) {
                  olderNodeIds.add(peerId);
                }
              })
          .exceptionally(
              failure -> {
                recordFailure(peerId, Futures.unwrap(failure));
                return null;
              });
    }

    private void recordFailure(int peerId, Throwable failure) {
      if (!(failure instanceof RpcException e) || RpcException.isUnanswered(e)) {
        silentNodeIds.add(peerId);
      } else if (e.getRefusal() == Refusal.REFUSAL_NONE) {
        olderNodeIds.add(peerId);
      } else {
        silentNodeIds.add(peerId);
        if (e.getRefusal() != Refusal.REFUSAL_NOT_PERMITTED
            && copy.getSnapshot().hasRole(peerId, Role.ROLE_INDEX)) {
          refuseStart(String.valueOf(e.getMessage()));
        }
      }
    }

    /** Only its map shows whether an earlier release is a member, and at which feature version. */
    private CompletableFuture<?> requestOlderMaps() {
      List<Integer> candidates = new ArrayList<>(olderNodeIds);
      Collections.shuffle(candidates, random);
      return Futures.collectAll(
          candidates.stream().limit(MAX_MAP_REQUEST_COUNT).map(this::requestMap).toList());
    }

    private CompletableFuture<Void> requestMap(int peerId) {
      return client
          .call(peerId, ClusterMethods.GET_MAP_COPY, MapCopyRequest.getDefaultInstance(), OPTIONS)
          .thenAccept(
              map -> {
                if (InitialMap.isFounded(map)) {
                  olderVersion = Math.max(olderVersion, new ClusterSnapshot(map).featureVersion());
                }
              })
          .exceptionally(_ -> null);
    }

    private void finish() {
      if (olderVersion >= FeatureVersion.MINIMUM) {
        adoptVersion(olderVersion);
      } else if (olderVersion > 0) {
        refuseStart(
            """
            nodes=%s run an earlier release at feature version %d, but a rolling upgrade starts \
            only from release 0.4.0 at feature version %d. Stop every node and upgrade them all, \
            or return this node to its former release\
            """
                .formatted(listNames(olderNodeIds), olderVersion, FeatureVersion.MINIMUM));
      } else if (olderNodeIds.isEmpty() && (silentNodeIds.isEmpty() || mayOmitSilentNodes())) {
        adoptVersion(FeatureVersion.LATEST);
      }
      if (passed.isDone()) {
        return;
      }
      if (number % LOG_PERIOD_ROUNDS == 0) {
        LOG.info(
            "Waiting to raise featureVersion={}: nodes={} do not answer, and nodes={} run an earlier release",
            copy.getFeatureVersion(),
            listNames(silentNodeIds),
            listNames(olderNodeIds));
      }
      scheduler.schedule(ROUND_INTERVAL, new Round(nodeIds, firstRoundNanos, number + 1)::start);
    }

    /** The majority keeps a node that was upgraded alone, and is cut off, able to roll back. */
    private boolean mayOmitSilentNodes() {
      List<Integer> voterIds = copy.getSnapshot().getMap().getMapPlacement().getVoterNodeIdsList();
      return scheduler.getNanoTime() - firstRoundNanos >= SILENCE_TIMEOUT.toNanos()
          && 2 * voterIds.stream().filter(silentNodeIds::contains).count() < voterIds.size();
    }
  }
}

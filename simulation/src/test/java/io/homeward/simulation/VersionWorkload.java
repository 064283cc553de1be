package io.homeward.simulation;

import static io.homeward.protocol.cluster.VersioningState.VERSIONING_STATE_ENABLED;
import static io.homeward.protocol.cluster.VersioningState.VERSIONING_STATE_SUSPENDED;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import io.homeward.common.Futures;
import io.homeward.objectapi.ByteSelection;
import io.homeward.objectapi.Deletion;
import io.homeward.objectapi.ObjectReader;
import io.homeward.objectapi.ObjectStoreException.Reason;
import io.homeward.objectapi.ReadIntent;
import io.homeward.objectapi.VersionNames;
import io.homeward.protocol.cluster.VersioningState;
import io.homeward.protocol.object.ListQuery;
import io.homeward.protocol.object.ListedObject;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.simulation.VersionHistories.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Random requests on a bucket whose versioning is enabled and suspended, with checked answers. */
final class VersionWorkload {
  static final String BUCKET_NAME = "versioned";
  static final int KEY_COUNT = 6;
  private static final WriteCondition NO_CONDITION = WriteCondition.getDefaultInstance();
  private static final Comparator<ListedObject> LISTING_ORDER =
      Comparator.comparing(ListedObject::getKey)
          .thenComparing(object -> object.getInfo().getVersion(), Comparator.reverseOrder());

  /** Exceeds the deadline of a request, whose answer a gateway's crash may prevent. */
  private static final Duration SETTING_TIMEOUT = Duration.ofSeconds(12);

  /** False keeps the bucket unversioned. */
  boolean changesVersioning = true;

  private final SimulatedCluster cluster;
  private final Workload workload;
  private final VersionHistories histories;
  private final Random random;
  private CompletableFuture<?> settingChange = completedFuture(null);

  VersionWorkload(SimulatedCluster cluster, Workload workload) {
    this.cluster = cluster;
    this.workload = workload;
    histories = cluster.invariants.versions;
    random = cluster.random;
  }

  CompletableFuture<Void> createBucket() {
    SimulatedNode.NodeProcess process = cluster.listProcesses().getFirst();
    return process
        .gateway()
        .createBucket(BUCKET_NAME, "", List.of(), CheckedClient.createCaller(process))
        .thenAccept(bucket -> histories.bucketId = bucket.getId());
  }

  void startRandomRequest() {
    String key = "key" + random.nextInt(KEY_COUNT);
    int size = random.nextInt(10_000);
    int choice = random.nextInt(100);
    List<Version> known = histories.listAllVersions();
    if (choice < 25 || known.isEmpty()) {
      var condition = WriteCondition.newBuilder().setIfAbsent(choice < 3).build();
      Duration stall = Duration.ofMillis(choice > 20 ? random.nextInt(8000) : 0);
      send(client -> client.putObject(key, size, condition, stall));
    } else if (choice < 30) {
      workload.uploadInParts(BUCKET_NAME, key, size);
    } else if (choice < 40) {
      send(client -> client.getStore().deleteObject(client.createAccess(), key, NO_CONDITION));
    } else if (choice < 60) {
      deleteVersion(chooseRecentVersion(known));
    } else if (choice < 75) {
      readVersion(chooseRecentVersion(known));
    } else if (choice < 90) {
      send(client -> readCurrent(client, key));
    } else if (choice < 95) {
      listVersions();
    } else if (changesVersioning && settingChange.isDone()) {
      setVersioning(random.nextInt(3) > 0 ? VERSIONING_STATE_ENABLED : VERSIONING_STATE_SUSPENDED);
    }
  }

  /** Returns the versions and markers that exist, and that no loss of commits can have affected. */
  List<Version> listProtectedVersions() {
    return histories.listLiveVersions().stream()
        .filter(each -> each.info.getIsDeleteMarker() || !getWrite(each.getTag()).mayBeLost)
        .toList();
  }

  CompletableFuture<?> readEverything() {
    List<CompletableFuture<Void>> reads = new ArrayList<>();
    listProtectedVersions().stream()
        .filter(version -> !version.info.getIsDeleteMarker())
        .forEach(version -> reads.add(readVersion(version)));
    reads.add(listVersions());
    return Futures.collectAll(reads);
  }

  CompletableFuture<?> deleteEverything() {
    return Futures.collectAll(
        histories.listLiveVersions().stream().map(this::deleteVersion).toList());
  }

  private Version chooseRecentVersion(List<Version> known) {
    return cluster.choose(known.subList(Math.max(0, known.size() - 20), known.size()));
  }

  private void setVersioning(VersioningState state) {
    var change = new CompletableFuture<Void>();
    settingChange = change;
    cluster.timeline.schedule(SETTING_TIMEOUT, () -> change.complete(null));
    send(client ->
            client
                .getStore()
                .setBucketVersioning(
                    client.bucket(), state, CheckedClient.createCaller(client.process())))
        .whenComplete(
            (_, failure) -> {
              if (change.complete(null) && failure == null) {
                histories.recordAcknowledgement(state);
              }
            });
  }

  private CompletableFuture<Void> deleteVersion(Version version) {
    long startedNanos = cluster.timeline.getNanoTime();
    var deletion =
        new Deletion(
            version.key, getName(version), /* requiresUnversionedBucket= */ false, NO_CONDITION);
    return send(client ->
            client.getStore().deleteObjects(client.createAccess(), List.of(deletion)).getFirst())
        .thenAccept(
            _ ->
                cluster.violations.check(
                    !version.hasExistedThroughout(startedNanos),
                    "P1: the delete of %s succeeded without effect",
                    version));
  }

  private CompletableFuture<Void> readVersion(Version version) {
    long startedNanos = cluster.timeline.getNanoTime();
    return send(
        client ->
            openObject(client, version.key, getName(version))
                .whenComplete(
                    (reader, failure) ->
                        cluster.violations.check(
                            failure == null
                                ? listVersionsWithId(version, startedNanos)
                                    .contains(reader.getInfo().getVersion())
                                : !CheckedClient.hasReason(failure, Reason.NO_SUCH_VERSION)
                                    || !version.hasExistedThroughout(startedNanos),
                            "P2: a read of %s got another version or none",
                            version))
                .thenCompose(reader -> readContent(client, reader)));
  }

  /** Several versions have the id of the null version, one after another. */
  private List<Long> listVersionsWithId(Version version, long startedNanos) {
    return histories.listVersionsSince(version.key, startedNanos).stream()
        .filter(each -> each.getId() == version.getId())
        .map(each -> each.info.getVersion())
        .toList();
  }

  private CompletableFuture<Void> readCurrent(CheckedClient client, String key) {
    long startedNanos = cluster.timeline.getNanoTime();
    return openObject(client, key, VersionNames.CURRENT)
        .whenComplete(
            (reader, failure) -> {
              if (failure == null || CheckedClient.hasReason(failure, Reason.NO_SUCH_KEY)) {
                long number = failure == null ? reader.getInfo().getVersion() : 0;
                histories.checkCurrentRead(key, number, startedNanos);
              }
            })
        .thenCompose(reader -> readContent(client, reader));
  }

  private static CompletableFuture<ObjectReader> openObject(
      CheckedClient client, String key, String versionName) {
    return client
        .getStore()
        .openObject(
            client.createAccess(), key, versionName, new ByteSelection.All(), ReadIntent.PREFETCH);
  }

  private CompletableFuture<Void> readContent(CheckedClient client, ObjectReader reader) {
    byte[] expected = getWrite(reader.getInfo().getMetadata().getContentType()).createContent();
    return client
        .readBytes(reader, expected, 0, expected.length)
        .whenComplete((_, _) -> reader.close());
  }

  private CompletableFuture<Void> listVersions() {
    long startedNanos = cluster.timeline.getNanoTime();
    var query = ListQuery.newBuilder().setMaxEntryCount(random.nextInt(5, 50)).build();
    List<ListedObject> listed = new ArrayList<>();
    return send(client -> listPages(client, query, "", listed))
        .thenRun(() -> checkListing(listed, startedNanos));
  }

  private static CompletableFuture<Void> listPages(
      CheckedClient client, ListQuery query, String versionMarker, List<ListedObject> listed) {
    return client
        .getStore()
        .listVersions(client.createAccess(), query, versionMarker)
        .thenCompose(
            page -> {
              listed.addAll(page.getObjectsList());
              ListQuery next = query.toBuilder().setStartAfter(page.getNextStartAfter()).build();
              return page.getTruncated()
                  ? listPages(client, next, page.getNextVersionMarker(), listed)
                  : completedFuture(null);
            });
  }

  private void checkListing(List<ListedObject> listed, long startedNanos) {
    cluster.violations.check(
        Comparators.isInStrictOrder(listed, LISTING_ORDER),
        "P2: a listing of versions is out of order");
    for (int index = 0; index < KEY_COUNT; index++) {
      String key = "key" + index;
      List<Long> numbers =
          listed.stream()
              .filter(object -> object.getKey().equals(key))
              .map(object -> object.getInfo().getVersion())
              .toList();
      List<Version> candidates = histories.listVersionsSince(key, startedNanos);
      cluster.violations.check(
          candidates.stream().map(each -> each.info.getVersion()).toList().containsAll(numbers)
              && candidates.stream()
                  .filter(each -> each.hasExistedThroughout(startedNanos))
                  .allMatch(each -> numbers.contains(each.info.getVersion())),
          "P2: a listing has versions=%s of %s",
          numbers,
          candidates);
    }
  }

  private String getName(Version version) {
    return version.getId() == 0
        ? VersionNames.NULL
        : VersionNames.formatNumber(histories.bucketId, version.key, version.getId());
  }

  private ClientWrite getWrite(String tag) {
    return cluster.histories.getWrite(tag);
  }

  private <T> CompletableFuture<T> send(Function<CheckedClient, CompletableFuture<T>> request) {
    return workload.send(BUCKET_NAME, request);
  }
}

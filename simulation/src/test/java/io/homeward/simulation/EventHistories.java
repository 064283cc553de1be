package io.homeward.simulation;

import com.google.protobuf.ByteString;
import io.homeward.consensus.EntryContext;
import io.homeward.protocol.cluster.EventType;
import io.homeward.protocol.index.ChangeCause;
import io.homeward.protocol.index.ChangeDeletion;
import io.homeward.protocol.index.ChangeLogCommand;
import io.homeward.protocol.index.ChangeRow;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.DeleteResult;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.index.ObjectEvent;
import io.homeward.protocol.index.Subscription;
import io.homeward.protocol.index.Write;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.shard.api.EventPublisher.Event;
import io.homeward.shard.state.ChangeQueues;
import io.homeward.shard.state.SubscriptionId;
import io.homeward.simulation.KeyHistories.ObjectKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Derives the expected events from the logged writes and their results, not from the change rows,
 * and compares them with those that the targets have received (I10).
 */
final class EventHistories {
  private record Feed(long targetId, ObjectKey key) {}

  /** {@code versionId} is 0 for the null version. */
  private record Description(EventType type, long versionId, long size, ByteString md5) {}

  private static final class Expectation {
    final Description description;
    final int shardId;
    final long logIndex;

    /** The last sequence of the queue after the write. */
    final long queueSequence;

    /** Cleared by a detachment before the delivery, and by the loss of the commit. */
    boolean isRequired;

    /** Only an event whose delivery has failed may be discarded. */
    boolean hasFailed;

    Expectation(Description description, int shardId, long logIndex, Subscription subscription) {
      this.description = description;
      this.shardId = shardId;
      this.logIndex = logIndex;
      queueSequence = subscription.getLastSequence();
      isRequired = ChangeQueues.isAttached(subscription);
    }
  }

  private final Violations violations;
  private final Map<Long, List<Long>> targetIdsByBucketId = new HashMap<>();
  private final Set<List<?>> seenWriteIds = new HashSet<>();
  private final Map<Feed, List<Expectation>> expectations = new LinkedHashMap<>();
  private final Map<Feed, NavigableMap<String, ChangeRow>> deliveries = new HashMap<>();
  private final Set<Integer> rolledBackShardIds = new HashSet<>();
  private int detachmentCount;
  private int repetitionCount;

  EventHistories(Violations violations) {
    this.violations = violations;
  }

  void expectEvents(long bucketId, List<Long> targetIds) {
    targetIdsByBucketId.put(bucketId, targetIds);
  }

  boolean isSubscribed(long bucketId) {
    return targetIdsByBucketId.containsKey(KeyHistories.getOriginId(bucketId));
  }

  /** Call it once for each command, after {@code shard} has applied it. */
  void recordCommand(int shardId, ReferenceShard shard, EntryContext context, Command command) {
    ChangeLogCommand change = command.getChangeLog();
    if (change.hasDetachmentReason() && isSubscribed(change.getBucketId())) {
      detachmentCount++;
      Subscription subscription =
          getSubscription(shard, change.getBucketId(), change.getSubscriberId());
      // Only the events that had not been trimmed as delivered are excused.
      excuseEvents(
          shardId, subscription, each -> each.queueSequence > subscription.getTrimmedSequence());
    }
    if (change.getDeletion().getIsDiscarded() && isSubscribed(change.getBucketId())) {
      ChangeDeletion.Range range = change.getDeletion().getRanges(0);
      excuseEvents(
          shardId,
          getSubscription(shard, change.getBucketId(), change.getSubscriberId()),
          each ->
              each.hasFailed
                  && each.queueSequence > range.getAfterSequence()
                  && each.queueSequence <= range.getLastSequence());
    }
    Write write = command.getWrite();
    CommandResult result = shard.getResult(context);
    // A repeated completion is another write with the same result, possibly in another home.
    List<?> writeId =
        write.hasCompleteUpload()
            ? List.of(
                KeyHistories.getOriginId(write.getBucketId()),
                write.getCompleteUpload().getKey(),
                write.getCompleteUpload().getCompletion().getUploadId(),
                result.getCompletedObject().getVersion())
            : List.of(shardId, write.getSessionId(), write.getRequestSlot(), write.getSequence());
    if (!isSubscribed(write.getBucketId())
        || write.getPutObject().getAwaitedNumber() != 0
        || result.getStatus() != IndexStatus.INDEX_STATUS_OK
        || !seenWriteIds.add(writeId)) {
      return;
    }
    long originId = KeyHistories.getOriginId(write.getBucketId());
    for (long targetId : targetIdsByBucketId.get(originId)) {
      Subscription subscription = getSubscription(shard, write.getBucketId(), targetId);
      describeWrite(
          write,
          result,
          (key, description) ->
              expectations
                  .computeIfAbsent(
                      new Feed(targetId, new ObjectKey(originId, key)), _ -> new ArrayList<>())
                  .add(new Expectation(description, shardId, context.index(), subscription)));
    }
  }

  void recordLoss(int shardId, int keptCommitCount) {
    rolledBackShardIds.add(shardId);
    streamExpectations()
        .filter(each -> each.shardId == shardId && each.logIndex > keptCommitCount)
        .forEach(each -> each.isRequired = false);
  }

  void recordFailure(long targetId, Event event) {
    expectations.getOrDefault(createFeed(targetId, event), List.of()).stream()
        .filter(each -> each.queueSequence >= event.row().getSequence())
        .min(Comparator.comparingLong(each -> each.queueSequence))
        .ifPresent(each -> each.hasFailed = true);
  }

  private static Feed createFeed(long targetId, Event event) {
    return new Feed(
        targetId, new ObjectKey(KeyHistories.getOriginId(event.bucketId()), event.row().getKey()));
  }

  void recordDelivery(long targetId, Event event) {
    Feed feed = createFeed(targetId, event);
    ChangeRow earlier =
        deliveries
            .computeIfAbsent(feed, _ -> new TreeMap<>())
            .put(event.formatSequencer(), event.row());
    repetitionCount += earlier == null ? 0 : 1;
    violations.check(
        earlier == null || earlier.equals(event.row()),
        "I10: two events of %s share a sequencer",
        feed);
    violations.check(
        expectations.containsKey(feed), "I10: an event is invented: %s was never written", feed);
  }

  /** Returns a key once for each backfill that has delivered it to {@code targetId}. */
  List<String> listBackfilledKeys(long targetId) {
    return deliveries.entrySet().stream()
        .filter(entry -> entry.getKey().targetId() == targetId)
        .flatMap(entry -> entry.getValue().values().stream())
        .filter(row -> row.getCause() == ChangeCause.CHANGE_CAUSE_BACKFILL)
        .map(ChangeRow::getKey)
        .toList();
  }

  /** Call it while no write runs, and every subscriber is attached and up to date. */
  void checkDeliveries(Function<ObjectKey, LookupResult> lookUp) {
    expectations.forEach(
        (feed, expected) -> {
          List<ChangeRow> rows =
              List.copyOf(deliveries.getOrDefault(feed, new TreeMap<>()).values());
          List<Description> received =
              rows.stream()
                  .filter(row -> row.getCause() != ChangeCause.CHANGE_CAUSE_BACKFILL)
                  .map(EventHistories::describeRow)
                  .toList();
          List<Description> required =
              expected.stream()
                  .filter(each -> each.isRequired)
                  .map(each -> each.description)
                  .toList();
          List<Description> committed = expected.stream().map(each -> each.description).toList();
          violations.check(
              isSubsequence(required, received),
              "I10: an event of %s is missing: expected %s, received %s",
              feed,
              required,
              received);
          violations.check(
              isSubsequence(received, committed),
              "I10: an event of %s is invented or out of order: committed %s, received %s",
              feed,
              committed,
              received);
          ObjectInfo current = lookUp.apply(feed.key()).getInfo();
          violations.check(
              current.getVersion() == 0
                  || isLastCreation(current, rows)
                  || rolledBackShardIds.contains(expected.getFirst().shardId),
              "I10: no last event describes the object of %s",
              feed);
        });
  }

  @Override
  public String toString() {
    return "requiredEventCount=%d optionalEventCount=%d repetitionCount=%d detachmentCount=%d"
        .formatted(
            streamExpectations().filter(each -> each.isRequired).count(),
            streamExpectations().filter(each -> !each.isRequired).count(),
            repetitionCount,
            detachmentCount);
  }

  /** The deletion of a version can make an older one current, which has no event of its own. */
  private static boolean isLastCreation(ObjectInfo current, List<ChangeRow> rows) {
    return current.getRestoredMillis() != 0
        || rows.reversed().stream()
            .filter(row -> row.getCause() != ChangeCause.CHANGE_CAUSE_DELETE)
            .limit(1)
            .anyMatch(row -> row.getEvent().getMd5().equals(current.getMd5()));
  }

  /** A missing subscription counts as attached, so its events are missed. */
  private static Subscription getSubscription(ReferenceShard shard, long bucketId, long targetId) {
    return shard.listSubscriptions().stream()
        .filter(each -> SubscriptionId.of(each).equals(new SubscriptionId(bucketId, targetId)))
        .findFirst()
        .orElse(Subscription.getDefaultInstance());
  }

  private void excuseEvents(
      int shardId, Subscription subscription, Predicate<Expectation> isExcused) {
    expectations.forEach(
        (feed, expected) -> {
          if (feed.targetId() == subscription.getSubscriber().getId()
              && feed.key().bucketId() == KeyHistories.getOriginId(subscription.getBucketId())) {
            expected.stream()
                .filter(each -> each.shardId == shardId && isExcused.test(each))
                .forEach(each -> each.isRequired = false);
          }
        });
  }

  private static void describeWrite(
      Write write, CommandResult result, BiConsumer<String, Description> expect) {
    if (write.hasPutObject()) {
      ObjectInfo info = write.getPutObject().getInfo();
      expect.accept(
          write.getPutObject().getKey(),
          new Description(
              EventType.EVENT_TYPE_PUT,
              result.getHasVersionId() ? result.getVersion() : 0,
              info.getSize(),
              info.getMd5()));
    } else if (write.hasCompleteUpload()) {
      ObjectInfo info = result.getCompletedObject();
      expect.accept(
          write.getCompleteUpload().getKey(),
          new Description(
              EventType.EVENT_TYPE_COMPLETE_UPLOAD,
              info.getHasVersionId() ? info.getVersion() : 0,
              info.getSize(),
              info.getMd5()));
    }
    for (int index = 0; index < result.getDeleteStatusesCount(); index++) {
      DeleteObject delete = write.getDeleteObjects().getObjects(index);
      boolean isVersioned = result.getDeleteResultsCount() > 0;
      DeleteResult changed =
          isVersioned ? result.getDeleteResults(index) : DeleteResult.getDefaultInstance();
      if (result.getDeleteStatuses(index) == IndexStatus.INDEX_STATUS_OK
          && (!isVersioned || changed.getVersion() != 0)) {
        EventType type =
            isVersioned && !delete.hasVersionId()
                ? EventType.EVENT_TYPE_DELETE_MARKER
                : EventType.EVENT_TYPE_DELETE;
        expect.accept(
            delete.getKey(),
            new Description(
                type, changed.getHasVersionId() ? changed.getVersion() : 0, 0, ByteString.EMPTY));
      }
    }
  }

  private static Description describeRow(ChangeRow row) {
    ObjectEvent event = row.getEvent();
    return row.getCause() == ChangeCause.CHANGE_CAUSE_DELETE
        ? new Description(event.getType(), event.getVersionId(), 0, ByteString.EMPTY)
        : new Description(event.getType(), event.getVersionId(), event.getSize(), event.getMd5());
  }

  private static boolean isSubsequence(List<Description> part, List<Description> whole) {
    int matchedCount = 0;
    for (Description description : whole) {
      if (matchedCount < part.size() && part.get(matchedCount).equals(description)) {
        matchedCount++;
      }
    }
    return matchedCount == part.size();
  }

  private Stream<Expectation> streamExpectations() {
    return expectations.values().stream().flatMap(List::stream);
  }
}

package io.homeward.shard.state;

import static io.homeward.protocol.cluster.EventType.EVENT_TYPE_COPY;
import static io.homeward.protocol.cluster.EventType.EVENT_TYPE_DELETE;
import static io.homeward.protocol.cluster.EventType.EVENT_TYPE_DELETE_MARKER;
import static io.homeward.protocol.cluster.EventType.EVENT_TYPE_POST;
import static io.homeward.protocol.cluster.EventType.EVENT_TYPE_PUT;
import static io.homeward.shard.state.TestShard.BUCKET_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.homeward.protocol.cluster.EventSubscriber;
import io.homeward.protocol.cluster.NotificationRule;
import io.homeward.protocol.cluster.Subscriber;
import io.homeward.protocol.cluster.VersioningState;
import io.homeward.protocol.erasure.ErasureQuery;
import io.homeward.protocol.erasure.ErasureResult;
import io.homeward.protocol.index.BucketAttempt;
import io.homeward.protocol.index.ChangeCause;
import io.homeward.protocol.index.ChangeLogCommand;
import io.homeward.protocol.index.ChangeRow;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.Query;
import io.homeward.protocol.index.Requester;
import io.homeward.protocol.index.Subscription;
import io.homeward.protocol.index.Write;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.shard.api.ExtentIds;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeLogTest {
  private static final SubscriptionId EVENTS = new SubscriptionId(BUCKET_ID, 11);
  private static final SubscriptionId STANDBY = new SubscriptionId(BUCKET_ID, -12);

  private final TestShard shard = new TestShard();

  @Test
  void bucketWithoutSubscriberWritesNoRows() {
    subscribeToEvents(createRule());

    shard.applyWrite(shard.createWrite(BUCKET_ID + 1).setPutObject(shard.createPut("key", 1)));

    assertThat(shard.countRows(RowKeys.CHANGE)).isZero();
  }

  @Test
  void rulesInForceAtTheCommitSelectTheEvents() {
    shard.putObject("in/early.mp4", 1);
    subscribeToEvents(createRule().setPrefix("in/").setSuffix(".mp4"));
    shard.putObject("in/a.mp4", 1);
    shard.putObject("in/a.jpg", 1);
    shard.putObject("out/a.mp4", 1);
    subscribeToEvents(
        createRule().setPrefix("out/").clearEventTypes().addEventTypes(EVENT_TYPE_PUT));
    shard.putObject("in/b.mp4", 1);
    shard.putObject("out/b.mp4", 1);
    deleteKey("out/b.mp4");

    assertThat(readRows(EVENTS)).map(ChangeRow::getKey).containsExactly("in/a.mp4", "out/b.mp4");
  }

  @Test
  void refusedAndRepeatedWritesCauseNoEvent() {
    subscribeToEvents(createRule());
    Write.Builder write = shard.createWrite(BUCKET_ID).setPutObject(shard.createPut("key", 1));
    shard.applyWrite(write);
    shard.applyWrite(write);
    shard.putObject(
        shard.createPut("key", 1).setCondition(WriteCondition.newBuilder().setIfAbsent(true)));

    assertThat(readRows(EVENTS)).hasSize(1);
  }

  /** An entry of an earlier feature version must apply as it does in the earlier release. */
  @ParameterizedTest
  @CsvSource({"5, 0", "0, 1"})
  void deleteOfUnknownVersionAnnouncesNoRemovalOfLiveObject(int featureVersion, int eventCount) {
    shard.putObject("key", 1);
    subscribeToEvents(createRule());
    Write.Builder write =
        shard.createWrite(BUCKET_ID).setFeatureVersion(featureVersion).setMapVersion(100);
    write.getDeleteObjectsBuilder().addObjects(TestShard.createVersionDelete("key", 12_345));

    assertThat(shard.applyWrite(write).getDeleteStatusesList())
        .containsExactly(IndexStatus.INDEX_STATUS_OK);
    assertThat(readRows(EVENTS)).hasSize(eventCount);
  }

  @ParameterizedTest
  @CsvSource({"5, INDEX_STATUS_STALE_MAP", "0, INDEX_STATUS_OK"})
  void refusesDeleteWithoutRequesterWhoseMapLacksTheRules(
      int featureVersion, IndexStatus expected) {
    subscribeToEvents(createRule());
    Write.Builder write = shard.createWrite(BUCKET_ID).setFeatureVersion(featureVersion);
    write.getDeleteObjectsBuilder().addObjectsBuilder().setKey("key");

    assertThat(shard.applyWrite(write).getStatus()).isEqualTo(expected);
  }

  @Test
  void eventsNameTheirTypeAndVersion() {
    subscribeToEvents(createRule());
    deleteKey("missing");
    shard.changeSettings(
        settings -> settings.setVersioning(VersioningState.VERSIONING_STATE_ENABLED));
    long form = putAs(Requester.newBuilder().setCause(ChangeCause.CHANGE_CAUSE_POST));
    long copy = putAs(Requester.newBuilder().setCause(ChangeCause.CHANGE_CAUSE_COPY));
    long marker = deleteKey("key").getDeleteResults(0).getVersion();
    shard.deleteObject(TestShard.createVersionDelete("key", form));
    shard.deleteObject(TestShard.createVersionDelete("key", marker));

    assertThat(readRows(EVENTS))
        .map(row -> row.getEvent().getType(), row -> row.getEvent().getVersionId())
        .containsExactly(
            tuple(EVENT_TYPE_DELETE, 0L),
            tuple(EVENT_TYPE_POST, form),
            tuple(EVENT_TYPE_COPY, copy),
            tuple(EVENT_TYPE_DELETE_MARKER, marker),
            tuple(EVENT_TYPE_DELETE, form),
            tuple(EVENT_TYPE_DELETE, marker));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 300})
  void eventNamesTheFirstExtentWhetherOrNotTheObjectHasSegments(int fragmentCount) {
    subscribeToEvents(createRule());

    shard.putObject("key", fragmentCount);

    assertThat(readRows(EVENTS).getFirst().getEvent().getExtentId())
        .isEqualTo(fragmentCount == 0 ? 0 : ExtentIds.create(1, 1));
  }

  @Test
  void standbyLearnsWhichVersionsWereWrittenAndDestroyed() {
    subscribeStandby(1, false);
    long first = shard.putObject("key", 1).getVersion();
    long second = shard.putObject("key", 1).getVersion();
    deleteKey("missing");
    shard.changeSettings(
        settings -> settings.setVersioning(VersioningState.VERSIONING_STATE_ENABLED));
    long third = shard.putObject("key", 1).getVersion();
    shard.deleteObject(TestShard.createVersionDelete("key", third));

    assertThat(readRows(STANDBY))
        .map(
            row -> row.getVersions().getWrittenVersionsList(),
            row -> row.getVersions().getDestroyedVersionsList())
        .containsExactly(
            tuple(List.of(first), List.of()),
            tuple(List.of(second), List.of(first)),
            tuple(List.of(second, third), List.of()),
            tuple(List.of(second), List.of(third)));
  }

  @Test
  void deletionSkipsUndeliveredRowsAndStopsAtItsLimit() {
    subscribeToEvents(createRule());
    for (int index = 0; index < 1100; index++) {
      shard.putObject("key" + index, 1);
    }
    List<ChangeRow> rows = readRows(EVENTS);
    long firstSequence = rows.getFirst().getSequence();
    long lastSequence = rows.getLast().getSequence();

    assertThat(deleteRange(firstSequence, lastSequence)).isEqualTo(rows.get(1024).getSequence());
    assertThat(deleteRange(firstSequence, lastSequence)).isEqualTo(lastSequence);
    assertThat(readRows(EVENTS)).containsExactly(rows.getFirst());
    assertThat(getSubscription(EVENTS).getRowCount()).isOne();
    deleteRange(0, firstSequence);

    assertThat(shard.countRows(RowKeys.CHANGE)).isZero();
    assertThat(getSubscription(EVENTS))
        .returns(0L, Subscription::getByteCount)
        .returns(lastSequence, Subscription::getTrimmedSequence);
  }

  @Test
  void acknowledgementTrimsOnlyItsOwnQueueAndSurvivesARestart() {
    subscribeToEvents(createRule());
    subscribeStandby(1, false);
    shard.putObject("a", 1);
    shard.putObject("b", 1);

    acknowledge(EVENTS, readRows(EVENTS).getFirst().getSequence());
    shard.restart();
    shard.putObject("c", 1);

    assertThat(readRows(EVENTS)).map(ChangeRow::getKey).containsExactly("b", "c");
    assertThat(getSubscription(EVENTS).getRowCount()).isEqualTo(2);
    assertThat(readRows(STANDBY)).hasSize(3);
    acknowledge(EVENTS, Long.MAX_VALUE);
    assertThat(getSubscription(EVENTS).getByteCount()).isZero();
    assertThat(shard.countRows(RowKeys.CHANGE)).isEqualTo(3);
  }

  @Test
  void detachmentDiscardsTheQueueInPagesUntilTheNextAttachment() {
    subscribeStandby(1, false);
    for (int index = 0; index < 1500; index++) {
      shard.putObject("key" + index, 1);
    }
    applyCommand(STANDBY.createCommand().setDetachmentReason("test"));
    subscribeStandby(1, false);
    shard.putObject("lost", 1);
    subscribeStandby(2, false);
    shard.putObject("queued", 1);

    acknowledge(STANDBY, 0);
    assertThat(shard.countRows(RowKeys.CHANGE)).isBetween(2, 1000);
    acknowledge(STANDBY, 0);

    assertThat(shard.countRows(RowKeys.CHANGE)).isEqualTo(1);
    assertThat(readRows(STANDBY)).map(ChangeRow::getKey).containsExactly("queued");
    assertThat(getSubscription(STANDBY).getRowCount()).isEqualTo(1);
  }

  @Test
  void removedEventSubscriberKeepsItsQueueUntilThatIsDelivered() {
    subscribeToEvents(createRule());
    subscribeStandby(1, false);
    shard.putObject("before", 1);
    shard.changeSettings(settings -> settings.clearSubscribers().clearNotificationRules());
    shard.putObject("after", 1);

    assertThat(readRows(EVENTS)).map(ChangeRow::getKey).containsExactly("before");
    assertThat(readRows(STANDBY)).isEmpty();
    acknowledge(EVENTS, Long.MAX_VALUE);
    acknowledge(STANDBY, 0);
    assertThat(shard.countRows(RowKeys.SUBSCRIPTION) + shard.countRows(RowKeys.CHANGE)).isZero();
  }

  @Test
  void onlyAClosedBucketLosesItsSubscribers() {
    subscribeToEvents(createRule());
    applyCommand(EVENTS.createCommand().setIsBucketDeleted(true));
    assertThat(ChangeQueues.listSubscriptions(shard.store)).hasSize(1);

    shard.applyCommand(
        Command.newBuilder()
            .setCloseBucket(BucketAttempt.newBuilder().setBucketId(BUCKET_ID).setAttempt(1)));
    applyCommand(EVENTS.createCommand().setIsBucketDeleted(true));

    assertThat(ChangeQueues.listSubscriptions(shard.store)).isEmpty();
  }

  @Test
  void backfillFindsEveryVersionWhileKeysChange() {
    shard.setVersioning(VersioningState.VERSIONING_STATE_ENABLED);
    List<Long> expectedVersions = new ArrayList<>();
    for (String key : List.of("a", "b", "b", "c", "d", "d")) {
      expectedVersions.add(shard.putObject(key, 1).getVersion());
    }
    expectedVersions.add(deleteKey("c").getDeleteResults(0).getVersion());
    subscribeStandby(1, true);

    applyCommand(STANDBY.createCommand().setBackfillRowCount(2));
    // This moves the older version of "b" behind the scan.
    shard.deleteObject(TestShard.createVersionDelete("b", expectedVersions.get(2)));
    while (!getSubscription(STANDBY).getBackfillCursor().isEmpty()) {
      applyCommand(STANDBY.createCommand().setBackfillRowCount(2));
    }

    assertThat(readRows(STANDBY))
        .flatMap(row -> row.getVersions().getWrittenVersionsList())
        .hasSameElementsAs(expectedVersions);
    assertThat(readRows(STANDBY).getLast().getCause())
        .isEqualTo(ChangeCause.CHANGE_CAUSE_BACKFILL_END);
  }

  @Test
  void backfillSendsEventsForTheCurrentObjectsThatMatch() {
    shard.setVersioning(VersioningState.VERSIONING_STATE_ENABLED);
    List.of("a.mp4", "a.mp4", "b.jpg", "c.mp4").forEach(key -> shard.putObject(key, 20));
    deleteKey("c.mp4");
    subscribeToEvents(createRule().setSuffix(".mp4"));
    shard.changeSettings(
        settings -> settings.getSubscribersBuilder(0).setAttachment(1).setRequestsBackfill(true));

    applyCommand(EVENTS.createCommand().setBackfillRowCount(100));

    assertThat(readRows(EVENTS))
        .map(
            ChangeRow::getKey, row -> row.getEvent().getSize(), row -> row.getEvent().getExtentId())
        .containsExactly(tuple("a.mp4", 20L, ExtentIds.create(1, 1)));
  }

  @Test
  void erasureWaitsOnlyForTheRowsFromBeforeItsStart() {
    subscribeToEvents(createRule());
    deleteKey("erased");
    ErasureResult start = readErasureBacklog(0);
    deleteKey("later");
    assertThat(start.getNameBlockersList()).hasSize(1);

    acknowledge(EVENTS, readRows(EVENTS).getFirst().getSequence());

    assertThat(readErasureBacklog(start.getNextNumber()).getNameBlockersList()).isEmpty();
    assertThat(readErasureBacklog(0).getNameBlockersList()).hasSize(1);
  }

  private ErasureResult readErasureBacklog(long beforeNumber) {
    var query = ErasureQuery.newBuilder().setBacklogBeforeNumber(beforeNumber);
    return shard.runQuery(Query.newBuilder().setErasure(query)).getErasure();
  }

  private static NotificationRule.Builder createRule() {
    return NotificationRule.newBuilder()
        .setSubscriberId(EVENTS.subscriberId())
        .addAllEventTypes(
            List.of(
                EVENT_TYPE_PUT,
                EVENT_TYPE_POST,
                EVENT_TYPE_COPY,
                EVENT_TYPE_DELETE,
                EVENT_TYPE_DELETE_MARKER));
  }

  private void subscribeToEvents(NotificationRule.Builder rule) {
    shard.changeSettings(settings -> settings.clearNotificationRules().addNotificationRules(rule));
    putSubscriber(
        Subscriber.newBuilder()
            .setId(EVENTS.subscriberId())
            .setEvents(EventSubscriber.getDefaultInstance()));
  }

  private void subscribeStandby(long attachment, boolean requestsBackfill) {
    putSubscriber(
        Subscriber.newBuilder()
            .setId(STANDBY.subscriberId())
            .setStandbyBucketId(1)
            .setAttachment(attachment)
            .setRequestsBackfill(requestsBackfill));
  }

  private void putSubscriber(Subscriber.Builder subscriber) {
    shard.changeSettings(
        settings -> {
          List<Subscriber> others =
              settings.getSubscribersList().stream()
                  .filter(each -> each.getId() != subscriber.getId())
                  .toList();
          settings.clearSubscribers().addAllSubscribers(others).addSubscribers(subscriber);
        });
  }

  private long putAs(Requester.Builder requester) {
    return shard
        .applyWrite(
            shard
                .createWrite(BUCKET_ID)
                .setRequester(requester)
                .setPutObject(shard.createPut("key", 1)))
        .getVersion();
  }

  private CommandResult deleteKey(String key) {
    return shard.deleteObject(DeleteObject.newBuilder().setKey(key));
  }

  private long deleteRange(long afterSequence, long lastSequence) {
    ChangeLogCommand.Builder command = EVENTS.createCommand();
    command
        .getDeletionBuilder()
        .addRangesBuilder()
        .setAfterSequence(afterSequence)
        .setLastSequence(lastSequence);
    return shard.applyCommand(Command.newBuilder().setChangeLog(command)).getDeletedSequence();
  }

  private void acknowledge(SubscriptionId id, long sequence) {
    applyCommand(id.createCommand().setAcknowledgedSequence(sequence));
  }

  private void applyCommand(ChangeLogCommand.Builder command) {
    shard.applyCommand(Command.newBuilder().setChangeLog(command));
  }

  private Subscription getSubscription(SubscriptionId id) {
    return ChangeQueues.findSubscription(shard.store, id).orElseThrow();
  }

  private List<ChangeRow> readRows(SubscriptionId id) {
    Subscription subscription = getSubscription(id);
    return ChangeQueues.readChanges(
        shard.store, subscription, subscription.getAcknowledgedSequence(), Integer.MAX_VALUE);
  }
}

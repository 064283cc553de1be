package io.homeward.shard.leader.changes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.common.Scheduler;
import io.homeward.common.UnexpectedFailures;
import io.homeward.consensus.ReadSize;
import io.homeward.consensus.ReplicatedGroup;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.cluster.NotificationTarget;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.Subscription;
import io.homeward.shard.api.DeliveryException;
import io.homeward.shard.api.DeliveryException.Kind;
import io.homeward.shard.api.EventPublisher.Event;
import io.homeward.shard.api.EventSource;
import io.homeward.shard.leader.ShardLoop;
import io.homeward.shard.leader.changes.EventDispatcher.LaneKind;
import io.homeward.shard.leader.changes.EventDispatcher.Reservation;
import io.homeward.shard.state.SubscriptionId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Delivers one queue of events, for one term of a shard's leader. One scan gives each row its first
 * attempt. A row that fails stays only in the store, where a second scan finds it again and again.
 * So neither memory nor later rows depend on how many have failed.
 */
final class EventDelivery implements Cancellable {
  /** A change waits this long for others, which then share its read and hand-offs. */
  private static final Duration READ_DELAY = Duration.ofMillis(10);

  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(5);

  private final SubscriptionId id;
  private final String homeRegion;
  private final EventSource source;
  private final Scheduler scheduler;
  private final EventDispatcher dispatcher;
  private final ReplicatedGroup<Command, CommandResult> group;
  private final ExtentRegions regions;
  private final DeliveredRows delivered;
  private final FormerQueues formerQueues;
  private final Consumer<Throwable> onFailure;
  private final FirstScan firstScan = new FirstScan();
  private final RetryScan retryScan = new RetryScan();

  /** The rows that are being sent, or are delivered and not yet deleted. */
  private final RangeSet<Long> claimedSequences = TreeRangeSet.create();

  private Subscription subscription;
  private volatile boolean isCancelled;

  EventDelivery(
      Subscription subscription,
      String homeRegion,
      EventSource source,
      ShardLoop loop,
      ReplicatedGroup<Command, CommandResult> group,
      FormerQueues formerQueues,
      Consumer<Throwable> onFailure) {
    this.formerQueues = formerQueues;
    this.subscription = subscription;
    this.homeRegion = homeRegion;
    this.source = source;
    this.group = group;
    this.onFailure = onFailure;
    id = SubscriptionId.of(subscription);
    scheduler = loop.router().getScheduler();
    dispatcher = loop.eventDispatcher();
    regions = new ExtentRegions(scheduler, loop.createCatalogClient(), homeRegion);
    delivered =
        new DeliveredRows(
            id,
            scheduler,
            loop.router().getClusterView(),
            group,
            deleted -> {
              claimedSequences.removeAll(deleted);
              firstScan.scheduleRead();
            });
  }

  void followSubscription(Subscription current) {
    subscription = current;
    firstScan.scheduleRead();
  }

  /** Returns the sequence up to which every row has been passed to the target. */
  long getAttemptedSequence() {
    return Math.min(firstScan.cursor, firstScan.restartSequence);
  }

  /** Returns the sequence up to which a Kafka target has accepted or refused every row. */
  long getAnsweredSequence() {
    return firstScan.pendingRowCount == 0
        ? getAttemptedSequence()
        : Math.min(firstScan.pageStartSequence, getAttemptedSequence());
  }

  @Override
  public void cancel() {
    isCancelled = true;
    delivered.cancel();
  }

  /** Kafka keeps the order of a key's records, so it gets one page at a time. */
  private boolean isOrdered() {
    return dispatcher
        .findTarget(id.subscriberId())
        .filter(NotificationTarget::hasKafka)
        .isPresent();
  }

  private CompletableFuture<List<PendingEvent>> claimRows(EventPage page) {
    String bucketName = subscription.getSubscriber().getEvents().getBucketName();
    List<CompletableFuture<PendingEvent>> events = new ArrayList<>();
    for (EventPage.Entry entry : page.entries()) {
      claimedSequences.add(entry.sequences());
      events.add(
          regions
              .findRegion(entry.row().getEvent().getExtentId())
              .thenApply(
                  region ->
                      new PendingEvent(
                          new Event(
                              id.bucketId(), bucketName, homeRegion, region, entry.row(), source),
                          entry.sequences())));
    }
    return Futures.collectAll(events);
  }

  /** Reads the unclaimed rows after its cursor, a page per reservation. */
  private abstract class Scan implements EventDispatcher.Sender {
    long cursor;
    int pendingRowCount;
    boolean isReading;
    private final LaneKind lane;

    Scan(LaneKind lane) {
      this.lane = lane;
    }

    /** Calls {@link #startRead} if a page is due. */
    abstract void scheduleRead();

    /** Returns the sequences that the next page may have. */
    abstract Range<Long> beginPage();

    abstract CompletableFuture<EventPage> runRead(Function<KeyValueReader, EventPage> read);

    abstract void finishPage(EventPage page);

    abstract void handleFailedRow(Range<Long> sequences, Kind kind);

    void startRead(Duration delay) {
      isReading = true;
      if (delay.isZero()) {
        requestReservation();
      } else {
        scheduler.schedule(delay, this::requestReservation);
      }
    }

    private void requestReservation() {
      long queuedCount = Math.max(1, subscription.getRowCount());
      int rowCount = Math.clamp(queuedCount, 1, Integer.MAX_VALUE);
      long bytes = PendingEvent.estimateBytes(queuedCount, subscription.getByteCount());
      dispatcher.requestReservation(id.subscriberId(), lane, this, rowCount, bytes);
    }

    @Override
    public boolean isCancelled() {
      return isCancelled;
    }

    @Override
    public void handleReservation(Reservation reservation) {
      scheduler.dispatch(
          () ->
              completedFuture(reservation)
                  .thenCompose(this::readEvents)
                  .whenComplete(
                      (events, failure) -> {
                        UnexpectedFailures.report(failure);
                        reservation.sendEvents(failure == null ? events : List.of());
                        scheduler.schedule(
                            failure == null ? Duration.ZERO : MIN_RETRY_DELAY, this::finishRead);
                      }));
    }

    private void finishRead() {
      isReading = false;
      if (!isCancelled) {
        scheduleRead();
      }
    }

    private CompletableFuture<List<PendingEvent>> readEvents(Reservation reservation) {
      if (isCancelled) {
        return completedFuture(List.of());
      }
      List<Range<Long>> ranges =
          List.copyOf(claimedSequences.complement().subRangeSet(beginPage()).asRanges());
      return runRead(store -> EventPage.read(store, id, ranges, reservation))
          .thenCompose(
              page -> {
                finishPage(page);
                pendingRowCount += page.entries().size();
                return claimRows(page);
              });
    }

    @Override
    public void handleOutcome(List<PendingEvent> events, @Nullable DeliveryException failure) {
      scheduler.execute(
          () -> {
            if (!isCancelled) {
              recordOutcome(events, failure);
            }
          });
    }

    private void recordOutcome(List<PendingEvent> events, @Nullable DeliveryException failure) {
      pendingRowCount -= events.size();
      for (PendingEvent event : events) {
        if (failure == null) {
          delivered.addRows(event.sequences());
        } else {
          claimedSequences.remove(event.sequences());
          handleFailedRow(event.sequences(), failure.getKind());
        }
      }
      if (failure != null) {
        onFailure.accept(failure);
      }
      scheduleRead();
    }
  }

  private final class FirstScan extends Scan {
    /** The cursor returns here before the next page. */
    private long restartSequence = Long.MAX_VALUE;

    private long pageStartSequence;
    private long pageEndSequence;
    private boolean isBehind;
    private boolean isNearTail;

    /** No former home has events from before this generation of the bucket's settings. */
    private long passedGeneration;

    private boolean awaitsFormerHomes;

    FirstScan() {
      super(LaneKind.FIRST_ATTEMPT);
    }

    @Override
    void scheduleRead() {
      if (!isReading
          && !isCancelled
          && !awaitsFormerHomes
          && getAttemptedSequence() < subscription.getLastSequence()
          && !(delivered.isFull() && restartSequence == Long.MAX_VALUE)
          && (pendingRowCount == 0 || !isOrdered())) {
        startRead(isBehind ? Duration.ZERO : READ_DELAY);
      }
    }

    @Override
    Range<Long> beginPage() {
      cursor = getAttemptedSequence();
      restartSequence = Long.MAX_VALUE;
      pageStartSequence = cursor;
      pageEndSequence = Math.max(cursor, subscription.getLastSequence());
      return Range.openClosed(cursor, pageEndSequence);
    }

    @Override
    CompletableFuture<EventPage> runRead(Function<KeyValueReader, EventPage> read) {
      return ChangeOutbox.readRows(group, isNearTail, read).thenApply(this::keepOrder);
    }

    private EventPage keepOrder(EventPage page) {
      if (subscription.getSubscriber().getFormerHomeRegionsCount() == 0 || !isOrdered()) {
        return page;
      }
      EventPage passed = page.limitGeneration(passedGeneration);
      if (passed.entries().isEmpty() && !page.entries().isEmpty()) {
        long generation = page.entries().getFirst().row().getEvent().getSettingsGeneration();
        awaitsFormerHomes = true;
        formerQueues.awaitOlderEvents(
            subscription,
            generation,
            () -> {
              passedGeneration = generation;
              awaitsFormerHomes = false;
              scheduleRead();
            });
      }
      return passed;
    }

    @Override
    void finishPage(EventPage page) {
      cursor = page.hasMore() ? page.endSequence() : pageEndSequence;
      isBehind = page.hasMore();
      isNearTail =
          !isBehind
              || (!page.entries().isEmpty()
                  && ChangeOutbox.isRecent(scheduler, page.entries().getLast().row()));
    }

    @Override
    void handleFailedRow(Range<Long> sequences, Kind kind) {
      if (kind == Kind.UNREACHABLE || (kind != Kind.REFUSED && isOrdered())) {
        restartSequence = Math.min(restartSequence, sequences.lowerEndpoint());
        isNearTail = false;
      } else {
        retryScan.handleFailedRow(sequences, kind);
        retryScan.scheduleRead();
      }
    }
  }

  private final class RetryScan extends Scan {
    private boolean isInPass;

    /** A row has failed since the last pass began. */
    private boolean needsPass;

    private Duration passDelay = MIN_RETRY_DELAY;

    RetryScan() {
      super(LaneKind.RETRY);
    }

    @Override
    void scheduleRead() {
      if (isReading) {
        return;
      }
      if (isInPass) {
        startRead(Duration.ZERO);
      } else if (pendingRowCount == 0 && needsPass) {
        startRead(passDelay);
        passDelay = Comparators.min(passDelay.multipliedBy(2), MAX_RETRY_DELAY);
      } else if (pendingRowCount == 0) {
        passDelay = MIN_RETRY_DELAY;
      }
    }

    @Override
    Range<Long> beginPage() {
      if (!isInPass) {
        isInPass = true;
        needsPass = false;
        cursor = 0;
      }
      return Range.openClosed(cursor, Math.max(cursor, getAttemptedSequence()));
    }

    /** The deleted rows between two that have failed may be many. */
    @Override
    CompletableFuture<EventPage> runRead(Function<KeyValueReader, EventPage> read) {
      return group.readInBackground(ReadSize.MANY_ROWS, read);
    }

    @Override
    void finishPage(EventPage page) {
      cursor = page.endSequence();
      isInPass = page.hasMore();
    }

    @Override
    void handleFailedRow(Range<Long> sequences, Kind kind) {
      needsPass = true;
    }
  }
}

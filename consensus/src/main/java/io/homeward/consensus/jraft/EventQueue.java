package io.homeward.consensus.jraft;

import static io.homeward.consensus.jraft.PrivateFields.readField;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.lmax.disruptor.AlertException;
import com.lmax.disruptor.EventHandler;
import com.lmax.disruptor.EventProcessor;
import com.lmax.disruptor.ExceptionHandler;
import com.lmax.disruptor.RingBuffer;
import com.lmax.disruptor.Sequence;
import com.lmax.disruptor.SequenceBarrier;
import com.lmax.disruptor.TimeoutException;
import com.lmax.disruptor.WaitStrategy;
import com.lmax.disruptor.dsl.Disruptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One of a JRaft node's event queues, without the thread that JRaft starts for it. The events and
 * their handler stay JRaft's, and the owner of this object chooses the thread that runs them. Any
 * thread may call it, but only one at a time may read or run events.
 */
final class EventQueue {
  private final Object owner;
  private final Disruptor<?> disruptor;
  private final EventProcessor processor;
  private final EventHandler<Object> handler;
  private final ExceptionHandler<Object> exceptionHandler;
  private final Sequence consumedSequence = new Sequence();
  private final RingBuffer<Object> ring;
  private final SequenceBarrier barrier;
  private volatile boolean isClosed;

  /**
   * @param owner the initialized JRaft component that has the field {@code disruptorFieldName}
   * @param onPublished runs after each new event on its publisher's thread, under JRaft's locks
   */
  @SuppressWarnings("unchecked") // The handlers receive only the events of their own disruptor.
  EventQueue(Object owner, String disruptorFieldName, Runnable onPublished) {
    this.owner = owner;
    disruptor = readField(owner, disruptorFieldName, Disruptor.class);
    Iterable<?> consumers = readField(disruptor, "consumerRepository", Iterable.class);
    Object consumer = Objects.requireNonNull(Iterables.getOnlyElement(consumers));
    processor = readField(consumer, "eventprocessor", EventProcessor.class);
    handler = readField(consumer, "handler", EventHandler.class);
    exceptionHandler = readField(disruptor, "exceptionHandler", ExceptionHandler.class);
    var slotCount = new AtomicLong();
    ring =
        RingBuffer.createMultiProducer(
            () -> disruptor.get(slotCount.getAndIncrement()),
            (int) disruptor.getBufferSize(),
            new NotifyingStrategy(onPublished));
    ring.addGatingSequences(consumedSequence);
    barrier = ring.newBarrier();
  }

  /**
   * Ends JRaft's thread once it has run its events, and receives all later ones. Nothing may
   * publish an event meanwhile.
   */
  void replaceRing(String ringFieldName) {
    // A thread that has not started yet would miss the halt.
    while (!processor.isRunning() || processor.getSequence().get() < disruptor.getCursor()) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
    }
    disruptor.halt();
    PrivateFields.writeField(owner, ringFieldName, ring);
  }

  /** Returns the events that have not run yet, oldest first. */
  List<Object> listEvents() {
    long firstSequence = consumedSequence.get() + 1;
    long lastSequence = getLastPublishedSequence(firstSequence);
    List<Object> events = new ArrayList<>();
    for (long sequence = firstSequence; sequence <= lastSequence && !isClosed; sequence++) {
      events.add(ring.get(sequence));
    }
    return events;
  }

  boolean hasEvents() {
    long firstSequence = consumedSequence.get() + 1;
    return !isClosed && getLastPublishedSequence(firstSequence) >= firstSequence;
  }

  /** Runs the first {@code eventCount} of {@link #listEvents} as one batch. */
  synchronized void runEvents(int eventCount) {
    for (int index = 0; index < eventCount && !isClosed; index++) {
      long sequence = consumedSequence.get() + 1;
      Object event = ring.get(sequence);
      try {
        handler.onEvent(event, sequence, /* endOfBatch= */ index == eventCount - 1);
      } catch (Exception | Error e) {
        exceptionHandler.handleEventException(e, sequence, event);
      }
      consumedSequence.set(sequence);
    }
  }

  /** Waits for the running batch. No event runs afterwards, and no publisher blocks. */
  synchronized void close() {
    isClosed = true;
    ring.removeGatingSequence(consumedSequence);
  }

  private long getLastPublishedSequence(long firstSequence) {
    try {
      return barrier.waitFor(firstSequence);
    } catch (AlertException | InterruptedException | TimeoutException e) {
      throw new AssertionError("NotifyingStrategy never waits", e);
    }
  }

  private record NotifyingStrategy(Runnable onPublished) implements WaitStrategy {
    @Override
    public long waitFor(
        long sequence, Sequence cursor, Sequence dependentSequence, SequenceBarrier barrier) {
      return cursor.get();
    }

    @Override
    public void signalAllWhenBlocking() {
      onPublished.run();
    }
  }
}

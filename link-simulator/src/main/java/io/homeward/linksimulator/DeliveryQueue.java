package io.homeward.linksimulator;

import io.homeward.common.Scheduler;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * The bytes in flight on one direction of a link whose receivers run on one thread. Any thread may
 * add to it. No lock is held during a delivery.
 */
final class DeliveryQueue {
  private record Arrival(
      long dueNanos, long sequence, Receiver receiver, ByteBuf bytes, boolean isDatagram) {}

  private final Scheduler scheduler;
  private final DeadlineTimer timer;
  private final PriorityQueue<Arrival> arrivals =
      new PriorityQueue<>(
          Comparator.comparingLong(Arrival::dueNanos).thenComparingLong(Arrival::sequence));
  private boolean isBlocked;
  private long nextSequence;
  private long deliveredBytes;

  DeliveryQueue(Scheduler scheduler) {
    this.scheduler = scheduler;
    timer = new DeadlineTimer(scheduler, this::deliverArrivals);
  }

  synchronized void add(long dueNanos, Receiver receiver, ByteBuf bytes, boolean isDatagram) {
    var arrival = new Arrival(dueNanos, nextSequence++, receiver, bytes, isDatagram);
    arrivals.add(arrival);
    if (arrivals.element().sequence() == arrival.sequence()) {
      armTimer();
    }
  }

  /** While the link is blocked, its segments wait, and its datagrams are lost. */
  synchronized void setBlocked(boolean isLinkBlocked) {
    isBlocked = isLinkBlocked;
    if (isBlocked) {
      arrivals.stream().filter(Arrival::isDatagram).forEach(arrival -> arrival.bytes().release());
      arrivals.removeIf(Arrival::isDatagram);
    }
    armTimer();
  }

  synchronized long getDeliveredBytes() {
    return deliveredBytes;
  }

  private void deliverArrivals() {
    List<Arrival> dueArrivals = takeDueArrivals();
    dueArrivals.forEach(arrival -> arrival.receiver().deliver(arrival.bytes()));
    dueArrivals.forEach(arrival -> arrival.receiver().flush());
  }

  private synchronized List<Arrival> takeDueArrivals() {
    long nowNanos = scheduler.getNanoTime();
    List<Arrival> dueArrivals = new ArrayList<>();
    while (!isBlocked && !arrivals.isEmpty() && arrivals.element().dueNanos() <= nowNanos) {
      deliveredBytes += arrivals.element().bytes().readableBytes();
      dueArrivals.add(arrivals.remove());
    }
    armTimer();
    return dueArrivals;
  }

  private void armTimer() {
    if (!isBlocked && !arrivals.isEmpty()) {
      timer.requestRun(arrivals.element().dueNanos(), scheduler.getNanoTime());
    }
  }
}

package io.homeward.rpc.transport;

import io.homeward.rpc.TrafficClass;
import io.netty.util.internal.PlatformDependent;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The bytes that all {@link SendQueue}s of a node may hold. An account may hold a multiple of what
 * remains free, so a destination that reads nothing leaves room for the others. Thread-safe, and
 * used only for frames that must wait.
 */
final class SendQueueBudget {
  private static final int DIRECT_MEMORY_DIVISOR = 4;
  private static final int MAX_FREE_BYTES_MULTIPLE = 3;

  /** The error that replaces a refused response must still fit. */
  private static final int MAX_FREE_BYTES_MULTIPLE_FOR_SMALL_FRAMES = 15;

  /** {@code nodeId} is 0 for another region, all of whose nodes are behind one link. */
  private record AccountKey(String region, int nodeId, TrafficClass trafficClass) {}

  /** The queued bytes of one traffic class to one destination. */
  final class Account {
    private final boolean chargesPayloads;
    private long heldBytes;

    private Account(boolean chargesPayloads) {
      this.chargesPayloads = chargesPayloads;
    }

    /**
     * Returns the bytes to charge for a frame. The replicas of an append share its payload, which
     * the limit of its upload or copy already counts.
     */
    int getCharge(int prefixBytes, int payloadBytes) {
      return prefixBytes + (chargesPayloads ? payloadBytes : 0);
    }

    boolean tryAcquire(int byteCount, boolean isSmallFrame) {
      int multiple =
          isSmallFrame ? MAX_FREE_BYTES_MULTIPLE_FOR_SMALL_FRAMES : MAX_FREE_BYTES_MULTIPLE;
      synchronized (SendQueueBudget.this) {
        if (heldBytes + byteCount > multiple * (freeBytes - byteCount)) {
          return false;
        }
        heldBytes += byteCount;
        freeBytes -= byteCount;
        return true;
      }
    }

    void release(int byteCount) {
      synchronized (SendQueueBudget.this) {
        heldBytes -= byteCount;
        freeBytes += byteCount;
      }
    }
  }

  private final Map<AccountKey, Account> accounts = new ConcurrentHashMap<>();
  private long freeBytes;

  SendQueueBudget() {
    this(PlatformDependent.maxDirectMemory() / DIRECT_MEMORY_DIVISOR);
  }

  SendQueueBudget(long maxBytes) {
    freeBytes = maxBytes;
  }

  /** {@code nodeId} is 0 for all nodes of {@code region}. */
  Account getAccount(String region, int nodeId, TrafficClass trafficClass) {
    return accounts.computeIfAbsent(
        new AccountKey(region, nodeId, trafficClass), _ -> new Account(!trafficClass.isWrite()));
  }

  synchronized long getFreeBytes() {
    return freeBytes;
  }
}

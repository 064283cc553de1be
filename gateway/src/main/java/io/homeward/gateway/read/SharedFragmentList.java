package io.homeward.gateway.read;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.homeward.gateway.common.FragmentListBudget;
import io.homeward.objectapi.ByteSelection.Span;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.storage.Fragment;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The pages of a fragment list, shared by one access key's reads of the same span of a version.
 * Each read reserves memory as if it were alone, but together they are charged for at most the
 * whole list. A page stays in memory only while a read refers to it. Thread-safe.
 */
public final class SharedFragmentList {
  /** An estimate of what each read's stream needs to track the location of one extent. */
  private static final long STREAM_BYTES_PER_LOCATION = 128;

  /** The fragments of {@code length} bytes from {@code offset} of the object. */
  record SerializedPage(long offset, long length, ByteString bytes, List<Fragment> extentRanges) {}

  /** The digest covers the version, and the locations so that a new read gets current ones. */
  private record ListKey(String accessKeyId, Span span, HashCode firstPageDigest) {}

  /** The lists that the reads of one node have open. Thread-safe. */
  public static final class Registry {
    private final Map<ListKey, SharedFragmentList> listsByKey = new HashMap<>();
    private final FragmentListBudget budget;

    public Registry(FragmentListBudget budget) {
      this.budget = budget;
    }

    /** The caller must close the result once. */
    SharedFragmentList openList(
        String accessKeyId, Span span, LookupResult firstPage, boolean isShareable) {
      if (!isShareable || FragmentListBudget.countBytes(firstPage) == 0) {
        return new SharedFragmentList(this, null, accessKeyId, span, firstPage);
      }
      byte[] pageBytes = firstPage.toBuilder().clearIsPopular().build().toByteArray();
      var key = new ListKey(accessKeyId, span, Hashing.sha256().hashBytes(pageBytes));
      synchronized (this) {
        SharedFragmentList list =
            listsByKey.computeIfAbsent(
                key, _ -> new SharedFragmentList(this, key, accessKeyId, span, firstPage));
        list.addReaders(1);
        return list;
      }
    }

    private synchronized void closeList(SharedFragmentList list) {
      if (list.addReaders(-1) == 0) {
        listsByKey.remove(list.key);
      }
    }
  }

  private final Registry registry;

  /** Null if the list has only one read, and is not registered. */
  private final @Nullable ListKey key;

  private final String accessKeyId;
  private final Span span;
  private final long bytesPerReader;
  private final Map<Long, WeakReference<LookupResult>> parsedPagesByOffset = new HashMap<>();
  private final Map<Long, WeakReference<SerializedPage>> serializedPagesByOffset = new HashMap<>();
  private final Map<Long, CompletableFuture<SerializedPage>> fetchesByOffset = new HashMap<>();
  private int readerCount;

  /**
   * The memory for the pages that cover {@code countedLength} bytes, both serialized and parsed.
   */
  private long listBytes;

  private long countedLength;
  private long reservedBytes;
  private long chargedBytes;

  private SharedFragmentList(
      Registry registry,
      @Nullable ListKey key,
      String accessKeyId,
      Span span,
      LookupResult firstPage) {
    this.registry = registry;
    this.key = key;
    this.accessKeyId = accessKeyId;
    this.span = span;
    bytesPerReader = STREAM_BYTES_PER_LOCATION * firstPage.getLocationsCount();
    listBytes = FragmentListBudget.countBytes(firstPage);
    countedLength = FragmentCursor.sumLengths(firstPage.getFragmentsList());
  }

  /** Reserves {@code heapBytes} for one read, and returns whether they fit. */
  synchronized boolean tryReserveBytes(long heapBytes) {
    long addedBytes = Math.max(0, getCharge(reservedBytes + heapBytes) - chargedBytes);
    if (!registry.budget.tryReserveBytes(accessKeyId, addedBytes)) {
      return false;
    }
    chargedBytes += addedBytes;
    reservedBytes += heapBytes;
    return true;
  }

  boolean tryReservePage(LookupResult page) {
    return tryReserveBytes(FragmentListBudget.countBytes(page));
  }

  synchronized void releaseBytes(long heapBytes) {
    reservedBytes -= heapBytes;
    updateCharge();
  }

  /** Returns the equal page that another read holds, or else {@code firstPage}. */
  LookupResult internFirstPage(LookupResult firstPage) {
    return internPage(span.offset(), () -> firstPage);
  }

  LookupResult parsePage(SerializedPage page) {
    return internPage(
        page.offset(),
        () -> {
          try {
            return LookupResult.parseFrom(page.bytes());
          } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("Cannot parse the page at offset=" + page.offset(), e);
          }
        });
  }

  /**
   * Returns the page at {@code offset}, and calls {@code lookUpPage} unless another read holds or
   * awaits it. The result may complete on the event loop of that read.
   */
  CompletableFuture<SerializedPage> fetchPage(
      long offset, Supplier<CompletableFuture<LookupResult>> lookUpPage) {
    var started = new CompletableFuture<Void>();
    CompletableFuture<SerializedPage> fetch;
    synchronized (this) {
      SerializedPage page = findPage(serializedPagesByOffset, offset);
      if (page != null) {
        return CompletableFuture.completedFuture(page);
      }
      fetch =
          fetchesByOffset.computeIfAbsent(
              offset,
              _ ->
                  started
                      .thenCompose(_ -> lookUpPage.get())
                      .thenApply(lookup -> addPage(offset, lookup))
                      .whenComplete((_, _) -> removeFetch(offset)));
    }
    // The lookup runs outside the lock.
    started.complete(null);
    return fetch;
  }

  /** Ends one read, which must also release its reservations. */
  void close() {
    if (key != null) {
      registry.closeList(this);
    }
  }

  private synchronized int addReaders(int count) {
    readerCount += count;
    return readerCount;
  }

  private synchronized LookupResult internPage(long offset, Supplier<LookupResult> createPage) {
    if (key == null) {
      return createPage.get();
    }
    LookupResult page = findPage(parsedPagesByOffset, offset);
    if (page == null) {
      page = createPage.get();
      parsedPagesByOffset.put(offset, new WeakReference<>(page));
    }
    return page;
  }

  private synchronized SerializedPage addPage(long offset, LookupResult lookup) {
    long length = FragmentCursor.sumLengths(lookup.getFragmentsList());
    var page =
        new SerializedPage(
            offset,
            length,
            lookup.toByteString(),
            RangeRetention.mergeByExtent(lookup.getFragmentsList()));
    if (serializedPagesByOffset.put(offset, new WeakReference<>(page)) == null) {
      countedLength += length;
      listBytes += page.bytes().size() + FragmentListBudget.countBytes(lookup);
      updateCharge();
    }
    return page;
  }

  private synchronized void removeFetch(long offset) {
    fetchesByOffset.remove(offset);
  }

  private void updateCharge() {
    long newChargedBytes = getCharge(reservedBytes);
    registry.budget.releaseBytes(accessKeyId, chargedBytes - newChargedBytes);
    chargedBytes = newChargedBytes;
  }

  /** The size of the whole list is known only once each page has been fetched. */
  private long getCharge(long heapBytes) {
    return key != null && countedLength >= span.length()
        ? Math.min(heapBytes, listBytes + readerCount * bytesPerReader)
        : heapBytes;
  }

  private static <T> @Nullable T findPage(Map<Long, WeakReference<T>> pagesByOffset, long offset) {
    WeakReference<T> reference = pagesByOffset.get(offset);
    return reference == null ? null : reference.get();
  }
}

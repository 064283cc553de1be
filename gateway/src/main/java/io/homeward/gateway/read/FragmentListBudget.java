package io.homeward.gateway.read;

import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.storage.Fragment;
import java.util.List;

/** Bounds the heap for the fragment lists and extent locations of one event loop's downloads. */
final class FragmentListBudget {
  private static final int SHORT_PAGE_FRAGMENT_COUNT = 64;
  private static final int SHORT_PAGE_LOCATION_COUNT = 4;

  /** An estimate for parsed messages and the lists that refer to them. */
  private static final long HEAP_BYTES_PER_SERIALIZED_BYTE = 6;

  /** {@code reservedBytes} must be released when {@code page} is dropped. */
  record Reservation(LookupResult page, long reservedBytes) {}

  private long availableBytes;

  FragmentListBudget(long maxBytes) {
    availableBytes = maxBytes;
  }

  /** Reserves all of {@code page} if it fits, and otherwise returns a short, uncounted prefix. */
  Reservation reservePage(LookupResult page) {
    long heapBytes = page.getSerializedSize() * HEAP_BYTES_PER_SERIALIZED_BYTE;
    if (heapBytes > availableBytes) {
      return new Reservation(truncatePage(page), 0);
    }
    availableBytes -= heapBytes;
    return new Reservation(page, heapBytes);
  }

  void releaseBytes(long reservedBytes) {
    availableBytes += reservedBytes;
  }

  private static LookupResult truncatePage(LookupResult page) {
    List<Fragment> fragments =
        page.getFragmentsList().stream().limit(SHORT_PAGE_FRAGMENT_COUNT).toList();
    List<Long> extentIds = fragments.stream().map(Fragment::getExtentId).toList();
    return page.toBuilder()
        .clearFragments()
        .addAllFragments(fragments)
        .clearLocations()
        .addAllLocations(
            page.getLocationsList().stream()
                .filter(location -> extentIds.contains(location.getExtentId()))
                .limit(SHORT_PAGE_LOCATION_COUNT)
                .toList())
        .build();
  }
}

package io.homeward.shard.state;

import com.google.protobuf.ByteString;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.encryption.ContentSecret;
import io.homeward.protocol.encryption.EncryptionKind;
import io.homeward.protocol.encryption.SecretRange;
import io.homeward.protocol.index.FindKeysRequest;
import io.homeward.protocol.index.FoundKeys;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.LookupRequest;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.index.SegmentRow;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.protocol.storage.Fragment;
import io.homeward.shard.api.IndexException;
import java.util.List;
import java.util.function.Predicate;

/** Reads one version of an object, and maps a selection of its bytes to fragments. */
final class ObjectLookup {
  private static final int MAX_FRAGMENTS_PER_LOOKUP = 8192;
  private static final int ROWS_PER_KEY_SCAN = 10_000;

  private final KeyValueReader store;
  private final long bucketId;
  private final ObjectRow row;
  private final LookupResult.Builder result = LookupResult.newBuilder();

  private ObjectLookup(KeyValueReader store, long bucketId, ObjectRow row) {
    this.bucketId = bucketId;
    this.store = store;
    this.row = row;
  }

  static LookupResult lookUpObject(KeyValueReader store, long bucketId, LookupRequest request) {
    KeyRows key = KeyRows.read(store, bucketId, request.getKey());
    ObjectRow row = getRequestedRow(key, request);
    if (!key.isNewest(row)) {
      row = row.toBuilder().setInfo(row.getInfo().toBuilder().setIsNoncurrent(true)).build();
    }
    if (!row.getInfo().getIsDeleteMarker()) {
      return new ObjectLookup(store, bucketId, row).createResult(request);
    }
    if (!request.getReturnsDeleteMarker()) {
      throw createNotFound(/* hasVersionId= */ false);
    }
    return LookupResult.newBuilder().setInfo(row.getInfo()).build();
  }

  private static ObjectRow getRequestedRow(KeyRows key, LookupRequest request) {
    if (request.getRequiredVersion() != 0) {
      ObjectRow row = key.findByNumber(request.getRequiredVersion());
      if (row == null) {
        throw new IndexException(
            IndexStatus.INDEX_STATUS_VERSION_CHANGED, "The object changed while it was being read");
      }
      return row;
    }
    ObjectRow row =
        request.hasVersionId() ? key.findById(request.getVersionId()) : key.findNewest();
    if (row == null) {
      throw createNotFound(request.hasVersionId());
    }
    return row;
  }

  static IndexException createNotFound(boolean hasVersionId) {
    return hasVersionId
        ? new IndexException(
            IndexStatus.INDEX_STATUS_NO_SUCH_VERSION, "The key has no version with this id")
        : new IndexException(IndexStatus.INDEX_STATUS_NO_SUCH_KEY, "The key does not exist");
  }

  static FoundKeys findKeys(KeyValueReader store, FindKeysRequest request) {
    KeyFilter filter = KeyFilter.create(request);
    if (request.getScansUploads()) {
      return UploadTable.findUploads(store, filter, request.getCursor(), ROWS_PER_KEY_SCAN);
    }
    var found = FoundKeys.newBuilder();
    ByteString nextCursor =
        StoredVersion.scanPage(
            store,
            request.getCursor(),
            ROWS_PER_KEY_SCAN,
            version -> {
              if (filter.matches(version.fragments(), version.masterKeyIds())) {
                found.addKeys(version.key());
              }
              return 1;
            });
    return found.setNextCursor(nextCursor).build();
  }

  private LookupResult createResult(LookupRequest request) {
    if (VersionCopies.lacksParts(store, row)) {
      throw new IndexException(
          IndexStatus.INDEX_STATUS_UNAVAILABLE,
          "A forced failover has lost some of the object's parts");
    }
    long size = row.getInfo().getSize();
    result.setInfo(row.getInfo());
    switch (request.getSelectionCase()) {
      case RANGE -> selectRange(request.getRange().getOffset(), request.getRange().getLength());
      case SUFFIX_LENGTH -> {
        long length = minUnsigned(request.getSuffixLength(), size);
        selectRange(size - length, length);
      }
      case PART_NUMBER -> selectPart(request.getPartNumber());
      case SELECTION_NOT_SET -> result.setRange(ByteRange.newBuilder().setLength(size));
    }
    if (request.getIncludeFragments() && result.getRange().getLength() > 0) {
      addSelectedFragments(request.getIncludesSecrets());
    }
    if (request.getIncludesSecrets()
        && row.getInfo().getEncryption() == EncryptionKind.ENCRYPTION_KIND_CUSTOMER) {
      result.setVerifyingSecret(
          row.hasSecret() ? row.getSecret() : ObjectTable.getSegment(store, row, 0).getSecret());
    }
    if (request.getMaxPartCount() > 0 && row.getInfo().getPartCount() > 0) {
      addParts(request.getPartNumberMarker(), request.getMaxPartCount());
    }
    return result.build();
  }

  private void selectRange(long offset, long length) {
    long size = row.getInfo().getSize();
    if (Long.compareUnsigned(offset, size) < 0) {
      result.setRange(
          ByteRange.newBuilder().setOffset(offset).setLength(minUnsigned(length, size - offset)));
    }
  }

  /** Parts count from 1 without gaps here, whatever numbers they were uploaded with. */
  private void selectPart(int partNumber) {
    if (row.getInfo().getPartCount() == 0) {
      if (partNumber == 1) {
        result.setRange(ByteRange.newBuilder().setLength(row.getInfo().getSize()));
      }
    } else if (partNumber >= 1 && partNumber <= row.getSegmentCount()) {
      SegmentRow segment = ObjectTable.getSegment(store, row, partNumber - 1);
      result.addParts(segment.getPart());
      result
          .getRangeBuilder()
          .setOffset(segment.getOffset())
          .setLength(segment.getPart().getSize());
    }
  }

  private void addSelectedFragments(boolean includesSecrets) {
    if (includesSecrets && row.hasSecret()) {
      addSecret(0, row.getInfo().getSize(), row.getSecret());
    }
    if (row.getSegmentCount() == 0) {
      addOverlaps(0, getFragments(row.getFragmentsList(), row.getAwaitedNumber()));
      return;
    }
    long start = result.getRange().getOffset();
    int index = findFirstSegment(segment -> segment.getOffset() > start) - 1;
    boolean needsMore = true;
    for (; needsMore && index < row.getSegmentCount(); index++) {
      SegmentRow segment = ObjectTable.getSegment(store, row, index);
      needsMore =
          addOverlaps(
              segment.getOffset(),
              getFragments(segment.getFragmentsList(), segment.getAwaitedNumber()));
      if (includesSecrets && segment.hasSecret() && segment.getPart().getSize() > 0) {
        addSecret(segment.getOffset(), segment.getPart().getSize(), segment.getSecret());
      }
    }
  }

  /** After a failover, awaited bytes are read from the former primary's extents. */
  private List<Fragment> getFragments(List<Fragment> localFragments, long awaitedNumber) {
    return awaitedNumber == 0
        ? localFragments
        : AwaitedBytes.readFragments(store, bucketId, awaitedNumber);
  }

  private void addSecret(long offset, long length, ContentSecret secret) {
    result.addSecretRanges(
        SecretRange.newBuilder().setOffset(offset).setLength(length).setSecret(secret));
  }

  /** Adds what the selection covers of {@code fragments}. Returns whether later ones are needed. */
  private boolean addOverlaps(long firstOffset, List<Fragment> fragments) {
    long start = result.getRange().getOffset();
    long end = start + result.getRange().getLength();
    long offset = firstOffset;
    for (Fragment fragment : fragments) {
      long overlapStart = Math.max(start, offset);
      long overlapEnd = Math.min(end, offset + fragment.getLength());
      if (overlapStart < overlapEnd) {
        result.addFragments(
            fragment.toBuilder()
                .setOffset(fragment.getOffset() + overlapStart - offset)
                .setLength(overlapEnd - overlapStart));
      }
      offset += fragment.getLength();
      if (offset >= end || result.getFragmentsCount() == MAX_FRAGMENTS_PER_LOOKUP) {
        return false;
      }
    }
    return true;
  }

  private void addParts(int partNumberMarker, int maxPartCount) {
    int index = findFirstSegment(segment -> segment.getPart().getPartNumber() > partNumberMarker);
    for (; index < row.getSegmentCount() && result.getPartsCount() < maxPartCount; index++) {
      result.addParts(ObjectTable.getSegment(store, row, index).getPart());
    }
    result.setHasMoreParts(index < row.getSegmentCount());
  }

  /** Returns the index of the first segment that meets a monotonic condition, or their count. */
  private int findFirstSegment(Predicate<SegmentRow> condition) {
    int low = 0;
    int high = row.getSegmentCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (condition.test(ObjectTable.getSegment(store, row, middle))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private static long minUnsigned(long first, long second) {
    return Long.compareUnsigned(first, second) < 0 ? first : second;
  }
}

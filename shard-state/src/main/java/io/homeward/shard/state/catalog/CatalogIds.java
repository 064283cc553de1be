package io.homeward.shard.state.catalog;

import io.homeward.consensus.EntryContext;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.protocol.extents.CatalogHeader;
import io.homeward.shard.api.ExtentIds;
import io.homeward.shard.state.catalog.CatalogKeys.Table;

/** Allocates the numbers of extents, replicas and leases, none of which is ever reused (I5). */
final class CatalogIds {
  /** Each forced resume starts a new block of numbers, even before feature version 2. */
  private static final int NUMBERS_PER_FORCED_RESUME_BITS = 40;

  // A resume skips a minimum, which exceeds what lost commits can have allocated, and a random
  // amount, because the lost commits may include an earlier resume from the same state. The 48 bits
  // of an extent number last for about 15,000 resumes.
  private static final long MIN_EXTENT_SKIP = 1L << 30;
  private static final long MAX_EXTENT_SKIP = 1L << 35;
  private static final long MAX_REPLICA_SKIP = 1L << 49;

  private final KeyValueBatch batch;
  private final EntryContext context;

  CatalogIds(KeyValueBatch batch, EntryContext context) {
    this.batch = batch;
    this.context = context;
  }

  /** Returns the id of a new replica or lease. */
  long allocateNumber() {
    CatalogHeader header = readHeader();
    long number = getNextNumber(header);
    putHeader(header.toBuilder().setNextNumber(number + 1));
    return number;
  }

  long allocateExtentNumber() {
    CatalogHeader header = readHeader();
    long number = header.getNextExtentNumber();
    if (number == 0) {
      return allocateNumber();
    }
    putHeader(header.toBuilder().setNextExtentNumber(number + 1));
    return number;
  }

  /** Call it for each new extent, before its numbers are allocated. */
  void recordExtentKind(boolean isEncrypted) {
    CatalogHeader header = readHeader();
    boolean hasOnlyEncrypted = isEncrypted && !new CatalogReader(batch).hasHadPlaintext();
    if (hasOnlyEncrypted != header.getHasOnlyEncryptedExtents()) {
      putHeader(header.toBuilder().setHasOnlyEncryptedExtents(hasOnlyEncrypted));
    }
  }

  /** Skips the numbers that lost commits may have allocated. */
  void skipNumbers(long seed) {
    CatalogHeader header = readHeader();
    long nextExtentNumber =
        header.getNextExtentNumber() == 0 ? getNextNumber(header) : header.getNextExtentNumber();
    putHeader(
        header.toBuilder()
            .setNextExtentNumber(
                nextExtentNumber + MIN_EXTENT_SKIP + Math.floorMod(seed, MAX_EXTENT_SKIP))
            .setNextNumber(
                getNextNumber(header)
                    + ExtentIds.MIN_REPLICA_SKIP
                    + Math.floorMod(Long.reverse(seed), MAX_REPLICA_SKIP)));
  }

  void raiseMinimumSessionEpoch(int sessionEpoch) {
    CatalogHeader header = readHeader();
    putHeader(
        header.toBuilder()
            .setMinimumSessionEpoch(Math.max(sessionEpoch, header.getMinimumSessionEpoch())));
  }

  private long getNextNumber(CatalogHeader header) {
    return Math.max(
        header.getNextNumber(),
        (long) context.getForcedResumeCount() << NUMBERS_PER_FORCED_RESUME_BITS);
  }

  private CatalogHeader readHeader() {
    return new CatalogReader(batch).getHeader();
  }

  private void putHeader(CatalogHeader.Builder header) {
    batch.put(CatalogKeys.create(Table.HEADER), header.build().toByteArray());
  }
}

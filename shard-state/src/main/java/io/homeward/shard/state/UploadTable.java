package io.homeward.shard.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.index.AbortUpload;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.CompleteUpload;
import io.homeward.protocol.index.FoundKeys;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.ListPartsRequest;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.index.PutPart;
import io.homeward.protocol.index.SegmentRow;
import io.homeward.protocol.index.UploadRow;
import io.homeward.protocol.object.CompletedPart;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.PartPage;
import io.homeward.protocol.object.UploadCompletion;
import io.homeward.protocol.object.UploadInfo;
import io.homeward.protocol.storage.Fragment;
import io.homeward.shard.api.IndexException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Multipart uploads and their parts. A method that refuses has changed nothing. */
public final class UploadTable {
  /** Limits the work of a completion that is repeated after a failover. */
  private static final int MAX_SEARCHED_VERSION_COUNT = 32;

  private final NumberAllocator numbers;
  private final RangeOwnership ownership;
  private final ObjectTable objects;

  UploadTable(NumberAllocator numbers, RangeOwnership ownership, ObjectTable objects) {
    this.numbers = numbers;
    this.ownership = ownership;
    this.objects = objects;
  }

  CommandResult createUpload(
      KeyValueBatch batch, long nowMillis, long bucketId, UploadInfo upload) {
    long number = numbers.allocateNumber(batch);
    String uploadId = HexFormat.of().toHexDigits(number) + upload.getUploadIdSuffix();
    var info =
        upload.toBuilder()
            .clearUploadIdSuffix()
            .setUploadId(uploadId)
            .setInitiatedMillis(nowMillis);
    putUpload(batch, number, UploadRow.newBuilder().setBucketId(bucketId).setInfo(info).build());
    batch.put(
        RowKeys.createUploadListingKey(bucketId, upload.getKey(), uploadId),
        info.clearMetadata().build().toByteArray());
    return CommandResult.newBuilder().setUploadId(uploadId).setModifiedMillis(nowMillis).build();
  }

  CommandResult putPart(KeyValueBatch batch, long nowMillis, long bucketId, PutPart put) {
    long number = getNumber(getOpenUpload(batch, bucketId, put.getKey(), put.getUploadId()));
    byte[] rowKey = RowKeys.createKey(RowKeys.PART, number, put.getPart().getPartNumber());
    SegmentRow previous = Rows.findRow(batch, SegmentRow.parser(), rowKey);
    if (previous != null) {
      ownership.releaseRanges(batch, previous.getFragmentsList());
    }
    var part =
        SegmentRow.newBuilder()
            .setPart(put.getPart().toBuilder().setLastModifiedMillis(nowMillis))
            .addAllFragments(put.getFragmentsList());
    if (put.hasSecret()) {
      part.setSecret(put.getSecret());
    }
    batch.put(rowKey, part.build().toByteArray());
    ownership.acquireRanges(batch, put.getFragmentsList());
    return CommandResult.newBuilder().setModifiedMillis(nowMillis).build();
  }

  /** The named parts' ranges pass to the new version with their owner rows unchanged. */
  CommandResult completeUpload(
      KeyValueBatch batch, WriteTime time, long bucketId, CompleteUpload complete) {
    UploadCompletion completion = complete.getCompletion();
    if (precedesFailover(batch, bucketId, completion.getUploadId())) {
      return repeatFromVersion(batch, KeyRows.read(batch, bucketId, complete.getKey()), completion);
    }
    UploadRow upload = getUpload(batch, bucketId, complete.getKey(), completion.getUploadId());
    ByteString partsDigest = PartAssembly.digestPartList(completion);
    if (upload.hasCompletedObject()) {
      if (!upload.getCompletedPartsDigest().equals(partsDigest)) {
        throw createNoSuchUpload();
      }
      if (completion.getIsStrict()) {
        PartAssembly.checkExpectedValues(completion, upload.getCompletedObject());
      }
      return repeatCompletion(batch, upload);
    }
    NavigableMap<Integer, SegmentRow> parts = readParts(batch, getNumber(upload));
    List<SegmentRow> segments = PartAssembly.selectParts(completion, parts);
    ObjectInfo info = PartAssembly.createObjectInfo(upload.getInfo(), completion, segments);
    var row = ObjectRow.newBuilder().setInfo(info);
    if (time.featureVersion() >= FeatureVersion.V5) {
      row.setCompletionHash(hashCompletion(completion.getUploadId(), partsDigest));
    }
    ObjectInfo stored =
        objects.addObject(
            batch,
            time,
            objects.readKey(batch, bucketId, complete.getKey()),
            completion.getCondition(),
            row,
            segments);
    for (CompletedPart part : completion.getPartsList()) {
      parts.remove(part.getPartNumber());
      batch.delete(RowKeys.createKey(RowKeys.PART, getNumber(upload), part.getPartNumber()));
    }
    closeUpload(batch, upload, parts);
    ObjectInfo completed = removeHeaders(stored);
    // The tags can change, so the record must not keep them.
    ObjectInfo recorded =
        time.featureVersion() >= FeatureVersion.V5
            ? stored.toBuilder().clearMetadata().build()
            : completed;
    putUpload(
        batch,
        getNumber(upload),
        upload.toBuilder()
            .setInfo(upload.getInfo().toBuilder().clearMetadata())
            .setCompletedObject(recorded)
            .setCompletedPartsDigest(partsDigest)
            .setIsCompletionHashed(time.featureVersion() >= FeatureVersion.V5)
            .build());
    return CommandResult.newBuilder().setCompletedObject(completed).build();
  }

  /** Returns whether {@code upload} was completed below feature version 5, and not migrated. */
  public static boolean lacksCompletionHash(UploadRow upload) {
    return upload.hasCompletedObject() && !upload.getIsCompletionHashed();
  }

  /** The change reaches the standby like one of tags, but is no event. */
  void addCompletionHash(KeyValueBatch batch, WriteTime time, UploadRow upload) {
    ObjectRow version = findCompletedVersion(batch, upload);
    if (version != null) {
      long hash = hashCompletion(upload.getInfo().getUploadId(), upload.getCompletedPartsDigest());
      objects.replaceVersion(
          batch,
          time,
          KeyRows.read(batch, upload.getBucketId(), upload.getInfo().getKey()),
          version,
          version.toBuilder().setCompletionHash(hash).build());
    }
    putUpload(batch, getNumber(upload), upload.toBuilder().setIsCompletionHashed(true).build());
  }

  /** Returns the completed object of {@code upload}, with the tags that its version has now. */
  static CommandResult repeatCompletion(KeyValueReader store, UploadRow upload) {
    ObjectInfo.Builder completed = upload.getCompletedObject().toBuilder();
    ObjectRow version = findCompletedVersion(store, upload);
    if (version != null && !completed.hasMetadata()) {
      completed.setMetadata(version.getInfo().getMetadata());
    }
    return CommandResult.newBuilder().setCompletedObject(removeHeaders(completed.build())).build();
  }

  /** A standby gets the versions, but not the records of their uploads. */
  private static CommandResult repeatFromVersion(
      KeyValueReader store, KeyRows key, UploadCompletion completion) {
    long hash = hashCompletion(completion.getUploadId(), PartAssembly.digestPartList(completion));
    ObjectRow row = key.findNewest();
    for (int count = 0; row != null && count < MAX_SEARCHED_VERSION_COUNT; count++) {
      if (row.getCompletionHash() == hash) {
        PartAssembly.checkExpectedValues(completion, row.getInfo());
        checkPartsArrived(store, row);
        return CommandResult.newBuilder().setCompletedObject(removeHeaders(row.getInfo())).build();
      }
      row = key.findPredecessor(row);
    }
    throw createNoSuchUpload();
  }

  /** The former primary may be lost, and a success would let the client delete the last copy. */
  private static void checkPartsArrived(KeyValueReader store, ObjectRow row) {
    for (int index = 0; index < row.getSegmentCount(); index++) {
      SegmentRow part = ObjectTable.getSegment(store, row, index);
      if (!part.hasPart() || part.getAwaitedNumber() != 0) {
        throw new IndexException(
            IndexStatus.INDEX_STATUS_NOT_DURABLE,
            "The upload was completed before a failover, but its bytes have not left the former home");
      }
    }
  }

  /** The result is stored, so this function must never change. It is not 0. */
  private static long hashCompletion(String uploadId, ByteString partsDigest) {
    return Hashing.sha256()
            .newHasher()
            .putBytes(partsDigest.toByteArray())
            .putString(uploadId, UTF_8)
            .hash()
            .asLong()
        | 1;
  }

  static boolean precedesFailover(KeyValueReader store, long bucketId, String uploadId) {
    return parseUploadId(uploadId) < Fences.readMinimumNumber(store, bucketId);
  }

  static @Nullable ObjectRow findCompletedVersion(KeyValueReader store, UploadRow upload) {
    return KeyRows.read(store, upload.getBucketId(), upload.getInfo().getKey())
        .findByNumber(upload.getCompletedObject().getVersion());
  }

  static @Nullable UploadRow findUpload(KeyValueReader store, long number) {
    return Rows.findRow(store, UploadRow.parser(), RowKeys.createKey(RowKeys.UPLOAD, number));
  }

  /** The tags stay, because x-amz-expiration depends on them. */
  private static ObjectInfo removeHeaders(ObjectInfo info) {
    ObjectInfo.Builder reduced = info.toBuilder().clearMetadata();
    if (info.getMetadata().getTagsCount() > 0) {
      reduced.getMetadataBuilder().addAllTags(info.getMetadata().getTagsList());
    }
    return reduced.build();
  }

  CommandResult abortUpload(KeyValueBatch batch, long bucketId, AbortUpload abort) {
    deleteUpload(
        batch, getNumber(getOpenUpload(batch, bucketId, abort.getKey(), abort.getUploadId())));
    return CommandResult.getDefaultInstance();
  }

  /** Returns false if the upload has been completed or aborted. */
  boolean abortIfOpen(KeyValueBatch batch, String uploadId) {
    long number = parseUploadId(uploadId);
    UploadRow upload = findUpload(batch, number);
    if (upload == null || upload.hasCompletedObject()) {
      return false;
    }
    deleteUpload(batch, number);
    return true;
  }

  /** Deletes an upload in any state, if it exists. */
  void deleteUpload(KeyValueBatch batch, long number) {
    byte[] rowKey = RowKeys.createKey(RowKeys.UPLOAD, number);
    UploadRow upload = Rows.findRow(batch, UploadRow.parser(), rowKey);
    if (upload != null) {
      closeUpload(batch, upload, readParts(batch, number));
      batch.delete(rowKey);
    }
  }

  static PartPage listParts(KeyValueReader store, long bucketId, ListPartsRequest request) {
    UploadRow upload = getOpenUpload(store, bucketId, request.getKey(), request.getUploadId());
    long number = getNumber(upload);
    var page = PartPage.newBuilder().setUpload(upload.getInfo());
    try (var cursor = store.openPrefixCursor(RowKeys.createKey(RowKeys.PART, number))) {
      cursor.seek(RowKeys.createKey(RowKeys.PART, number, request.getPartNumberMarker() + 1L));
      for (; cursor.isValid() && page.getPartsCount() < request.getMaxPartCount(); cursor.next()) {
        page.addParts(Rows.parseRow(SegmentRow.parser(), cursor.getValue()).getPart());
      }
      return page.setTruncated(cursor.isValid() && request.getMaxPartCount() > 0).build();
    }
  }

  /** Returns the fragments of those of {@code partNumbers} that exist, by part number. */
  public static NavigableMap<Integer, List<Fragment>> readPartFragments(
      KeyValueReader store, String uploadId, List<Integer> partNumbers) {
    long number = parseUploadId(uploadId);
    NavigableMap<Integer, List<Fragment>> fragmentsByPartNumber = new TreeMap<>();
    for (int partNumber : partNumbers) {
      SegmentRow part =
          Rows.findRow(
              store, SegmentRow.parser(), RowKeys.createKey(RowKeys.PART, number, partNumber));
      if (part != null) {
        fragmentsByPartNumber.put(partNumber, part.getFragmentsList());
      }
    }
    return fragmentsByPartNumber;
  }

  /** Returns up to {@code maxCount} uploads in any state, from {@code startNumber} on. */
  public static List<UploadRow> readUploads(KeyValueReader store, long startNumber, int maxCount) {
    List<UploadRow> uploads = new ArrayList<>();
    try (var cursor =
        store.openCursor(
            RowKeys.createKey(RowKeys.UPLOAD, startNumber),
            RowKeys.createKey(RowKeys.UPLOAD, Long.MAX_VALUE))) {
      for (; cursor.isValid() && uploads.size() < maxCount; cursor.next()) {
        uploads.add(Rows.parseRow(UploadRow.parser(), cursor.getValue()));
      }
    }
    return uploads;
  }

  /**
   * Scans up to {@code maxRowCount} parts, and returns each upload that matches {@code filter}
   * once.
   */
  static FoundKeys findUploads(
      KeyValueReader store, KeyFilter filter, ByteString startCursor, int maxRowCount) {
    var found = FoundKeys.newBuilder();
    try (var cursor = store.openPrefixCursor(RowKeys.createKey(RowKeys.PART))) {
      cursor.seek(startCursor.toByteArray());
      for (int rowCount = 0; cursor.isValid() && rowCount < maxRowCount; rowCount++) {
        SegmentRow part = Rows.parseRow(SegmentRow.parser(), cursor.getValue());
        if (!filter.matches(part.getFragmentsList(), Set.of(part.getSecret().getMasterKeyId()))) {
          cursor.next();
          continue;
        }
        long number = RowKeys.getFirstNumber(cursor.getKey());
        UploadRow upload =
            Objects.requireNonNull(
                Rows.findRow(store, UploadRow.parser(), RowKeys.createKey(RowKeys.UPLOAD, number)),
                "A part lacks its upload row");
        found
            .addKeysBuilder()
            .setBucketId(upload.getBucketId())
            .setKey(upload.getInfo().getKey())
            .setUploadId(upload.getInfo().getUploadId());
        cursor.seek(RowKeys.createKey(RowKeys.PART, number + 1));
      }
      if (cursor.isValid()) {
        found.setNextCursor(ByteString.copyFrom(cursor.getKey()));
      }
      return found.build();
    }
  }

  /** A bucket may return to its former home before the rows of its uploads there have expired. */
  public static boolean hasEndedInFailover(UploadInfo upload, long minimumNumber) {
    return parseUploadId(upload.getUploadId()) < minimumNumber;
  }

  public static long getNumber(UploadRow upload) {
    return parseUploadId(upload.getInfo().getUploadId());
  }

  /** Removes the upload from listings, and releases {@code parts}. */
  private void closeUpload(
      KeyValueBatch batch, UploadRow upload, NavigableMap<Integer, SegmentRow> parts) {
    List<Fragment> fragments = new ArrayList<>();
    parts.forEach(
        (partNumber, part) -> {
          fragments.addAll(part.getFragmentsList());
          batch.delete(RowKeys.createKey(RowKeys.PART, getNumber(upload), partNumber));
        });
    ownership.releaseRanges(batch, fragments);
    UploadInfo info = upload.getInfo();
    batch.delete(
        RowKeys.createUploadListingKey(upload.getBucketId(), info.getKey(), info.getUploadId()));
  }

  static NavigableMap<Integer, SegmentRow> readParts(KeyValueReader store, long number) {
    NavigableMap<Integer, SegmentRow> parts = new TreeMap<>();
    try (var cursor = store.openPrefixCursor(RowKeys.createKey(RowKeys.PART, number))) {
      for (; cursor.isValid(); cursor.next()) {
        SegmentRow part = Rows.parseRow(SegmentRow.parser(), cursor.getValue());
        parts.put(part.getPart().getPartNumber(), part);
      }
    }
    return parts;
  }

  private static void putUpload(KeyValueBatch batch, long number, UploadRow upload) {
    batch.put(RowKeys.createKey(RowKeys.UPLOAD, number), upload.toByteArray());
  }

  private static UploadRow getOpenUpload(
      KeyValueReader store, long bucketId, String key, String uploadId) {
    UploadRow upload = getUpload(store, bucketId, key, uploadId);
    if (upload.hasCompletedObject()) {
      throw createNoSuchUpload();
    }
    return upload;
  }

  private static UploadRow getUpload(
      KeyValueReader store, long bucketId, String key, String uploadId) {
    byte[] rowKey = RowKeys.createKey(RowKeys.UPLOAD, parseUploadId(uploadId));
    UploadRow upload = Rows.findRow(store, UploadRow.parser(), rowKey);
    if (upload == null
        || upload.getBucketId() != bucketId
        || !upload.getInfo().getKey().equals(key)
        || !upload.getInfo().getUploadId().equals(uploadId)
        || precedesFailover(store, bucketId, uploadId)) {
      throw createNoSuchUpload();
    }
    return upload;
  }

  /** Returns 0, which no upload has, for a malformed id. */
  static long parseUploadId(String uploadId) {
    int suffixIndex = uploadId.indexOf('-');
    String digits = suffixIndex < 0 ? uploadId : uploadId.substring(0, suffixIndex);
    return Objects.requireNonNullElse(Longs.tryParse(digits, 16), 0L);
  }

  private static IndexException createNoSuchUpload() {
    return new IndexException(
        IndexStatus.INDEX_STATUS_NO_SUCH_UPLOAD,
        "The upload id is unknown, or the upload was aborted, completed or has expired");
  }
}

package io.homeward.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.homeward.consensus.store.KeyValueCursor;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.consensus.store.Keys;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.index.ScanEntry;
import io.homeward.protocol.index.ScanRequest;
import io.homeward.protocol.index.ScanResult;
import io.homeward.protocol.index.ScannedObject;
import io.homeward.protocol.object.ListQuery;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.UploadInfo;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Function;

/**
 * Reads one shard's share of a listing of objects or uploads. A common prefix costs one seek,
 * however many keys it covers.
 */
final class KeyScanner {
  private final long bucketId;
  private final ListQuery query;
  private final boolean listsUploads;

  KeyScanner(long bucketId, ScanRequest request) {
    this.bucketId = bucketId;
    query = request.getQuery();
    listsUploads = request.getListsUploads();
  }

  ScanResult scan(KeyValueReader store) {
    var result = ScanResult.newBuilder();
    byte[] prefix = encodePrefix(query.getPrefix());
    byte[] startKey = query.getStartAfter().isEmpty() ? prefix : getStartKey();
    long minimumNumber = listsUploads ? Fences.readMinimumNumber(store, bucketId) : 0;
    try (var cursor = Rows.openPrefixCursor(store, prefix, startKey)) {
      if (!listsUploads) {
        announceSeeks(cursor, query, RowKeys::getObjectKey, this::encodePrefix);
      }
      while (cursor.isValid() && result.getEntriesCount() < query.getMaxEntryCount()) {
        if (minimumNumber != 0
            && UploadTable.hasEndedInFailover(
                Rows.parseRow(UploadInfo.parser(), cursor.getValue()), minimumNumber)) {
          cursor.next();
          continue;
        }
        result.addEntries(readEntry(cursor));
      }
      return result.setHasMore(cursor.isValid()).build();
    }
  }

  /** A common prefix at or before start_after was on an earlier page, with all its keys. */
  private byte[] getStartKey() {
    String startAfter = query.getStartAfter();
    Optional<String> commonPrefix = findCommonPrefix(query, startAfter);
    if (commonPrefix.isPresent()) {
      return Keys.getPrefixEnd(encodePrefix(commonPrefix.get()));
    }
    if (!listsUploads) {
      return Keys.getSuccessor(encodePrefix(startAfter));
    }
    byte[] marker =
        RowKeys.createUploadListingKey(bucketId, startAfter, query.getStartAfterUploadId());
    return query.getStartAfterUploadId().isEmpty()
        ? Keys.getPrefixEnd(marker)
        : Keys.getSuccessor(marker);
  }

  /** Returns the entry at {@code cursor}, and moves it past the rows that the entry covers. */
  private ScanEntry.Builder readEntry(KeyValueCursor cursor) {
    var entry = ScanEntry.newBuilder();
    if (!listsUploads && query.getDelimiter().isEmpty()) {
      return readObject(cursor, entry);
    }
    String key =
        listsUploads
            ? entry
                .setUpload(Rows.parseRow(UploadInfo.parser(), cursor.getValue()))
                .getUpload()
                .getKey()
            : RowKeys.getObjectKey(cursor.getKey());
    Optional<String> commonPrefix = findCommonPrefix(query, key);
    if (commonPrefix.isPresent()) {
      cursor.seek(Keys.getPrefixEnd(encodePrefix(commonPrefix.get())));
      return entry.setCommonPrefix(commonPrefix.get());
    }
    if (!listsUploads) {
      return readObject(cursor, entry);
    }
    cursor.next();
    return entry;
  }

  private static ScanEntry.Builder readObject(KeyValueCursor cursor, ScanEntry.Builder entry) {
    byte[] rowKey = cursor.getKey();
    entry.setObject(
        ScannedObject.newBuilder()
            .setKey(
                ByteString.copyFrom(
                    rowKey, RowKeys.PREFIX_SIZE, rowKey.length - RowKeys.PREFIX_SIZE))
            .setInfo(extractInfo(cursor.getValue())));
    cursor.next();
    return entry;
  }

  /** Returns the info of an encoded {@link ObjectRow} without its metadata, still encoded. */
  private static ByteString extractInfo(byte[] row) {
    CodedInputStream input = CodedInputStream.newInstance(row);
    try {
      seekField(input, ObjectRow.INFO_FIELD_NUMBER);
      int length = input.readUInt32();
      int start = input.getTotalBytesRead();
      input.pushLimit(length);
      int metadataStart = seekField(input, ObjectInfo.METADATA_FIELD_NUMBER);
      if (!input.isAtEnd()) {
        input.skipField(input.getLastTag());
      }
      int metadataEnd = input.getTotalBytesRead();
      byte[] info = Arrays.copyOfRange(row, start, start + length - (metadataEnd - metadataStart));
      System.arraycopy(row, metadataEnd, info, metadataStart - start, start + length - metadataEnd);
      return UnsafeByteOperations.unsafeWrap(info);
    } catch (IOException e) {
      throw Rows.createCorruption(row, e);
    }
  }

  /** Reads through the tag of a field, and returns the tag's offset or else that of the end. */
  private static int seekField(CodedInputStream input, int fieldNumber) throws IOException {
    while (true) {
      int offset = input.getTotalBytesRead();
      int tag = input.readTag();
      if (tag == 0 || WireFormat.getTagFieldNumber(tag) == fieldNumber) {
        return offset;
      }
      input.skipField(tag);
    }
  }

  /** Lets {@code cursor} load the rows that follow the common prefixes of {@code query} ahead. */
  static void announceSeeks(
      KeyValueCursor cursor,
      ListQuery query,
      Function<byte[], String> decodeKey,
      Function<String, byte[]> encodePrefix) {
    if (!query.getDelimiter().isEmpty()) {
      cursor.announceSeeks(
          query.getMaxEntryCount(),
          rowKey ->
              findCommonPrefix(query, decodeKey.apply(rowKey))
                  .map(prefix -> Keys.getPrefixEnd(encodePrefix.apply(prefix)))
                  .orElseGet(() -> Keys.getSuccessor(rowKey)));
    }
  }

  static Optional<String> findCommonPrefix(ListQuery query, String key) {
    String delimiter = query.getDelimiter();
    if (delimiter.isEmpty() || !key.startsWith(query.getPrefix())) {
      return Optional.empty();
    }
    int index = key.indexOf(delimiter, query.getPrefix().length());
    return index < 0 ? Optional.empty() : Optional.of(key.substring(0, index + delimiter.length()));
  }

  private byte[] encodePrefix(String keyPrefix) {
    return listsUploads
        ? RowKeys.createUploadListingPrefix(bucketId, keyPrefix)
        : RowKeys.createObjectKey(bucketId, keyPrefix);
  }
}

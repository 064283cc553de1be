package io.homeward.shard.state;

import com.google.common.collect.Lists;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.homeward.protocol.encryption.EncryptionKind;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.SegmentRow;
import io.homeward.protocol.object.Checksum;
import io.homeward.protocol.object.ChecksumAlgorithm;
import io.homeward.protocol.object.CompletedPart;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.PartInfo;
import io.homeward.protocol.object.UploadCompletion;
import io.homeward.protocol.object.UploadInfo;
import io.homeward.shard.api.IndexException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** S3's rules for turning the parts of a multipart upload into an object. */
final class PartAssembly {
  private static final long MIN_PART_SIZE_BYTES = 5 << 20;

  private PartAssembly() {}

  /** Identifies the list of parts, to recognize a repeated completion. */
  static ByteString digestPartList(UploadCompletion completion) {
    Hasher hasher = Hashing.sha256().newHasher();
    for (CompletedPart part : completion.getPartsList()) {
      hasher.putInt(part.getPartNumber()).putBytes(part.getMd5().toByteArray());
    }
    return ByteString.copyFrom(hasher.hash().asBytes());
  }

  /** Returns the parts that {@code completion} names, or throws if they cannot form an object. */
  static List<SegmentRow> selectParts(UploadCompletion completion, Map<Integer, SegmentRow> parts) {
    checkOrder(completion.getPartsList());
    List<SegmentRow> selected = new ArrayList<>();
    for (CompletedPart named : completion.getPartsList()) {
      SegmentRow row = parts.get(named.getPartNumber());
      if (row == null || !matches(named, row.getPart())) {
        throw new IndexException(
            IndexStatus.INDEX_STATUS_INVALID_PART,
            "Part %d was not uploaded, or has another ETag or checksum"
                .formatted(named.getPartNumber()));
      }
      long masterKeyId = row.getSecret().getMasterKeyId();
      if (completion.hasLoadedMasterKeys()
          && KeyFilter.isMasterKeyMissing(masterKeyId, completion.getLoadedMasterKeys())) {
        throw new IndexException(
            IndexStatus.INDEX_STATUS_MASTER_KEY_MISSING,
            "Part %d needs the master key with id=%016x, which this gateway lacks"
                .formatted(named.getPartNumber(), masterKeyId));
      }
      selected.add(row);
    }
    for (SegmentRow row : selected.subList(0, selected.size() - 1)) {
      if (row.getPart().getSize() < MIN_PART_SIZE_BYTES) {
        throw new IndexException(
            IndexStatus.INDEX_STATUS_PART_TOO_SMALL,
            "Part %d has %d bytes, but every part except the last needs at least %d"
                .formatted(
                    row.getPart().getPartNumber(), row.getPart().getSize(), MIN_PART_SIZE_BYTES));
      }
    }
    return selected;
  }

  static ObjectInfo createObjectInfo(
      UploadInfo upload, UploadCompletion completion, List<SegmentRow> segments) {
    List<PartInfo> parts = segments.stream().map(SegmentRow::getPart).toList();
    var info =
        ObjectInfo.newBuilder()
            .setSize(parts.stream().mapToLong(PartInfo::getSize).sum())
            .setMd5(PartChecksums.combineMd5(parts))
            .setPartCount(parts.size())
            .setEncryption(combineEncryption(parts))
            .setMetadata(upload.getMetadata());
    Checksum expected = completion.getExpectedChecksum();
    boolean isDeclared = upload.getChecksumAlgorithmValue() != 0;
    ChecksumAlgorithm algorithm =
        isDeclared ? upload.getChecksumAlgorithm() : expected.getAlgorithm();
    if (completion.getIsStrict() && algorithm != ChecksumAlgorithm.CHECKSUM_ALGORITHM_NONE) {
      parts.forEach(part -> checkAlgorithm(part, algorithm));
    }
    PartChecksums.combine(
            algorithm, isDeclared ? upload.getChecksumType() : expected.getType(), parts)
        .ifPresent(info::setChecksum);
    checkExpectedValues(completion, info.build());
    return info.build();
  }

  /** An upload that spans the rise to feature version 4 has plaintext and encrypted parts. */
  private static EncryptionKind combineEncryption(List<PartInfo> parts) {
    return Collections.min(Lists.transform(parts, PartInfo::getEncryption));
  }

  /** Throws unless {@code info} has the size and the checksum that {@code completion} expects. */
  static void checkExpectedValues(UploadCompletion completion, ObjectInfo info) {
    if (completion.hasExpectedSize() && completion.getExpectedSize() != info.getSize()) {
      throw new IndexException(
          IndexStatus.INDEX_STATUS_SIZE_MISMATCH,
          "x-amz-mp-object-size is %d, but the parts have %d bytes"
              .formatted(completion.getExpectedSize(), info.getSize()));
    }
    if (completion.hasExpectedChecksum()
        && !hasSameValue(completion.getExpectedChecksum(), info.getChecksum())) {
      throw new IndexException(
          IndexStatus.INDEX_STATUS_CHECKSUM_MISMATCH,
          "The object's checksum does not match the checksums of its parts");
    }
    if (completion.hasExpectedChecksumType()
        && info.hasChecksum()
        && completion.getExpectedChecksumType() != info.getChecksum().getType()) {
      throw new IndexException(
          IndexStatus.INDEX_STATUS_CHECKSUM_MISMATCH,
          "x-amz-checksum-type is not the type that the upload was created with");
    }
  }

  private static void checkAlgorithm(PartInfo part, ChecksumAlgorithm algorithm) {
    if (part.getChecksum().getAlgorithm() != algorithm) {
      throw new IndexException(
          IndexStatus.INDEX_STATUS_INVALID_PART,
          "Part %d was uploaded without a %s checksum"
              .formatted(
                  part.getPartNumber(), algorithm.name().replace("CHECKSUM_ALGORITHM_", "")));
    }
  }

  private static void checkOrder(List<CompletedPart> parts) {
    if (parts.isEmpty()) {
      throw new IndexException(
          IndexStatus.INDEX_STATUS_INVALID_PART, "A completion needs at least one part");
    }
    for (int i = 1; i < parts.size(); i++) {
      if (parts.get(i).getPartNumber() <= parts.get(i - 1).getPartNumber()) {
        throw new IndexException(
            IndexStatus.INDEX_STATUS_INVALID_PART_ORDER,
            "Part %d follows part %d, but part numbers must ascend"
                .formatted(parts.get(i).getPartNumber(), parts.get(i - 1).getPartNumber()));
      }
    }
  }

  private static boolean matches(CompletedPart named, PartInfo part) {
    return named.getMd5().equals(part.getMd5())
        && (!named.hasChecksum() || hasSameValue(named.getChecksum(), part.getChecksum()));
  }

  private static boolean hasSameValue(Checksum first, Checksum second) {
    return first.getAlgorithm() == second.getAlgorithm()
        && first.getValue().equals(second.getValue());
  }
}

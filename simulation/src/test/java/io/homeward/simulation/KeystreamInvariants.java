package io.homeward.simulation;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import com.google.protobuf.ByteString;
import io.homeward.gateway.read.FragmentCursor;
import io.homeward.protocol.encryption.ContentSecret;
import io.homeward.protocol.encryption.KeystreamRange;
import io.homeward.protocol.encryption.SecretRange;
import io.homeward.protocol.extents.ExtentRow;
import io.homeward.protocol.gateway.SourceBytes;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.index.PutObject;
import io.homeward.protocol.index.PutPart;
import io.homeward.protocol.index.Write;
import io.homeward.protocol.storage.Fragment;
import io.homeward.storage.Placements;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayOutputStream;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * E1: no keystream encrypts two plaintexts. No two attempts share a secret, except those of one
 * upload that a failover has refused, relays use each position for one source, and stored bytes are
 * one pass over the keystream. E2: an extent that is marked as encrypted holds no plaintext.
 */
final class KeystreamInvariants {
  private static final Set<IndexStatus> REFUSALS =
      Set.of(IndexStatus.INDEX_STATUS_BUCKET_CLOSED, IndexStatus.INDEX_STATUS_STALE_MAP);

  /**
   * The one upload that may have a secret, and whether each of its stored copies has been refused.
   * {@code firstWriteIndex} is that of the first logged write with the secret.
   */
  private record SecretUse(
      Object content, long firstWriteIndex, Map<List<Fragment>, Boolean> refusalsByFragments) {}

  private record WriteId(int shardId, long sessionId, int requestSlot, long sequence) {}

  /** A failover copies an upload's ciphertext into the extents of another home. */
  boolean mayMoveUploads;

  /** The start of ship-home-first copies a refused upload's ciphertext home, once. */
  boolean mayShipUploadsHome;

  private final Predicate<Fragment> isAtHome;

  private final Violations violations;
  private final LongFunction<Optional<ExtentRow>> findExtent;
  private final Map<ByteString, SecretUse> usesBySecret = new HashMap<>();
  private final Map<ByteString, RangeMap<Long, List<Fragment>>> sourcesByKey = new HashMap<>();

  /** Writes that a leader has logged without their mutation, and that were then refused. */
  private final Map<WriteId, Long> refusalIndexesByWriteId = new HashMap<>();

  private long writeIndex;

  KeystreamInvariants(
      Violations violations,
      LongFunction<Optional<ExtentRow>> findExtent,
      Predicate<Fragment> isAtHome) {
    this.isAtHome = isAtHome;
    this.violations = violations;
    this.findExtent = findExtent;
  }

  void observeWrite(int shardId, Write write, CommandResult result) {
    writeIndex++;
    var id =
        new WriteId(shardId, write.getSessionId(), write.getRequestSlot(), write.getSequence());
    if (write.getIsNotDurable() && REFUSALS.contains(result.getStatus())) {
      refusalIndexesByWriteId.putIfAbsent(id, writeIndex);
    }
    if (write.getPutObject().getAwaitedNumber() != 0 && !write.getPutObject().hasSecret()) {
      // A standby's row has the secret already. Reading the standby checks these bytes.
      return;
    }
    if (write.hasPutObject()) {
      PutObject put = write.getPutObject();
      observeAttempt(
          id,
          List.of(put.getKey(), put.getInfo(), put.getAwaitedNumber()),
          put.getSecret(),
          put.getFragmentsList(),
          result);
    } else if (write.hasPutPart()) {
      PutPart put = write.getPutPart();
      observeAttempt(
          id,
          List.of(put.getUploadId(), put.getPart()),
          put.getSecret(),
          put.getFragmentsList(),
          result);
    }
  }

  /** Sees every attempt at a copy's chunk, whether it is committed or not. */
  void observeRelayedCopy(SourceBytes source) {
    if (!source.hasTargetKeystream()) {
      return;
    }
    KeystreamRange target = source.getTargetKeystream();
    List<Fragment> fragments = source.getFragmentsList();
    Range<Long> positions =
        Range.closedOpen(
            target.getPosition(), target.getPosition() + FragmentCursor.sumLengths(fragments));
    var sources = sourcesByKey.computeIfAbsent(target.getKey(), _ -> TreeRangeMap.create());
    violations.check(
        sources.subRangeMap(positions).asMapOfRanges().values().stream()
            .allMatch(fragments::equals),
        "E1: relays encrypt two sources at positions=%s of one keystream",
        positions);
    sources.put(positions, fragments);
  }

  /** Compares an object's stored bytes with the JDK's own encryption of {@code plaintext}. */
  CompletableFuture<Void> checkStoredBytes(
      SimulatedNode.NodeProcess process, LookupResult lookup, byte[] plaintext) {
    byte[] expected = plaintext.clone();
    lookup.getSecretRangesList().forEach(range -> encryptRange(expected, range));
    var stored = new ByteArrayOutputStream();
    return process
        .sources()
        .consumeBytes(
            lookup.getFragmentsList(),
            List.of(),
            bytes -> stored.writeBytes(ByteBufUtil.getBytes(bytes)))
        .thenRun(
            () ->
                violations.check(
                    Arrays.equals(stored.toByteArray(), expected),
                    "E1: the stored bytes of version=%d are not its ciphertext",
                    lookup.getInfo().getVersion()));
  }

  /** {@code content} identifies the client's request, and with it the plaintext. */
  private void observeAttempt(
      WriteId id,
      Object content,
      ContentSecret secret,
      List<Fragment> fragments,
      CommandResult result) {
    if (!secret.getValue().isEmpty()) {
      SecretUse use =
          usesBySecret.computeIfAbsent(
              secret.getValue(), _ -> new SecretUse(content, writeIndex, new HashMap<>()));
      Map<List<Fragment>, Boolean> refusals = use.refusalsByFragments();
      // A late duplicate can be the first to show the fragments of an attempt that was refused
      // before all others.
      boolean wasRefusedFirst =
          REFUSALS.contains(result.getStatus())
              && refusalIndexesByWriteId.getOrDefault(id, writeIndex) < use.firstWriteIndex();
      violations.check(
          use.content().equals(content)
              && (refusals.isEmpty()
                  || refusals.containsKey(fragments)
                  || (!refusals.containsValue(false) && mayRepeat(refusals.size(), fragments))
                  || (wasRefusedFirst
                      && refusals.keySet().stream()
                          .allMatch(later -> mayRepeat(refusals.size(), later)))),
          "E1: two attempts share a secret");
      refusals.merge(fragments, REFUSALS.contains(result.getStatus()), Boolean::logicalOr);
      return;
    }
    for (Fragment fragment : fragments) {
      violations.check(
          findExtent
              .apply(fragment.getExtentId())
              .filter(
                  row -> row.getIsEncrypted() && Placements.belongsTo(fragment, row.getLocation()))
              .isEmpty(),
          "E2: extentId=%x is marked as encrypted, and holds plaintext",
          fragment.getExtentId());
    }
  }

  private boolean mayRepeat(int refusedCount, List<Fragment> fragments) {
    return mayMoveUploads
        || (mayShipUploadsHome && refusedCount == 1 && fragments.stream().allMatch(isAtHome));
  }

  private static void encryptRange(byte[] bytes, SecretRange range) {
    int offset = (int) range.getOffset();
    try {
      Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
      cipher.init(
          Cipher.ENCRYPT_MODE,
          new SecretKeySpec(range.getSecret().getValue().toByteArray(), "AES"),
          new IvParameterSpec(new byte[16]));
      cipher.doFinal(bytes, offset, (int) range.getLength(), bytes, offset);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}

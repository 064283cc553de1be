package io.homeward.gateway.encryption;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.objectapi.ObjectStoreException.Reason;
import io.homeward.objectapi.RequestedEncryption;
import io.homeward.protocol.encryption.ContentSecret;
import io.homeward.protocol.encryption.EncryptionKind;
import io.homeward.protocol.encryption.KeystreamRange;
import io.homeward.protocol.encryption.SecretRange;
import io.homeward.protocol.index.LookupResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the secrets of one read's lookups into keystreams. A wrong key never yields one. */
public final class ReadKeys {
  private final MasterKeys masterKeys;
  private final @Nullable DerivationKey customerKey;

  ReadKeys(MasterKeys masterKeys, RequestedEncryption requested) {
    this.masterKeys = masterKeys;
    customerKey = requested.hasCustomerKey() ? new DerivationKey(requested.customerKey()) : null;
  }

  /** Throws unless the request has the object's customer key, or neither has one. */
  public void checkCustomerKey(LookupResult lookup) {
    if (lookup.getInfo().getEncryption() == EncryptionKind.ENCRYPTION_KIND_CUSTOMER) {
      getCustomerKey(lookup.getVerifyingSecret());
    } else if (customerKey != null) {
      throw new ObjectStoreException(
          Reason.INVALID_REQUEST, "The object is not encrypted with a customer-provided key.");
    }
  }

  /** Throws if a part in {@code page} needs a missing master key, before any byte is sent. */
  public void checkMasterKeys(LookupResult page) {
    for (SecretRange range : page.getSecretRangesList()) {
      long id = range.getSecret().getMasterKeyId();
      if (id != 0 && masterKeys.findKey(id) == null) {
        throw createMissingKeyFailure(id);
      }
    }
  }

  /**
   * Returns the keystreams of the object's bytes {@code [offset, offset + length)}, whose fragments
   * are in {@code page}. The result covers them in order, or is empty if all are plaintext.
   */
  public List<KeystreamRange> listKeystreams(LookupResult page, long offset, long length) {
    List<SecretRange> ranges = page.getSecretRangesList();
    int index = Collections.binarySearch(Lists.transform(ranges, ReadKeys::getEndOffset), offset);
    index = index < 0 ? -index - 1 : index + 1;
    List<KeystreamRange> keystreams = new ArrayList<>(1);
    long endOffset = offset + length;
    long position = offset;
    for (; index < ranges.size() && ranges.get(index).getOffset() < endOffset; index++) {
      SecretRange range = ranges.get(index);
      addPlaintext(keystreams, page, range.getOffset() - position);
      long startOffset = Math.max(position, range.getOffset());
      position = Math.min(endOffset, getEndOffset(range));
      keystreams.add(
          KeystreamRange.newBuilder()
              .setKey(deriveAesKey(range.getSecret()))
              .setPosition(startOffset - range.getOffset())
              .setLength(position - startOffset)
              .build());
    }
    addPlaintext(keystreams, page, endOffset - position);
    return position == offset ? List.of() : keystreams;
  }

  private static void addPlaintext(
      List<KeystreamRange> keystreams, LookupResult page, long length) {
    if (length <= 0) {
      return;
    }
    if (page.getInfo().getEncryption() != EncryptionKind.ENCRYPTION_KIND_NONE) {
      throw new IllegalStateException(
          "The lookup of version=%d lacks the secret of %d encrypted bytes"
              .formatted(page.getInfo().getVersion(), length));
    }
    keystreams.add(KeystreamRange.newBuilder().setLength(length).build());
  }

  private ByteString deriveAesKey(ContentSecret secret) {
    if (secret.getKeyCheck().isEmpty()) {
      return secret.getValue();
    }
    DerivationKey key =
        secret.getMasterKeyId() == 0 ? getCustomerKey(secret) : getMasterKey(secret);
    return key.deriveAesKey(secret.getValue());
  }

  private DerivationKey getCustomerKey(ContentSecret secret) {
    if (customerKey == null) {
      throw new ObjectStoreException(
          Reason.INVALID_REQUEST,
          "The object is encrypted with a customer-provided key, which the request lacks.");
    }
    if (!customerKey.matchesCheck(secret)) {
      throw new ObjectStoreException(
          Reason.ACCESS_DENIED, "The customer-provided key is not that of the object.");
    }
    return customerKey;
  }

  private DerivationKey getMasterKey(ContentSecret secret) {
    DerivationKey key = masterKeys.findKey(secret.getMasterKeyId());
    if (key == null || !key.matchesCheck(secret)) {
      throw createMissingKeyFailure(secret.getMasterKeyId());
    }
    return key;
  }

  /** The failure is retryable, since another gateway may have the key. */
  private static ObjectStoreException createMissingKeyFailure(long masterKeyId) {
    return new ObjectStoreException(
        Reason.UNAVAILABLE,
        "This gateway's encryption.master_key_file lacks the object's key, with id=%s."
            .formatted(MasterKeys.formatId(masterKeyId)));
  }

  private static long getEndOffset(SecretRange range) {
    return range.getOffset() + range.getLength();
  }
}

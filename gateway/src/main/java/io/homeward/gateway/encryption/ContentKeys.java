package io.homeward.gateway.encryption;

import com.google.protobuf.ByteString;
import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.objectapi.ObjectStoreException.Reason;
import io.homeward.objectapi.RequestedEncryption;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.encryption.ContentSecret;
import io.homeward.protocol.object.UploadCompletion;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Decides which uploads of a node are encrypted, and creates their keys. Thread-safe. */
public final class ContentKeys {
  private final ClusterView view;
  private final boolean encryptsByDefault;
  private final MasterKeys masterKeys;
  private final AtomicInteger plaintextUploadCount = new AtomicInteger();

  /** Never reset, so that no plaintext follows the registration of an encrypted extent. */
  private volatile boolean isSupported;

  public ContentKeys(ClusterView view, boolean encryptsByDefault, MasterKeys masterKeys) {
    this.view = view;
    this.encryptsByDefault = encryptsByDefault;
    this.masterKeys = masterKeys;
  }

  public boolean encryptsByDefault(Bucket bucket) {
    return (encryptsByDefault || bucket.getSettings().hasEncryption()) && isSupported();
  }

  /**
   * Returns a new key for one attempt. After null, the caller stores plaintext, and calls {@link
   * #trackPlaintextUpload} in the same task.
   */
  public @Nullable ContentKey createKey(BucketAccess access) {
    return createKey(access, masterKeys);
  }

  /**
   * Like {@link #createKey}, for a standby's copy of plaintext. Clients see that object as
   * unencrypted, so it must not depend on a master key, which they would retire.
   */
  public @Nullable ContentKey createCopyKey(BucketAccess access) {
    return createKey(access, MasterKeys.NONE);
  }

  /**
   * Returns the digest that the ETag shows. Listings and events have it without a customer's key,
   * so under such a key it must not confirm a guess at the content. An earlier release would pass
   * the result to a copy as its MD5.
   */
  public ByteString deriveEntityTag(BucketAccess access, ByteString md5) {
    RequestedEncryption requested = access.encryption();
    return requested.hasCustomerKey() && view.getSnapshot().featureVersion() >= FeatureVersion.V5
        ? new DerivationKey(requested.customerKey()).deriveEntityTag(md5)
        : md5;
  }

  /** Has the index refuse the parts of {@code completion} that this gateway could not read. */
  public UploadCompletion addLoadedKeys(UploadCompletion completion) {
    return view.getSnapshot().featureVersion() < FeatureVersion.V5
        ? completion
        : completion.toBuilder().setLoadedMasterKeys(masterKeys.getLoadedIds()).build();
  }

  private @Nullable ContentKey createKey(BucketAccess access, MasterKeys keys) {
    RequestedEncryption requested = access.encryption();
    if (!requested.isRequired() && !encryptsByDefault(access.bucket())) {
      return null;
    }
    if (!isSupported()) {
      throw new ObjectStoreException(
          Reason.INVALID_REQUEST, "Encryption needs feature version 4; upgrade every node first.");
    }
    ByteString value = RandomSecrets.createSecret();
    ContentSecret.Builder secret = ContentSecret.newBuilder().setValue(value);
    if (requested.hasCustomerKey()) {
      return deriveKey(secret, new DerivationKey(requested.customerKey()));
    }
    Map.Entry<Long, DerivationKey> masterKey = keys.findCurrentKey();
    return masterKey == null
        ? new ContentKey(secret.build(), new ContentCipher(value))
        : deriveKey(secret.setMasterKeyId(masterKey.getKey()), masterKey.getValue());
  }

  /** Records an upload that may append plaintext until {@code stored} is done. */
  public void trackPlaintextUpload(CompletableFuture<?> stored) {
    if (encryptsByDefault) {
      plaintextUploadCount.incrementAndGet();
      stored.whenComplete((_, _) -> plaintextUploadCount.decrementAndGet());
    }
  }

  /** Returns whether the calling event loop will never again append plaintext. */
  public boolean writesOnlyCiphertext() {
    return encryptsByDefault && isSupported() && plaintextUploadCount.get() == 0;
  }

  public ReadKeys createReadKeys(BucketAccess access) {
    return new ReadKeys(masterKeys, access.encryption());
  }

  private boolean isSupported() {
    if (!isSupported && view.getSnapshot().featureVersion() >= FeatureVersion.V4) {
      isSupported = true;
    }
    return isSupported;
  }

  private static ContentKey deriveKey(ContentSecret.Builder secret, DerivationKey key) {
    return new ContentKey(
        secret.setKeyCheck(key.deriveCheck(secret.getValue())).build(),
        new ContentCipher(key.deriveAesKey(secret.getValue())));
  }
}

package io.homeward.gateway.encryption;

import com.google.protobuf.ByteString;
import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.RequestedEncryption;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.encryption.ContentSecret;
import io.homeward.protocol.object.UploadCompletion;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides which uploads of a node are encrypted, and creates their keys. Thread-safe. */
public final class ContentKeys {
  private final ClusterView view;
  private final boolean encryptsByDefault;
  private final MasterKeys masterKeys;

  public ContentKeys(ClusterView view, boolean encryptsByDefault, MasterKeys masterKeys) {
    this.view = view;
    this.encryptsByDefault = encryptsByDefault;
    this.masterKeys = masterKeys;
  }

  public boolean encryptsByDefault(Bucket bucket) {
    return encryptsByDefault || bucket.getSettings().hasEncryption();
  }

  /** Returns a new key for one attempt, or null if the caller stores plaintext. */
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

  public boolean writesOnlyCiphertext() {
    return encryptsByDefault;
  }

  public ReadKeys createReadKeys(BucketAccess access) {
    return new ReadKeys(masterKeys, access.encryption());
  }

  private static ContentKey deriveKey(ContentSecret.Builder secret, DerivationKey key) {
    return new ContentKey(
        secret.setKeyCheck(key.deriveCheck(secret.getValue())).build(),
        new ContentCipher(key.deriveAesKey(secret.getValue())));
  }
}

package io.homeward.gateway.encryption;

import com.google.protobuf.ByteString;
import io.homeward.cluster.view.ClusterView;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.objectapi.BucketAccess;
import io.homeward.protocol.encryption.ContentSecret;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Decides which uploads of a node are encrypted, and creates their keys. Thread-safe. */
public final class ContentKeys {
  private final ClusterView view;
  private final boolean encryptsByDefault;
  private final AtomicInteger plaintextUploadCount = new AtomicInteger();

  /** Never reset, so that no plaintext follows the registration of an encrypted extent. */
  private volatile boolean isSupported;

  public ContentKeys(ClusterView view, boolean encryptsByDefault) {
    this.view = view;
    this.encryptsByDefault = encryptsByDefault;
  }

  /**
   * Returns a new key for one attempt. After null, the caller stores plaintext, and calls {@link
   * #trackPlaintextUpload} in the same task.
   */
  public @Nullable ContentKey createKey(BucketAccess access) {
    if (!encryptsByDefault || !isSupported()) {
      return null;
    }
    ByteString value = RandomSecrets.createSecret();
    return new ContentKey(
        ContentSecret.newBuilder().setValue(value).build(), new ContentCipher(value));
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

  public boolean isSupported() {
    if (!isSupported && view.getSnapshot().featureVersion() >= FeatureVersion.V4) {
      isSupported = true;
    }
    return isSupported;
  }
}

package io.homeward.objectapi;

import com.google.protobuf.ByteString;
import io.homeward.protocol.cluster.BucketSettings;

/**
 * What a request says about encryption.
 *
 * @param isRequired whether a write must be encrypted even where that is not the default
 * @param customerKey the client's 256-bit key (SSE-C), or empty
 */
public record RequestedEncryption(boolean isRequired, ByteString customerKey) {
  public static final RequestedEncryption DEFAULT =
      new RequestedEncryption(false, ByteString.EMPTY);
  public static final RequestedEncryption SERVER = new RequestedEncryption(true, ByteString.EMPTY);

  public static RequestedEncryption forCustomerKey(ByteString customerKey) {
    return new RequestedEncryption(true, customerKey);
  }

  public boolean hasCustomerKey() {
    return !customerKey.isEmpty();
  }

  public boolean isBlockedBy(BucketSettings settings) {
    return hasCustomerKey() && settings.getEncryption().getBlocksCustomerKeys();
  }

  /** Throws {@code ACCESS_DENIED} if a bucket with {@code settings} refuses such writes. */
  public void checkAllowedBy(BucketSettings settings) {
    if (isBlockedBy(settings)) {
      throw new ObjectStoreException(
          ObjectStoreException.Reason.ACCESS_DENIED,
          "The bucket's BlockedEncryptionTypes refuse uploads with a customer-provided key");
    }
  }

  /** Omits the key. */
  @Override
  public String toString() {
    return "isRequired=" + isRequired + " hasCustomerKey=" + hasCustomerKey();
  }
}

package io.homeward.objectapi;

import com.google.protobuf.ByteString;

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

  /** Omits the key. */
  @Override
  public String toString() {
    return "isRequired=" + isRequired + " hasCustomerKey=" + hasCustomerKey();
  }
}

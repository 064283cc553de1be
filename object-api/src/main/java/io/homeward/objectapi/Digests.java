package io.homeward.objectapi;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Creates message digests by cloning, which is cheaper than a provider lookup. */
public enum Digests {
  MD5("MD5"),
  SHA1("SHA-1"),
  SHA256("SHA-256");

  @SuppressWarnings("ImmutableEnumChecker") // Only ever cloned.
  private final MessageDigest prototype;

  Digests(String algorithmName) {
    try {
      prototype = MessageDigest.getInstance(algorithmName);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  public MessageDigest create() {
    return copy(prototype);
  }

  /** Returns an independent digest in the same state. */
  public static MessageDigest copy(MessageDigest digest) {
    try {
      return (MessageDigest) digest.clone();
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException(e);
    }
  }
}

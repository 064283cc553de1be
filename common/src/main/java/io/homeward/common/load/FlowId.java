package io.homeward.common.load;

/**
 * Identifies the requests that share one window and one queue of a {@link LinkQueue}.
 *
 * @param keyHash the hash of the access key's id
 * @param isSmall whether the request transfers at most 256 KiB in all
 */
public record FlowId(int keyHash, boolean isSmall) {
  /** The flow of the transfers that belong to no access key. */
  public static final FlowId INTERNAL = new FlowId(0, false);

  private static final long MAX_SMALL_REQUEST_BYTES = 256 << 10;

  public static FlowId create(String accessKeyId, long requestBytes) {
    return new FlowId(accessKeyId.hashCode(), requestBytes <= MAX_SMALL_REQUEST_BYTES);
  }
}

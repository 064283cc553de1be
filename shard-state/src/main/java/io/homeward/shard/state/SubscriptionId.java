package io.homeward.shard.state;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.homeward.consensus.store.KeyValueCursor;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.index.ChangeLogCommand;
import io.homeward.protocol.index.SubscriptionOrBuilder;
import java.nio.ByteBuffer;

/** Names one subscriber's queue of changes in a shard. */
public record SubscriptionId(long bucketId, long subscriberId) {
  public static SubscriptionId of(SubscriptionOrBuilder subscription) {
    return new SubscriptionId(subscription.getBucketId(), subscription.getSubscriber().getId());
  }

  public ChangeLogCommand.Builder createCommand() {
    return ChangeLogCommand.newBuilder().setBucketId(bucketId).setSubscriberId(subscriberId);
  }

  byte[] createRowKey() {
    return RowKeys.createKey(RowKeys.SUBSCRIPTION, bucketId, subscriberId);
  }

  byte[] createChangeKey(long sequence) {
    return Bytes.concat(
        RowKeys.createKey(RowKeys.CHANGE, bucketId, subscriberId), Longs.toByteArray(sequence));
  }

  /** Returns a cursor over the queue's rows in {@code (afterSequence, lastSequence]}. */
  public KeyValueCursor openCursor(KeyValueReader store, long afterSequence, long lastSequence) {
    return store.openCursor(createChangeKey(afterSequence + 1), createChangeKey(lastSequence + 1));
  }

  static long getSequence(byte[] changeKey) {
    return ByteBuffer.wrap(changeKey).getLong(changeKey.length - Long.BYTES);
  }
}

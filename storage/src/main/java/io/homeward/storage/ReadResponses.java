package io.homeward.storage;

import io.homeward.common.Futures;
import io.homeward.protocol.storage.ReadResponse;
import io.homeward.protocol.storage.ReadStatus;
import io.homeward.rpc.Envelope;
import io.netty.buffer.ByteBuf;

/** Builds the responses to replica reads and cache reads. */
public final class ReadResponses {
  private static final ReadResponse OK =
      ReadResponse.newBuilder().setStatus(ReadStatus.READ_STATUS_OK).build();

  private ReadResponses() {}

  public static Envelope<ReadResponse> createSuccess(ByteBuf data) {
    return new Envelope<>(OK, data);
  }

  public static Envelope<ReadResponse> createFailure(ReadStatus status) {
    return Envelope.of(ReadResponse.newBuilder().setStatus(status).build());
  }

  /** Describes a failed read of other nodes' replicas. */
  public static Envelope<ReadResponse> describeFailure(Throwable failure) {
    return createFailure(
        Futures.unwrap(failure) instanceof StorageException known
                && known.getReason() == StorageException.Reason.SOURCE_DAMAGED
            ? ReadStatus.READ_STATUS_MISSING
            : ReadStatus.READ_STATUS_UNAVAILABLE);
  }
}

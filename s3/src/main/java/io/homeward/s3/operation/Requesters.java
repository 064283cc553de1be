package io.homeward.s3.operation;

import io.homeward.objectapi.BucketAccess;
import io.homeward.protocol.index.ChangeCause;
import io.homeward.protocol.index.Requester;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;

/** Describes a request for the events that it may cause. */
final class Requesters {
  private Requesters() {}

  /**
   * A plain write to a bucket without notification rules carries no description. If the shard has a
   * rule by then, it refuses the write, which is repeated under a newer map.
   */
  static BucketAccess addRequester(RequestContext context, BucketAccess access) {
    return switch (context.trace().getOperation()) {
      case POST_OBJECT -> addCause(context, access, ChangeCause.CHANGE_CAUSE_POST);
      case COPY_OBJECT -> addCause(context, access, ChangeCause.CHANGE_CAUSE_COPY);
      case PUT_OBJECT_TAGGING -> addCause(context, access, ChangeCause.CHANGE_CAUSE_PUT_TAGS);
      case DELETE_OBJECT_TAGGING -> addCause(context, access, ChangeCause.CHANGE_CAUSE_DELETE_TAGS);
      case PUT_OBJECT, COMPLETE_MULTIPART_UPLOAD, DELETE_OBJECT, DELETE_OBJECTS ->
          access.withRequester(
              bucket ->
                  bucket.getSettings().getNotificationRulesCount() > 0
                      ? describeRequest(context, access).build()
                      : Requester.getDefaultInstance());
      default -> access;
    };
  }

  private static BucketAccess addCause(
      RequestContext context, BucketAccess access, ChangeCause cause) {
    return access.withRequester(_ -> describeRequest(context, access).setCause(cause).build());
  }

  private static Requester.Builder describeRequest(RequestContext context, BucketAccess access) {
    var requester =
        Requester.newBuilder()
            .setAccessKeyId(access.getAccessKeyId())
            .setRequestId(context.trace().getRequestId());
    if (context.body().getClientAddress() instanceof InetSocketAddress client) {
      requester.setSourceAddress(NetUtil.toAddressString(client.getAddress()));
    }
    return requester;
  }
}

package io.homeward.s3.operation;

import io.homeward.objectapi.BucketAccess;
import io.homeward.protocol.index.ChangeCause;
import io.homeward.protocol.index.Requester;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Describes a request for the events that it may cause. */
final class Requesters {
  private Requesters() {}

  /**
   * A plain write to a bucket without notification rules carries no description. If a rule is added
   * before its commit, its event has the right type, but does not name the client.
   */
  static BucketAccess addRequester(RequestContext context, BucketAccess access) {
    boolean hasRules = access.bucket().getSettings().getNotificationRulesCount() > 0;
    return switch (context.trace().getOperation()) {
      case POST_OBJECT -> describeRequest(context, access, ChangeCause.CHANGE_CAUSE_POST);
      case COPY_OBJECT -> describeRequest(context, access, ChangeCause.CHANGE_CAUSE_COPY);
      case PUT_OBJECT_TAGGING ->
          describeRequest(context, access, ChangeCause.CHANGE_CAUSE_PUT_TAGS);
      case DELETE_OBJECT_TAGGING ->
          describeRequest(context, access, ChangeCause.CHANGE_CAUSE_DELETE_TAGS);
      case PUT_OBJECT, COMPLETE_MULTIPART_UPLOAD, DELETE_OBJECT, DELETE_OBJECTS ->
          hasRules ? describeRequest(context, access, null) : access;
      default -> access;
    };
  }

  private static BucketAccess describeRequest(
      RequestContext context, BucketAccess access, @Nullable ChangeCause cause) {
    var requester =
        Requester.newBuilder()
            .setAccessKeyId(access.getAccessKeyId())
            .setRequestId(context.trace().getRequestId());
    if (context.body().getClientAddress() instanceof InetSocketAddress client) {
      requester.setSourceAddress(NetUtil.toAddressString(client.getAddress()));
    }
    if (cause != null) {
      requester.setCause(cause);
    }
    return access.withRequester(requester.build());
  }
}

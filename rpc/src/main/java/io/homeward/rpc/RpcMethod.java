package io.homeward.rpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.homeward.protocol.rpc.Refusal;
import io.homeward.rpc.auth.Caller;
import io.homeward.rpc.auth.CallerRule;
import io.homeward.rpc.auth.RefusalException;

/**
 * One remote operation with request type {@code Q} and response type {@code R}.
 *
 * @param id identifies the method on the wire. Each module has a range: rpc below 100, consensus
 *     1xx, cluster 2xx, storage 3xx, extents 4xx, index 5xx, replication 6xx, gateway 7xx and
 *     operations 8xx.
 * @param callers the other nodes that may call it. The receiver refuses all others.
 */
public record RpcMethod<Q extends MessageLite, R extends MessageLite>(
    int id,
    String name,
    CallerRule<? super Q> callers,
    Parser<Q> requestParser,
    Parser<R> responseParser) {
  /** Throws a {@link RefusalException} unless {@code caller} may send {@code request}. */
  public void checkCaller(Caller caller, Q request) {
    if (!callers.permitsCall(caller, request)) {
      throw new RefusalException(
          Refusal.REFUSAL_NOT_PERMITTED,
          "nodeId=%d with roles=%s may not make this call of method=%s"
              .formatted(caller.identity().nodeId(), caller.roles(), name));
    }
  }
}

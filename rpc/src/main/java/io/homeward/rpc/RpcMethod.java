package io.homeward.rpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.homeward.rpc.auth.CallerRule;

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
    Parser<R> responseParser) {}

package io.homeward.rpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/**
 * One remote operation with request type {@code Q} and response type {@code R}.
 *
 * @param id identifies the method on the wire. Each module has a range: rpc below 100, consensus
 *     1xx, cluster 2xx, storage 3xx, extents 4xx, index 5xx, replication 6xx, gateway 7xx and
 *     operations 8xx.
 */
public record RpcMethod<Q extends MessageLite, R extends MessageLite>(
    int id, String name, Parser<Q> requestParser, Parser<R> responseParser) {}

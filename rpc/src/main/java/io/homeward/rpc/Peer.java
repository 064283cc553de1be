package io.homeward.rpc;

/** Where a node listens for calls. Node ids are positive and never reused. */
public record Peer(int nodeId, String region, String host, int port) {}

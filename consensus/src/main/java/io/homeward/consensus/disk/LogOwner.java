package io.homeward.consensus.disk;

/** The node whose log is on a device that nodes of several clusters may share. */
public record LogOwner(String clusterId, int nodeId) {}

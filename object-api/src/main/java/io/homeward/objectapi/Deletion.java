package io.homeward.objectapi;

import io.homeward.protocol.object.WriteCondition;

/** One key of a batch delete. */
public record Deletion(String key, WriteCondition condition) {}

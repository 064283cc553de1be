package io.homeward.rpc;

import java.time.Duration;

/** How one call travels, and how long its caller waits. */
public record CallOptions(TrafficClass trafficClass, Duration timeout) {}

package io.homeward.storage.read;

import io.homeward.rpc.CallOptions;
import io.homeward.rpc.TrafficClass;
import java.time.Duration;

/**
 * Whether a client waits for a read. Timeouts are long: probes detect stopped nodes, and a read
 * that is repeated after waiting for a congested link crosses it twice.
 */
public enum ReadPriority {
  FOREGROUND(TrafficClass.READ, Duration.ofMinutes(1)),
  BACKGROUND(TrafficClass.BULK, Duration.ofMinutes(2));

  private final TrafficClass trafficClass;
  private final Duration timeout;

  ReadPriority(TrafficClass trafficClass, Duration timeout) {
    this.trafficClass = trafficClass;
    this.timeout = timeout;
  }

  public CallOptions getCallOptions() {
    return new CallOptions(trafficClass, timeout);
  }
}

package io.homeward.storage.read;

import io.homeward.rpc.CallOptions;
import io.homeward.rpc.TrafficClass;
import java.time.Duration;

/** Whether a client waits for a read. */
public enum ReadPriority {
  FOREGROUND(TrafficClass.READ, Duration.ofSeconds(20)),
  BACKGROUND(TrafficClass.BULK, Duration.ofSeconds(60));

  private final TrafficClass trafficClass;
  private final Duration timeout;

  ReadPriority(TrafficClass trafficClass, Duration timeout) {
    this.trafficClass = trafficClass;
    this.timeout = timeout;
  }

  CallOptions getCallOptions() {
    return new CallOptions(trafficClass, timeout);
  }
}

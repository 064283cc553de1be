package io.homeward.rpc.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.rpc.TrafficClass;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledOnOs(OS.LINUX)
class SocketTuningTest {
  @ParameterizedTest
  @CsvSource({"reno, true, 0", "absent, true, 1", "absent, false, 0"})
  void reportsThatTheKernelRefusesTheBulkAlgorithm(
      String algorithm, boolean isDistant, double expectedValue) {
    Epoll.ensureAvailability();
    var meters = new SimpleMeterRegistry();
    var channel = new EpollSocketChannel();
    try {
      new SocketTuning(algorithm, meters).configure(channel, isDistant, TrafficClass.BULK);
    } finally {
      channel.unsafe().closeForcibly();
    }

    assertThat(meters.get(RpcNode.BBR_GAUGE_NAME).gauge().value()).isEqualTo(expectedValue);
  }
}

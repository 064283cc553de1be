package io.homeward.linksimulator;

/**
 * What a link does besides delaying and capping its traffic.
 *
 * @param lossFraction the share of packets that is lost in each direction
 * @param lossBurstNanos the mean duration of a period in which all packets are lost, or 0 for
 *     independent losses
 * @param perMachineShares each node has its own queue and share, as under a cloud's bandwidth cap
 * @param udpBlocked all datagrams are dropped, as by a firewall
 */
public record LinkConditions(
    double lossFraction, long lossBurstNanos, boolean perMachineShares, boolean udpBlocked) {
  public static final LinkConditions NONE = new LinkConditions(0, 0, false, false);
  private static final double MAX_LOSS_FRACTION = 0.5;

  public LinkConditions {
    if (!(lossFraction >= 0 && lossFraction <= MAX_LOSS_FRACTION)) {
      throw new IllegalArgumentException(
          "loss=%s%% must be from 0%% to 50%%".formatted(lossFraction * 100));
    }
  }
}

package io.homeward.consensus.jraft;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.util.Endpoint;
import io.homeward.protocol.consensus.Member;
import java.util.Collection;
import java.util.List;

/** Encodes a {@link Member} as a JRaft address, with host {@code NODE_ID-INSTANCE_ID}. */
public final class Members {
  private static final int UNUSED_PORT = 1;
  private static final int RADIX = 36;

  private Members() {}

  static PeerId toPeerId(Member member) {
    return new PeerId(
        member.getNodeId() + "-" + Long.toUnsignedString(member.getInstanceId(), RADIX),
        UNUSED_PORT);
  }

  static List<PeerId> toPeerIds(Collection<Member> members) {
    return members.stream().map(Members::toPeerId).toList();
  }

  static Member fromEndpoint(Endpoint endpoint) {
    String host = endpoint.getIp();
    int separator = host.indexOf('-');
    return Member.newBuilder()
        .setNodeId(Integer.parseInt(host, 0, separator, 10))
        .setInstanceId(Long.parseUnsignedLong(host, separator + 1, host.length(), RADIX))
        .build();
  }

  public static List<Member> fromPeerIds(Collection<PeerId> peers) {
    return peers.stream().map(peer -> fromEndpoint(peer.getEndpoint())).toList();
  }
}

package io.homeward.rpc.auth;

import io.homeward.protocol.cluster.Role;
import java.util.List;

/**
 * Decides which authenticated peers belong to the cluster. A transport asks for every call that it
 * sends or receives, so a change also applies to open connections. Any thread may call, and no call
 * blocks.
 */
public interface PeerAuthorizer {
  /** For a network without a cluster map: every holder of a certificate may make every call. */
  PeerAuthorizer CERTIFICATE_ONLY =
      new PeerAuthorizer() {
        @Override
        public void checkPeer(PeerIdentity peer) {}

        @Override
        public Caller admitCaller(PeerIdentity peer, int supportedFeatureVersion) {
          return new Caller(peer, List.of(Role.ROLE_INDEX));
        }

        @Override
        public int getFeatureVersion() {
          return 1;
        }

        @Override
        public int getSupportedFeatureVersion() {
          return Integer.MAX_VALUE;
        }
      };

  /** Throws a {@link RefusalException} unless this node may exchange calls with {@code peer}. */
  void checkPeer(PeerIdentity peer);

  default boolean permitsPeer(PeerIdentity peer) {
    try {
      checkPeer(peer);
      return true;
    } catch (RefusalException e) {
      return false;
    }
  }

  /** Describes the sender of a call, or throws a {@link RefusalException}. */
  Caller admitCaller(PeerIdentity peer, int supportedFeatureVersion);

  /** Returns the cluster's feature version, which the receiver of a call must support. */
  int getFeatureVersion();

  /** Returns the highest feature version that this node supports. */
  int getSupportedFeatureVersion();
}

package io.homeward.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.homeward.protocol.consensus.RaftRequest;
import io.homeward.protocol.consensus.RaftResponse;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RaftReceiverTest {
  @Test
  void refusesAProbeWhileTheApplyQueueIsFull() throws InvalidProtocolBufferException {
    var receiver =
        new RaftReceiver(/* node= */ null, /* disk= */ null, /* elections= */ null, () -> true);
    var probe = AppendEntriesRequest.newBuilder().setGroupId("group").setData(ByteString.EMPTY);
    probe.setServerId("leader").setPeerId("follower").setTerm(1);
    probe.setPrevLogTerm(1).setPrevLogIndex(1).setCommittedIndex(1);
    var response = new CompletableFuture<RaftResponse>();

    receiver.handleRequest(
        RaftRequest.newBuilder()
            .setKind(RaftRequest.Kind.KIND_APPEND_ENTRIES)
            .setBody(probe.build().toByteString())
            .build(),
        response);

    assertThat(ErrorResponse.parseFrom(response.join().getBody()).getErrorCode())
        .isEqualTo(RaftError.EBUSY.getNumber());
  }
}

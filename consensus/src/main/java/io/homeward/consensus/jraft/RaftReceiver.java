package io.homeward.consensus.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.Connection;
import com.alipay.sofa.jraft.rpc.RpcContext;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.storage.FileService;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.homeward.consensus.disk.GroupDisk;
import io.homeward.protocol.consensus.RaftRequest;
import io.homeward.protocol.consensus.RaftResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Passes requests from the network to one JRaft node. */
final class RaftReceiver {
  /** Shorter than the heartbeat interval, so that an idle group's next heartbeat commits. */
  private static final Duration MAX_DEFERRAL = Duration.ofMillis(80);

  private static final int MAX_DEFERRED_BYTES = 128 << 10;

  private final NodeImpl node;
  private final GroupDisk disk;
  private final BooleanSupplier isApplyQueueFull;
  private final ElectionSchedule elections;
  private long lastCommitNanos = System.nanoTime();
  private long deferredBytes;

  RaftReceiver(
      NodeImpl node, GroupDisk disk, ElectionSchedule elections, BooleanSupplier isApplyQueueFull) {
    this.elections = elections;
    this.node = node;
    this.disk = disk;
    this.isApplyQueueFull = isApplyQueueFull;
  }

  static RpcRequestClosure createClosure(CompletableFuture<RaftResponse> response) {
    return new RpcRequestClosure(new ResponseContext(response));
  }

  /** Blocks, unless {@code request} appends entries. */
  void handleRequest(RaftRequest request, CompletableFuture<RaftResponse> response) {
    RpcRequestClosure closure = createClosure(response);
    try {
      Message immediateResponse = dispatchRequest(request, closure);
      if (immediateResponse != null) {
        closure.sendResponse(immediateResponse);
      }
    } catch (IOException | RuntimeException e) {
      response.completeExceptionally(e);
    }
  }

  private @Nullable Message dispatchRequest(RaftRequest request, RpcRequestClosure closure)
      throws IOException {
    ByteString body = request.getBody();
    return switch (request.getKind()) {
      case KIND_APPEND_ENTRIES -> handleAppend(AppendEntriesRequest.parseFrom(body), closure);
      case KIND_REQUEST_VOTE -> handleVote(RequestVoteRequest.parseFrom(body));
      case KIND_TIMEOUT_NOW ->
          node.handleTimeoutNowRequest(TimeoutNowRequest.parseFrom(body), closure);
      case KIND_INSTALL_SNAPSHOT ->
          node.handleInstallSnapshot(InstallSnapshotRequest.parseFrom(body), closure);
      case KIND_GET_FILE -> handleGetFile(GetFileRequest.parseFrom(body), closure);
      case KIND_UNSPECIFIED, UNRECOGNIZED ->
          throw new IOException("Unknown kind=" + request.getKindValue());
    };
  }

  private Message handleGetFile(GetFileRequest request, RpcRequestClosure closure)
      throws IOException {
    if (request.getOffset() == 0) {
      disk.verifySnapshotFile(request.getFilename());
    }
    return FileService.getInstance().handleGetFile(request, closure);
  }

  private @Nullable Message handleAppend(AppendEntriesRequest request, RpcRequestClosure closure) {
    // Only a heartbeat has no data. An accepted probe would bring a whole window of refused
    // entries.
    if ((request.getEntriesCount() > 0 || request.hasData()) && isApplyQueueFull.getAsBoolean()) {
      return ErrorResponse.newBuilder().setErrorCode(RaftError.EBUSY.getNumber()).build();
    }
    return node.handleAppendEntriesRequest(deferCommit(request), closure);
  }

  /**
   * Hides the commit index from most requests, so that a follower applies in fewer and larger
   * batches, with fewer thread switches. Nobody waits for a follower to apply.
   */
  private synchronized AppendEntriesRequest deferCommit(AppendEntriesRequest request) {
    long nowNanos = System.nanoTime();
    deferredBytes += request.getData().size();
    if (deferredBytes < MAX_DEFERRED_BYTES && nowNanos - lastCommitNanos < MAX_DEFERRAL.toNanos()) {
      return request.toBuilder().setCommittedIndex(0).build();
    }
    deferredBytes = 0;
    lastCommitNanos = nowNanos;
    return request;
  }

  private Message handleVote(RequestVoteRequest request) throws IOException {
    if (!request.getPreVote()) {
      return node.handleRequestVoteRequest(request);
    }
    // JRaft refuses a pre-vote to a candidate that is missing from the local configuration. That is
    // true of every candidate on a replica that lags behind a resume, which would block all
    // elections. Pre-votes only prevent disruption; the vote itself guarantees safety.
    if (node.handlePreVoteRequest(request) instanceof RequestVoteResponse response) {
      if (response.getGranted()) {
        elections.recordGrantedPreVote();
        return response;
      }
      if (response.hasErrorResponse()
          || node.getLeaderId() != null
          || node.getCurrentConf().contains(PeerId.parsePeer(request.getServerId()))) {
        return response;
      }
      var candidateLogId = new LogId(request.getLastLogIndex(), request.getLastLogTerm());
      return response.toBuilder()
          .setGranted(candidateLogId.compareTo(disk.readSummary().lastId()) >= 0)
          .build();
    }
    throw new IOException("The replica is stopping");
  }

  private record ResponseContext(CompletableFuture<RaftResponse> response) implements RpcContext {
    @Override
    public void sendResponse(Object message) {
      response.complete(
          RaftResponse.newBuilder()
              .setIsError(message instanceof ErrorResponse)
              .setBody(((Message) message).toByteString())
              .build());
    }

    @Override
    public Connection getConnection() {
      throw new UnsupportedOperationException("Only JRaft's own server has connections");
    }

    @Override
    public String getRemoteAddress() {
      return "peer";
    }
  }
}

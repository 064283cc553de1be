package io.homeward.consensus.jraft;

import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.homeward.protocol.consensus.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One or more of JRaft's requests to a follower that travel as one: consecutive appends, or
 * heartbeats. Each gets the one response, which it could have got by itself at that moment.
 */
final class AppendMessage {
  /** The JRaft node that sends. Called on the network thread. */
  interface Source {
    List<Member> listVoters();

    CompletableFuture<Message> sendAppend(Member target, AppendEntriesRequest request);
  }

  private final Source source;
  private final Member target;
  private final List<AppendEntriesRequest> requests = new ArrayList<>(1);
  private final List<InvokeCallback> callbacks = new ArrayList<>(1);

  AppendMessage(
      Source source, Member target, AppendEntriesRequest request, InvokeCallback callback) {
    this.source = source;
    this.target = target;
    requests.add(request);
    callbacks.add(callback);
  }

  Source getSource() {
    return source;
  }

  Member getTarget() {
    return target;
  }

  boolean hasEntries() {
    return requests.getLast().getEntriesCount() > 0;
  }

  /** Returns whether the leader is searching for the end of the follower's log. */
  boolean isProbe() {
    return !hasEntries() && requests.getLast().hasData();
  }

  /** Returns the index of the last entry, or zero if there is none. */
  long getLastIndex() {
    AppendEntriesRequest last = requests.getLast();
    return hasEntries() ? last.getPrevLogIndex() + last.getEntriesCount() : 0;
  }

  int getDataSize() {
    return requests.stream().mapToInt(request -> request.getData().size()).sum();
  }

  /** Adds the requests of {@code next}, if one request can express both. */
  boolean tryMerge(AppendMessage next) {
    AppendEntriesRequest first = next.requests.getFirst();
    if (!source.equals(next.source)
        || !target.equals(next.target)
        || requests.getLast().getTerm() != first.getTerm()
        || isProbe()
        || next.isProbe()
        || hasEntries() != next.hasEntries()
        || (hasEntries() && getLastIndex() != first.getPrevLogIndex())) {
      return false;
    }
    requests.addAll(next.requests);
    callbacks.addAll(next.callbacks);
    return true;
  }

  /** {@code onResponse} learns first whether the follower has accepted the message. */
  void send(Consumer<Boolean> onResponse) {
    source
        .sendAppend(target, createRequest())
        .whenComplete(
            (response, failure) -> {
              onResponse.accept(
                  response instanceof AppendEntriesResponse append && append.getSuccess());
              callbacks.forEach(callback -> callback.complete(response, failure));
            });
  }

  private AppendEntriesRequest createRequest() {
    if (requests.size() == 1 || !hasEntries()) {
      return requests.getLast();
    }
    AppendEntriesRequest.Builder merged = requests.getFirst().toBuilder();
    for (AppendEntriesRequest request : requests.subList(1, requests.size())) {
      merged.addAllEntries(request.getEntriesList());
    }
    return merged
        .setData(ByteString.copyFrom(Lists.transform(requests, AppendEntriesRequest::getData)))
        .setCommittedIndex(requests.getLast().getCommittedIndex())
        .build();
  }
}

package io.homeward.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.homeward.protocol.consensus.Member;
import io.homeward.testkit.SimulatedScheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 1 leads the voters 1 to 5. */
class AppendDispatcherTest {
  private static final List<Integer> FOLLOWERS = List.of(2, 3, 4, 5);
  private static final Duration STEP = Duration.ofMillis(2);

  private record Sent(
      int nodeId, AppendEntriesRequest request, CompletableFuture<Message> response) {}

  private final SimulatedScheduler scheduler = new SimulatedScheduler();
  private final AtomicLong logWaitNanos = new AtomicLong();
  private final AppendDispatcher dispatcher = new AppendDispatcher(scheduler, logWaitNanos::get);
  private final List<Sent> sent = new ArrayList<>();
  private final Multiset<Integer> answeredNodeIds = HashMultiset.create();
  private final AppendMessage.Source source =
      new AppendMessage.Source() {
        @Override
        public List<Member> listVoters() {
          return IntStream.rangeClosed(1, 5).mapToObj(AppendDispatcherTest::createMember).toList();
        }

        @Override
        public CompletableFuture<Message> sendAppend(Member target, AppendEntriesRequest request) {
          sent.add(new Sent(target.getNodeId(), request, new CompletableFuture<>()));
          return sent.getLast().response();
        }
      };

  @BeforeAll
  static void permitOldMessages() {
    System.setProperty("com.google.protobuf.use_unsafe_pre22_gencode", "true");
  }

  @BeforeEach
  void sendFirstEntryToAllFollowers() {
    sendRound(FOLLOWERS, createAppend(1));
    assertThat(sent).map(Sent::nodeId).containsExactlyInAnyOrderElementsOf(FOLLOWERS);
    acceptAll();
    answeredNodeIds.clear();
  }

  @Test
  void mergesTheEntriesOfFollowersOutsideTheMajority() {
    for (int index = 2; index <= 4; index++) {
      sendRound(FOLLOWERS, createAppend(index));
      assertThat(sent).map(Sent::nodeId).containsExactly(2, 3);
      acceptAll();
    }

    scheduler.runFor(AppendDispatcher.LAZY_INTERVAL);

    AppendEntriesRequest expected =
        createAppend(2).toBuilder()
            .addAllEntries(createAppend(3).getEntriesList())
            .addAllEntries(createAppend(4).getEntriesList())
            .setData(ByteString.copyFromUtf8("234"))
            .setCommittedIndex(3)
            .build();
    assertThat(sent).map(Sent::nodeId).containsExactlyInAnyOrder(4, 5);
    assertThat(sent).map(Sent::request).containsOnly(expected);
    assertThat(answeredNodeIds).doesNotContain(4, 5);
    acceptAll();
    assertThat(FOLLOWERS).map(answeredNodeIds::count).containsOnly(3);
  }

  @Test
  void prefersTheFirstCandidateOfAnElectionOnceItIsFastAgain() {
    sendRound(FOLLOWERS, createAppend(2));
    sent.stream().filter(each -> each.nodeId() != 2).forEach(AppendDispatcherTest::accept);
    List<Sent> lateMessages = List.copyOf(sent);
    sent.clear();
    sendRound(FOLLOWERS, createAppend(3));
    assertThat(sent).map(Sent::nodeId).doesNotContain(2);
    lateMessages.forEach(AppendDispatcherTest::accept);

    for (int index = 4; index < 100; index++) {
      // Every follower answers after the same time.
      scheduler.runFor(Duration.ofNanos(500_000));
      acceptAll();
      sendRound(FOLLOWERS, createAppend(index));
    }

    acceptAll();
    for (int index = 100; index < 105; index++) {
      sendRound(FOLLOWERS, createAppend(index));
      assertThat(sent).map(Sent::nodeId).contains(2);
      scheduler.runFor(Duration.ofNanos(500_000));
      acceptAll();
    }
  }

  @Test
  void mergesNeitherAcrossAGapNorAcrossTerms() {
    List<AppendEntriesRequest> expected =
        List.of(createAppend(2), createAppend(4), createAppend(5).toBuilder().setTerm(9).build());
    for (AppendEntriesRequest request : expected) {
      sendRound(FOLLOWERS, request);
      acceptAll();
    }

    scheduler.runFor(AppendDispatcher.LAZY_INTERVAL);

    assertThat(sent).filteredOn(each -> each.nodeId() == 5).map(Sent::request).isEqualTo(expected);
  }

  @Test
  void neverAnswersAHeartbeatWithTheResponseToAnEarlierOne() {
    sendRound(FOLLOWERS, createHeartbeat());
    List<Sent> firstRound = List.copyOf(sent);
    sendRound(FOLLOWERS, createHeartbeat());

    firstRound.forEach(AppendDispatcherTest::accept);

    assertThat(answeredNodeIds).containsExactlyInAnyOrder(2, 3);
  }

  @Test
  void replacesAFollowerThatFallsSilentInTheNextRound() {
    sendRound(FOLLOWERS, createAppend(2));
    accept(sent.getFirst());
    sent.clear();

    sendRound(FOLLOWERS, createAppend(3));

    assertThat(sent).map(Sent::nodeId).containsExactlyInAnyOrder(2, 4);
    assertThat(sent).map(each -> each.request().getEntriesCount()).containsExactlyInAnyOrder(1, 2);
  }

  @Test
  void asksAllFollowersAtOnceAfterAFailure() {
    sendRound(FOLLOWERS, createHeartbeat());

    sent.getFirst().response().completeExceptionally(new IOException("connection closed"));

    assertThat(sent).map(Sent::nodeId).containsExactlyInAnyOrderElementsOf(FOLLOWERS);
  }

  @Test
  void addsAFollowerWhileTheLeadersOwnSyncIsLate() {
    logWaitNanos.set(Duration.ofMillis(10).toNanos());

    sendRound(FOLLOWERS, createAppend(2));

    assertThat(sent).map(Sent::nodeId).containsExactly(2, 3, 4);
  }

  @Test
  void asksAllFollowersOnlyWhileTheMajorityIsSlow() {
    for (int index = 2; index < 50; index++) {
      sendRound(FOLLOWERS, createAppend(index));
      scheduler.runFor(AppendDispatcher.MIN_SLOW_LATENCY.multipliedBy(2));
      acceptAll();
    }
    sendRound(FOLLOWERS, createAppend(50));
    assertThat(sent).map(Sent::nodeId).containsExactlyInAnyOrderElementsOf(FOLLOWERS);

    for (int index = 51; index < 100; index++) {
      acceptAll();
      sendRound(FOLLOWERS, createAppend(index));
    }
    assertThat(sent).filteredOn(each -> each.request().equals(createAppend(99))).hasSize(2);
  }

  @Test
  void keepsLazyFollowersWhileTheMajorityIsMuchSlowerThanTheirInterval() {
    for (int index = 2; index < 50; index++) {
      sendRound(FOLLOWERS, createAppend(index));
      scheduler.runFor(AppendDispatcher.MAX_SLOW_LATENCY.multipliedBy(2));
      acceptAll();
    }
    sendRound(FOLLOWERS, createAppend(50));
    acceptAll();

    sendRound(FOLLOWERS, createAppend(51));

    assertThat(sent).hasSize(2);
  }

  @Test
  void countsNoLearnerTowardsTheMajority() {
    sendRound(List.of(6, 4, 5), createAppend(2));

    assertThat(sent).map(Sent::nodeId).containsExactlyInAnyOrder(4, 5, 6);
  }

  private void sendRound(List<Integer> nodeIds, AppendEntriesRequest request) {
    scheduler.runFor(STEP);
    for (int nodeId : nodeIds) {
      dispatcher.addMessage(
          new AppendMessage(
              source, createMember(nodeId), request, (_, _) -> answeredNodeIds.add(nodeId)));
    }
    scheduler.runFor(Duration.ZERO);
  }

  private void acceptAll() {
    sent.forEach(AppendDispatcherTest::accept);
    sent.clear();
  }

  private static void accept(Sent message) {
    message
        .response()
        .complete(AppendEntriesResponse.newBuilder().setTerm(1).setSuccess(true).build());
  }

  private static AppendEntriesRequest createHeartbeat() {
    return AppendEntriesRequest.newBuilder()
        .setGroupId("group")
        .setServerId("leader")
        .setPeerId("follower")
        .setTerm(1)
        .setPrevLogTerm(1)
        .setPrevLogIndex(0)
        .setCommittedIndex(0)
        .build();
  }

  private static AppendEntriesRequest createAppend(int index) {
    return createHeartbeat().toBuilder()
        .setPrevLogIndex(index - 1)
        .setCommittedIndex(index - 1)
        .addEntries(
            RaftOutter.EntryMeta.newBuilder()
                .setTerm(1)
                .setType(EntryType.ENTRY_TYPE_DATA)
                .setDataLen(1)
                .setChecksum(index))
        .setData(ByteString.copyFromUtf8(Integer.toString(index)))
        .build();
  }

  private static Member createMember(int nodeId) {
    return Member.newBuilder().setNodeId(nodeId).build();
  }
}

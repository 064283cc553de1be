package io.homeward.consensus.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.google.common.reflect.Reflection;
import io.homeward.common.EventLoops;
import io.homeward.common.Scheduler;
import io.homeward.rpc.RpcClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class JraftRuntimeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final EventLoops loops = new EventLoops("network", 2);
  private final Scheduler networkScheduler = loops.getScheduler(0);
  private final CompletableFuture<Integer> diskWrite = new CompletableFuture<>();
  private LogManager manager;

  @BeforeEach
  void startManagerOnStalledDisk() {
    var runtime =
        new JraftRuntime(
            Reflection.newProxy(RpcClient.class, (_, _, _) -> networkScheduler),
            new LogThread(loops.getScheduler(1), () -> true));
    LogStorage storage =
        Reflection.newProxy(
            LogStorage.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "getFirstLogIndex" -> 1L;
                  case "getLastLogIndex" -> 0L;
                  case "init" -> true;
                  case "appendEntries" ->
                      diskWrite.thenApply(_ -> ((List<?>) arguments[0]).size()).join();
                  default -> null;
                });
    manager = TestLogManagers.startManager(runtime.getGroupName(1), storage);
  }

  @AfterEach
  void stopManager() throws InterruptedException {
    diskWrite.complete(0);
    manager.shutdown();
    manager.join();
    loops.close();
  }

  @Test
  void stoppingAReplicaWithAFullDiskQueueDoesNotBlockTheMessagesOfOtherGroups() {
    for (int count = 0; count < TestLogManagers.QUEUE_CAPACITY; count++) {
      appendEntry();
    }

    manager.shutdown();

    assertThat(CompletableFuture.runAsync(() -> {}, networkScheduler)).succeedsWithin(TIMEOUT);
  }

  @Test
  void wakesAReplicatorOnTheNetworkScheduler() {
    Thread expected = CompletableFuture.supplyAsync(Thread::currentThread, networkScheduler).join();
    var actual = new CompletableFuture<Thread>();
    manager.wait(0, (_, _) -> actual.complete(Thread.currentThread()), this);

    appendEntry();

    assertThat(actual).succeedsWithin(TIMEOUT).isSameAs(expected);
  }

  private void appendEntry() {
    var entry = new LogEntry(EntryType.ENTRY_TYPE_NO_OP);
    entry.setId(new LogId(0, 1));
    manager.appendEntries(
        new ArrayList<>(List.of(entry)),
        new LogManager.StableClosure() {
          @Override
          public void run(Status status) {}
        });
  }
}

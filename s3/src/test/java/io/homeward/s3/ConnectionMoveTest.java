package io.homeward.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.reflect.Reflection;
import io.homeward.common.EventLoops;
import io.homeward.objectapi.ObjectStore;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Connections that change their event loop between requests. */
class ConnectionMoveTest {
  private static final int LOOP_COUNT = 4;

  @RegisterExtension final TestServer backend = new TestServer();

  private final EventLoops loops = new EventLoops("move-test", LOOP_COUNT);
  private final SimpleMeterRegistry meters = new SimpleMeterRegistry();
  private final List<Integer> listingLoopIndexes = new CopyOnWriteArrayList<>();
  private final List<Integer> uploadLoopIndexes = new CopyOnWriteArrayList<>();
  private final List<Integer> readLoopIndexes = new CopyOnWriteArrayList<>();
  private final Set<String> callsOnWrongThread = ConcurrentHashMap.newKeySet();
  private final S3Server server =
      new S3Server(
          S3Settings.DEFAULTS,
          loops,
          IntStream.range(0, LOOP_COUNT).mapToObj(this::createStore).toList(),
          meters);
  private final int port = server.bind(TestServer.ANY_PORT).getPort();

  @AfterEach
  void closeServer() {
    server.close();
    waitForConnectionCount(0);
    loops.close();
    assertThat(callsOnWrongThread).isEmpty();
  }

  @Test
  void gathersSmallAndLargeUploadsOnSeparateLoops() throws IOException {
    // Before the first sample of the load, or on an idle machine, the first loop has every slot.
    TestServer.waitUntil(() -> assertThat(uploadOnNewConnections(1000)).containsOnly(0));

    assertThat(uploadOnNewConnections(2 << 20)).containsOnly(1);
  }

  @Test
  void spreadsConcurrentLargeUploads() throws IOException {
    byte[] body = new byte[2 << 20];
    List<RawConnection> connections = new ArrayList<>();
    while (connections.size() < 6) {
      connections.add(new RawConnection(port));
      connections.getLast().write(createPut().setBody(body).encodeHead());
      TestServer.waitUntil(() -> assertThat(uploadLoopIndexes).hasSameSizeAs(connections));
    }
    for (RawConnection connection : connections) {
      try (connection) {
        connection.write(body);
        connection.readResponse().assertStatus(200);
      }
    }

    assertThat(uploadLoopIndexes).containsExactly(1, 2, 3, 1, 2, 3);
  }

  @Test
  void keepsListingsOffTheLoopOfSmallUploads() throws IOException {
    for (int i = 0; i < 2 * LOOP_COUNT; i++) {
      try (var connection = new RawConnection(port)) {
        connection.write(new RawRequest("GET", "/clips?list-type=2", port).encode());
        connection.readResponse().assertStatus(200);
      }
    }

    assertThat(listingLoopIndexes).containsOnly(1, 2, 3);
  }

  @Test
  void gathersReadsThatFollowSmallResponses() {
    backend.store.putObject("k", new byte[1000]);

    TestServer.waitUntil(() -> assertThat(listLoopsOfSecondReads()).containsOnly(1));
  }

  @Test
  void spreadsReadsThatFollowLargeResponsesButAvoidsTheFirstLoop() throws IOException {
    backend.store.putObject("k", new byte[1 << 20]);

    assertThat(listLoopsOfSecondReads()).containsOnly(1, 2, 3);
  }

  @Test
  void acceptsAndServesConnectionsWhileTheFirstLoopIsBlocked() throws IOException {
    backend.store.putObject("k", new byte[1000]);
    var release = new CompletableFuture<Void>();
    loops.getScheduler(0).execute(release::join);
    try {
      for (int i = 0; i < 2 * LOOP_COUNT; i++) {
        try (var connection = new RawConnection(port)) {
          connection.write(new RawRequest("GET", "/clips/k", port).encode());
          connection.readResponse().assertStatus(200);
        }
      }
    } finally {
      release.complete(null);
    }
  }

  @Test
  void answersPipelinedRequestsInOrderWhileMoving() throws IOException {
    for (int i = 0; i < 2 * LOOP_COUNT; i++) {
      try (var connection = new RawConnection(port)) {
        byte[] requests = new byte[0];
        for (int round = 0; round < 20; round++) {
          requests =
              Bytes.concat(
                  requests,
                  createPut().setBody("body" + round).encode(),
                  new RawRequest("GET", "/clips/k", port).encode());
        }
        connection.write(requests);

        for (int round = 0; round < 20; round++) {
          connection.readResponse().assertStatus(200);
          assertThat(connection.readResponse().getText()).isEqualTo("body" + round);
        }
      }
    }
  }

  @Test
  void forgetsConnectionsThatCloseWhileMoving() throws IOException {
    for (int i = 0; i < 200; i++) {
      try (var connection = new RawConnection(port)) {
        connection.write(createPut().setBody(new byte[1000]).encode());
      }
    }

    waitForConnectionCount(0);
  }

  @Test
  void returnsAllMemoryOfClientsThatLeaveAtAnyStage() throws IOException {
    backend.store.putObject("large", new byte[2 << 20]);
    String padding = " ".repeat(20_000);
    List<RawRequest> requests =
        List.of(
            createPut().setBody(padding),
            createPut().setBody(new byte[300_000]),
            createPut().setHeader("x-amz-copy-source", "clips/large"),
            new RawRequest("PUT", "/clips/k?partNumber=1&uploadId=upload-0", port).setBody(padding),
            new RawRequest("POST", "/clips/k?uploadId=upload-0", port).setBody(padding),
            new RawRequest("POST", "/clips?delete", port).setChunkedBody(padding.substring(0, 500)),
            new RawRequest("POST", "/clips", port)
                .omitSignature()
                .setHeader("content-type", "multipart/form-data; boundary=b")
                .setBody(padding),
            new RawRequest("DELETE", "/clips/k", port),
            new RawRequest("GET", "/clips?list-type=2", port),
            new RawRequest("GET", "/clips/large", port));
    new RawRequest("POST", "/clips/k?uploads", port).send().assertStatus(200);

    for (RawRequest request : requests) {
      byte[] pipelined = Bytes.concat(request.encode(), request.encode());
      for (int percent = 2; percent <= 100; percent += 2) {
        try (var connection = new RawConnection(port)) {
          connection.write(Arrays.copyOf(pipelined, pipelined.length * percent / 100));
        }
      }
    }

    // Connections are accepted in order, so none is left in the backlog after this answer.
    new RawRequest("GET", "/", port).send().assertStatus(200);
    waitForConnectionCount(0);
    TestServer.waitUntil(
        () -> {
          assertThat(server.countBufferedBytes()).isZero();
          assertThat(backend.store.permitCount).hasValue(0);
        });
  }

  @Test
  void finishesMovedUploadAtShutdown() throws IOException {
    new RawConnection(port).close();
    try (var connection = new RawConnection(port)) {
      connection.write(createPut().setBody("abc").encodeHead());
      TestServer.waitUntil(() -> assertThat(uploadLoopIndexes).hasSize(1));
      var shutdown =
          CompletableFuture.runAsync(() -> server.shutDownGracefully(Duration.ofMinutes(1)));
      connection.write("abc");

      connection.readResponse().assertStatus(200);
      shutdown.join();
    }
  }

  private List<Integer> uploadOnNewConnections(int size) throws IOException {
    uploadLoopIndexes.clear();
    for (int i = 0; i < 2 * LOOP_COUNT; i++) {
      try (var connection = new RawConnection(port)) {
        connection.write(createPut().setBody(new byte[size]).encode());
        connection.readResponse().assertStatus(200);
      }
    }
    return uploadLoopIndexes;
  }

  private List<Integer> listLoopsOfSecondReads() throws IOException {
    List<Integer> loopIndexes = new ArrayList<>();
    for (int i = 0; i < 2 * LOOP_COUNT; i++) {
      try (var connection = new RawConnection(port)) {
        for (int round = 0; round < 2; round++) {
          connection.write(new RawRequest("GET", "/clips/k", port).encode());
          connection.readResponse().assertStatus(200);
        }
        loopIndexes.add(readLoopIndexes.getLast());
      }
    }
    return loopIndexes;
  }

  private RawRequest createPut() {
    return new RawRequest("PUT", "/clips/k", port);
  }

  private void waitForConnectionCount(int expectedCount) {
    TestServer.waitUntil(
        () ->
            assertThat(meters.get("homeward.s3.connections").gauge().value())
                .isEqualTo(expectedCount));
  }

  private ObjectStore createStore(int loopIndex) {
    return Reflection.newProxy(
        ObjectStore.class,
        (_, method, arguments) -> {
          if (!loops.getScheduler(loopIndex).isCurrentThread()) {
            callsOnWrongThread.add(method.getName());
          }
          if (method.getName().equals("beginObject")) {
            uploadLoopIndexes.add(loopIndex);
          } else if (method.getName().equals("listObjects")) {
            listingLoopIndexes.add(loopIndex);
          } else if (method.getName().equals("openObject")) {
            readLoopIndexes.add(loopIndex);
          }
          return method.invoke(backend.store, arguments);
        });
  }
}

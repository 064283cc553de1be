package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.common.Cancellable;
import io.homeward.common.Futures;
import io.homeward.objectapi.ByteSelection;
import io.homeward.objectapi.Digests;
import io.homeward.objectapi.ObjectReader;
import io.homeward.objectapi.ObjectStoreException;
import io.homeward.objectapi.ReadIntent;
import io.homeward.protocol.encryption.EncryptionKind;
import io.homeward.protocol.gateway.RelayAppendRequest;
import io.homeward.protocol.index.LookupResult;
import io.homeward.protocol.object.ChecksumAlgorithm;
import io.homeward.protocol.object.CompletedPart;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.PartInfo;
import io.homeward.protocol.object.UploadCompletion;
import io.homeward.protocol.object.UploadInfo;
import io.homeward.shard.leader.IndexSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Objects of several parts, each with its own keystream, or with none. */
class EncryptionSimulationTest {
  private static final int PART_BYTES = (5 << 20) + 7;
  private static final int MAX_ATTEMPT_COUNT = 200;

  private SimulatedCluster cluster;
  private int relayedChunkCount;

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void readsAndCopiesRangesAcrossPlaintextAndEncryptedPartsUnderFaults(long seed) {
    startWithoutEncryption(seed);
    List<byte[]> contents =
        List.of(
            createContent(PART_BYTES),
            createContent(PART_BYTES),
            createContent(PART_BYTES),
            createContent(33));
    byte[] content = Bytes.concat(contents.toArray(byte[][]::new));
    String uploadId = createUpload("source", content.length);
    PartInfo plaintextPart =
        retry(client -> client.putPart("source", uploadId, 2, contents.get(1)));
    cluster.restartWithEncryption(true);
    var faults = new FaultInjector(cluster, FaultInjector.Mix.ALL);
    Cancellable timer =
        cluster.timeline.scheduleRepeatedly(Duration.ofSeconds(2), faults::injectFault);
    List<PartInfo> parts = new ArrayList<>();
    for (int index = 0; index < contents.size(); index++) {
      int number = index + 1;
      parts.add(
          number == 2
              ? plaintextPart
              : retry(
                  client -> client.putPart("source", uploadId, number, contents.get(number - 1))));
    }

    ObjectInfo source = completeUpload("source", uploadId, parts);
    for (int index = 0; index < 8; index++) {
      int offset = cluster.random.nextInt(1, 4) * PART_BYTES - cluster.random.nextInt(2_000_000);
      int endOffset = Math.min(content.length, offset + cluster.random.nextInt(1, 6_000_000));
      byte[] expected = Arrays.copyOfRange(content, offset, endOffset);
      var range = new ByteSelection.Range(offset, endOffset - 1L);
      readObject("source", range, expected);
      assertThat(copyAsOnlyPart(range, "copy" + index, expected).getEncryption())
          .isEqualTo(EncryptionKind.ENCRYPTION_KIND_SERVER);
      readObject("copy" + index, new ByteSelection.All(), expected);
    }
    timer.cancel();
    cluster.timeline.runFor(FaultInjector.MAX_FAULT_DURATION.multipliedBy(3));

    assertThat(source.getEncryption()).isEqualTo(EncryptionKind.ENCRYPTION_KIND_NONE);
    assertThat(lookUp("source").getSecretRangesCount()).isEqualTo(3);
    assertThat(relayedChunkCount).isPositive();
    await(
        cluster.invariants.keystreams.checkStoredBytes(
            cluster.listProcesses().getFirst(), lookUp("source"), content));
  }

  private void startWithoutEncryption(long seed) {
    cluster = new SimulatedCluster(seed, RemovedFence.NONE);
    // Every upload must complete, so a new leader whose clock is minutes ahead must not expire it.
    cluster.indexSettings = IndexSettings.DEFAULTS;
    cluster.delayRules.add(
        message -> {
          if (message.body() instanceof RelayAppendRequest request && request.hasSource()) {
            relayedChunkCount++;
          }
          return Duration.ZERO;
        });
    cluster.restartWithEncryption(false);
  }

  private String createUpload(String key, int size) {
    var upload =
        UploadInfo.newBuilder()
            .setKey(key)
            .setMetadata(cluster.histories.startWrite(size).createMetadata())
            .build();
    return retry(client -> client.getStore().createUpload(client.createAccess(), upload))
        .getUploadId();
  }

  private ObjectInfo completeUpload(String key, String uploadId, List<PartInfo> parts) {
    var completion = UploadCompletion.newBuilder().setUploadId(uploadId);
    parts.forEach(
        part ->
            completion.addParts(
                CompletedPart.newBuilder()
                    .setPartNumber(part.getPartNumber())
                    .setMd5(part.getMd5())));
    return retry(
        client -> client.getStore().completeUpload(client.createAccess(), key, completion.build()));
  }

  private ObjectInfo copyAsOnlyPart(ByteSelection range, String key, byte[] expected) {
    String uploadId = createUpload(key, expected.length);
    PartInfo part =
        retry(
            client ->
                useReader(
                    client,
                    "source",
                    range,
                    ReadIntent.LOCATE,
                    reader ->
                        client
                            .getStore()
                            .copyPart(
                                reader,
                                client.createAccess(),
                                key,
                                uploadId,
                                1,
                                ChecksumAlgorithm.CHECKSUM_ALGORITHM_NONE)));
    assertThat(part.getMd5().toByteArray()).isEqualTo(Digests.MD5.create().digest(expected));
    return completeUpload(key, uploadId, List.of(part));
  }

  private void readObject(String key, ByteSelection selection, byte[] expected) {
    retry(
        client ->
            useReader(
                client,
                key,
                selection,
                ReadIntent.PREFETCH,
                reader -> client.readBytes(reader, expected, 0, expected.length)));
  }

  private static <T> CompletableFuture<T> useReader(
      CheckedClient client,
      String key,
      ByteSelection selection,
      ReadIntent intent,
      Function<ObjectReader, CompletableFuture<T>> action) {
    return client
        .getStore()
        .openObject(client.createAccess(), key, selection, intent)
        .thenCompose(reader -> action.apply(reader).whenComplete((_, _) -> reader.close()));
  }

  /** Repeats {@code request} at random gateways, until one neither refuses it nor crashes. */
  private <T> T retry(Function<CheckedClient, CompletableFuture<T>> request) {
    for (int attemptNumber = 0; attemptNumber < MAX_ATTEMPT_COUNT; attemptNumber++) {
      cluster.timeline.runFor(Duration.ofSeconds(1));
      if (cluster.listProcesses().isEmpty()) {
        continue;
      }
      SimulatedNode.NodeProcess process = cluster.choose(cluster.listProcesses());
      CompletableFuture<T> answer =
          Futures.sleep(process.scheduler(), Duration.ZERO)
              .thenCompose(_ -> CheckedClient.connect(cluster, process, TestMaps.BUCKET_NAME))
              .thenCompose(request);
      cluster.timeline.runUntil(
          () ->
              cluster.violations.throwIfAny()
                  || answer.isDone()
                  || !cluster.listProcesses().contains(process),
          Duration.ofMinutes(10));
      if (answer.isCompletedExceptionally()) {
        assertThat(answer.exceptionNow()).isInstanceOf(ObjectStoreException.class);
      } else if (answer.isDone()) {
        return answer.join();
      }
    }
    throw new AssertionError("A request failed %d times".formatted(MAX_ATTEMPT_COUNT));
  }

  private LookupResult lookUp(String key) {
    return cluster.invariants.lookUp(new KeyHistories.ObjectKey(TestMaps.BUCKET_ID, key));
  }

  private byte[] createContent(int length) {
    byte[] content = new byte[length];
    cluster.random.nextBytes(content);
    return content;
  }

  private <T> T await(CompletableFuture<T> future) {
    cluster.timeline.runUntil(
        () -> cluster.violations.throwIfAny() || future.isDone(), Duration.ofMinutes(1));
    return future.join();
  }
}

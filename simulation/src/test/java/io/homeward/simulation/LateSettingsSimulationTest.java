package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.gateway.common.GatewaySettings;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.ByteSelection;
import io.homeward.objectapi.ObjectStoreException.Reason;
import io.homeward.objectapi.RequestedEncryption;
import io.homeward.objectapi.UploadSink;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.encryption.EncryptionKind;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.Requester;
import io.homeward.protocol.index.ShardRequest;
import io.homeward.protocol.index.ShardResponse;
import io.homeward.protocol.object.Checksum;
import io.homeward.protocol.object.CompletedPart;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.PartInfo;
import io.homeward.protocol.object.UploadCompletion;
import io.homeward.protocol.object.UploadInfo;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.protocol.storage.ReadRequest;
import io.homeward.testkit.SimulatedNetwork.Message;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway hears of a bucket's new settings only once a shard has refused its write. */
class LateSettingsSimulationTest {
  private static final RequestedEncryption CUSTOMER_KEY =
      RequestedEncryption.forCustomerKey(ByteString.copyFrom(new byte[32]));

  /** Its gateways do not encrypt by default. */
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1,
          RemovedFence.NONE,
          /* hasMixedDeadlines= */ true,
          FeatureVersion.LATEST,
          SimulatedCluster.Layout.TWO_REGIONS);

  private CheckedClient client;
  private boolean isMapHeldBack;

  @BeforeEach
  void connectClient() {
    cluster.timeline.runFor(Duration.ofSeconds(5));
    client =
        cluster.await(
            CheckedClient.connect(
                cluster, cluster.nodes.getLast().findProcess(), TestMaps.BUCKET_NAME));
    cluster.dropRules.add(this::holdsBackMap);
    isMapHeldBack = true;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1000, 3_000_000})
  void encryptsObject(int size) {
    requireEncryption();

    assertThat(cluster.await(putObject(client.createAccess(), size)).getEncryption())
        .isEqualTo(EncryptionKind.ENCRYPTION_KIND_SERVER);
    cluster.await(client.readObject("key", new ByteSelection.All()));
  }

  @Test
  void encryptsPart() {
    String uploadId = cluster.await(createUpload(client.createAccess())).getUploadId();
    requireEncryption();

    PartInfo part = cluster.await(client.putPart("key", uploadId, 1, new byte[1000]));

    assertThat(part.getEncryption()).isEqualTo(EncryptionKind.ENCRYPTION_KIND_SERVER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesBlockedCustomerKey(boolean isMultipart) {
    requireEncryption();
    BucketAccess access = client.createAccess().withEncryption(CUSTOMER_KEY);

    CompletableFuture<?> write = isMultipart ? createUpload(access) : putObject(access, 1000);

    Throwable failure = cluster.await(write.handle((_, thrown) -> thrown));
    assertThat(failure).matches(each -> CheckedClient.hasReason(each, Reason.ACCESS_DENIED));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shipsHomeFirst(boolean isEncrypted) {
    cluster.invariants.keystreams.mayMoveUploads = true;
    cluster.await(
        cluster.listProcesses().getFirst().buckets().setShipHomeFirst(TestMaps.BUCKET_NAME, true));
    assertThat(getCachedBucket().getShipHomeFirst()).isFalse();
    var encryption = isEncrypted ? RequestedEncryption.SERVER : RequestedEncryption.DEFAULT;

    cluster.await(putObject(client.createAccess().withEncryption(encryption), 3_000_000));
    cluster.listNodes(SimulatedCluster.NEARBY_REGION).forEach(SimulatedNode::crash);

    CheckedClient reader =
        cluster.await(
            CheckedClient.connect(
                cluster, cluster.listProcesses().getFirst(), TestMaps.BUCKET_NAME));
    cluster.await(reader.readObject("key", new ByteSelection.All()));
  }

  @Test
  void shipsEarlierPartsHomeBeforeTheirCompletion() {
    isMapHeldBack = false;
    ClientWrite write = cluster.histories.startWrite(3_000_000);
    var upload = UploadInfo.newBuilder().setKey("key").setMetadata(write.createMetadata()).build();
    String uploadId =
        cluster.await(client.getStore().createUpload(client.createAccess(), upload)).getUploadId();
    // The copy home starts only well after the completion has arrived.
    long copyNanos = cluster.timeline.getNanoTime() + Duration.ofSeconds(15).toNanos();
    cluster.dropRules.add(
        message ->
            message.body() instanceof ReadRequest && cluster.timeline.getNanoTime() < copyNanos);
    PartInfo part = cluster.await(client.putPart("key", uploadId, 1, write.createContent()));
    cluster.await(
        cluster.listProcesses().getFirst().buckets().setShipHomeFirst(TestMaps.BUCKET_NAME, true));
    UploadCompletion completion =
        UploadCompletion.newBuilder()
            .setUploadId(uploadId)
            .addParts(CompletedPart.newBuilder().setPartNumber(1).setMd5(part.getMd5()))
            .build();

    cluster.await(client.getStore().completeUpload(client.createAccess(), "key", completion));
    cluster.listNodes(SimulatedCluster.NEARBY_REGION).forEach(SimulatedNode::crash);
    cluster.dropRules.clear();

    CheckedClient reader =
        cluster.await(
            CheckedClient.connect(
                cluster, cluster.listProcesses().getFirst(), TestMaps.BUCKET_NAME));
    cluster.await(reader.readObject("key", new ByteSelection.All()));
  }

  @Test
  void completionSealsTheOpenExtentOfAnEarlierPart() {
    isMapHeldBack = false;
    SimulatedNode.NodeProcess process = cluster.nodes.getLast().findProcess();
    cluster.await(process.buckets().createBucket("other", ""));
    CheckedClient other = cluster.await(CheckedClient.connect(cluster, process, "other"));
    ClientWrite write = cluster.histories.startWrite(10_000);
    var upload = UploadInfo.newBuilder().setKey("key").setMetadata(write.createMetadata()).build();
    String uploadId =
        cluster.await(client.getStore().createUpload(client.createAccess(), upload)).getUploadId();
    PartInfo part = cluster.await(client.putPart("key", uploadId, 1, write.createContent()));
    long endNanos =
        cluster.timeline.getNanoTime()
            + GatewaySettings.DEFAULTS.maxExtentAge().dividedBy(3).toNanos();
    UploadCompletion completion =
        UploadCompletion.newBuilder()
            .setUploadId(uploadId)
            .addParts(CompletedPart.newBuilder().setPartNumber(1).setMd5(part.getMd5()))
            .build();

    CompletableFuture<?> result =
        process
            .buckets()
            .setShipHomeFirst(TestMaps.BUCKET_NAME, true)
            .thenCompose(
                _ -> client.getStore().completeUpload(client.createAccess(), "key", completion));
    while (cluster.timeline.getNanoTime() < endNanos) {
      cluster.await(
          other.putObject("busy", 10_000, WriteCondition.getDefaultInstance(), Duration.ZERO));
      cluster.timeline.runFor(Duration.ofMillis(200));
    }

    assertThat(result).isCompleted();
  }

  @Test
  void acceptsWriteThatTheSettingsWouldNotChange() {
    requireEncryption();

    cluster.await(putObject(client.createAccess().withEncryption(RequestedEncryption.SERVER), 10));

    assertThat(isMapHeldBack).isTrue();
  }

  @Test
  void namesTheRequesterOnceTheBucketHasRules() {
    cluster.await(new EventWorkload(cluster).subscribe());
    assertThat(getCachedBucket().getSettings().getNotificationRulesList()).isEmpty();
    var requester = Requester.newBuilder().setAccessKeyId("uploader").build();
    List<Requester> sentRequesters = new ArrayList<>();
    cluster.dropRules.add(
        message -> {
          if (message.body() instanceof ShardRequest request && request.getCommand().hasWrite()) {
            sentRequesters.add(request.getCommand().getWrite().getRequester());
          }
          return false;
        });

    cluster.await(
        putObject(
            client
                .createAccess()
                .withRequester(
                    bucket ->
                        bucket.getSettings().getNotificationRulesCount() > 0
                            ? requester
                            : Requester.getDefaultInstance()),
            10));

    assertThat(sentRequesters).endsWith(requester);
  }

  private void requireEncryption() {
    cluster.await(
        cluster
            .listProcesses()
            .getFirst()
            .buckets()
            .changeSettings(
                TestMaps.BUCKET_NAME,
                settings -> settings.getEncryptionBuilder().setBlocksCustomerKeys(true)));
    assertThat(getCachedBucket().getSettings().hasEncryption()).isFalse();
  }

  private Bucket getCachedBucket() {
    return client.getStore().findCachedBucket(TestMaps.BUCKET_NAME).orElseThrow();
  }

  private boolean holdsBackMap(Message message) {
    if (message.body() instanceof ShardResponse response
        && response.getCommandResult().getStatus() == IndexStatus.INDEX_STATUS_STALE_MAP) {
      isMapHeldBack = false;
    }
    return isMapHeldBack
        && message.targetNodeId() == cluster.nodes.size()
        && message.methodName().startsWith("cluster.");
  }

  private CompletableFuture<UploadInfo> createUpload(BucketAccess access) {
    return client.getStore().createUpload(access, UploadInfo.newBuilder().setKey("key").build());
  }

  private CompletableFuture<ObjectInfo> putObject(BucketAccess access, int size) {
    ClientWrite write = cluster.histories.startWrite(size);
    UploadSink<ObjectInfo> sink =
        cluster.await(
            client
                .getStore()
                .beginObject(
                    access,
                    "key",
                    size,
                    write.createMetadata(),
                    WriteCondition.getDefaultInstance()));
    return sink.write(Unpooled.wrappedBuffer(write.createContent()))
        .thenCompose(
            _ -> sink.commit(ByteString.copyFrom(new byte[16]), Checksum.getDefaultInstance()));
  }
}

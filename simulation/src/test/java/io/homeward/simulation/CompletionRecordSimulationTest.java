package io.homeward.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.objectapi.ByteSelection;
import io.homeward.objectapi.ObjectStoreException.Reason;
import io.homeward.operations.erase.ErasureRun;
import io.homeward.protocol.cluster.VersioningState;
import io.homeward.protocol.object.CompletedPart;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.ObjectMetadata;
import io.homeward.protocol.object.PartInfo;
import io.homeward.protocol.object.UploadCompletion;
import io.homeward.protocol.object.UploadInfo;
import io.homeward.storage.StorageMethods;
import io.homeward.testkit.KnownBug;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The rows from which the index answers a repeated completion of a multipart upload. */
class CompletionRecordSimulationTest {
  private static final String KEY = "multipart-object";
  private static final String TAG_VALUE = "owner@example.com";

  private final SimulatedCluster cluster = SimulatedCluster.createThreeHomes(FeatureVersion.LATEST);
  private final StandbyOperator operator = new StandbyOperator(cluster, TestMaps.BUCKET_NAME);
  private UploadCompletion completion;
  private ObjectInfo completedObject;

  @BeforeEach
  void uploadTaggedObject() {
    cluster.timeline.runUntil(cluster::isMapSpread, Duration.ofMinutes(1));
    CheckedClient client = operator.connect("sin");
    ClientWrite write = cluster.histories.startWrite(5000);
    ObjectMetadata.Builder metadata = write.createMetadata().toBuilder();
    metadata.addTagsBuilder().setKey("owner").setValue(TAG_VALUE);
    var upload = UploadInfo.newBuilder().setKey(KEY).setMetadata(metadata).build();
    String uploadId =
        cluster.await(client.getStore().createUpload(client.createAccess(), upload)).getUploadId();
    PartInfo part = cluster.await(client.putPart(KEY, uploadId, 1, write.createContent()));
    completion =
        UploadCompletion.newBuilder()
            .setUploadId(uploadId)
            .addParts(CompletedPart.newBuilder().setPartNumber(1).setMd5(part.getMd5()))
            .build();
    completedObject = cluster.await(completeUpload());
  }

  @Test
  void erasesTheTagsOfADeletedObject() {
    eraseObject();

    assertThat(cluster.invariants.hasRowContaining(TAG_VALUE.getBytes(UTF_8)))
        .as("a row has the tag of the erased object")
        .isFalse();
  }

  @Test
  void erasesTheDigestOfADeletedObject() {
    ByteString digest = completedObject.getMd5();
    assertThat(digest).isNotEmpty();

    eraseObject();

    assertThat(cluster.invariants.hasRowContaining(digest.toByteArray()))
        .as("a row has the digest of the erased object")
        .isFalse();
  }

  @Test
  void answersARepeatedCompletionAfterAPlannedFailover() {
    cluster.await(operator.addStandby("fra"));
    operator.waitForCatchUp();
    assertThat(cluster.await(completeUpload()).getMd5()).isEqualTo(completedObject.getMd5());
    cluster.await(operator.failOver("fra"));
    cluster.await(operator.connect("fra").readObject(KEY, new ByteSelection.All()));

    CompletableFuture<ObjectInfo> repeat = completeUpload();

    boolean isNoSuchUpload =
        cluster.await(
            repeat.handle(
                (_, failure) ->
                    failure != null && CheckedClient.hasReason(failure, Reason.NO_SUCH_UPLOAD)));
    assertThat(isNoSuchUpload).as("NoSuchUpload for the repeated completion").isFalse();
    assertThat(repeat.join().getMd5()).isEqualTo(completedObject.getMd5());
  }

  @Test
  @KnownBug(failureMessage = "NoSuchUpload for a replaced object")
  void answersARepeatedCompletionOfAReplacedObjectAfterAPlannedFailover() {
    cluster.await(operator.putObject("sin", KEY));
    cluster.await(operator.addStandby("fra"));
    operator.waitForCatchUp();
    assertThat(cluster.await(completeUpload()).getMd5()).isEqualTo(completedObject.getMd5());
    cluster.await(operator.failOver("fra"));

    Throwable failure = cluster.await(completeUpload().handle((_, thrown) -> thrown));

    assertThat(failure).as("NoSuchUpload for a replaced object").isNull();
  }

  @Test
  void refusesARepeatedCompletionUntilItsBytesHaveLeftTheFormerHome() {
    cluster.invariants.isBucketMoving = true;
    cluster.dropRules.add(
        message -> message.isRequest() && message.methodName().equals(StorageMethods.READ.name()));
    cluster.await(operator.addStandby("fra"));
    cluster.timeline.runFor(Duration.ofSeconds(20));
    cluster.dropRules.add(cluster.createIsolation("sin"));
    operator.forceFailover();
    CheckedClient client = operator.connect("fra");

    assertThatThrownBy(
            () ->
                cluster.await(
                    client.getStore().completeUpload(client.createAccess(), KEY, completion)))
        .matches(failure -> CheckedClient.hasReason(failure, Reason.UNAVAILABLE));

    cluster.dropRules.clear();
    cluster.timeline.runFor(Duration.ofMinutes(2));
    assertThat(cluster.await(completeUpload()).getMd5()).isEqualTo(completedObject.getMd5());
  }

  @Test
  void answersOnlyTheSameCompletionOfANoncurrentVersionAfterAMove() {
    cluster.invariants.isBucketMoving = true;
    cluster.await(
        operator
            .getProcess("sin")
            .buckets()
            .changeSettings(
                TestMaps.BUCKET_NAME,
                settings -> settings.setVersioning(VersioningState.VERSIONING_STATE_ENABLED)));
    cluster.await(operator.putObject("sin", KEY));
    cluster.await(operator.addStandby("fra"));
    operator.waitForCatchUp();
    cluster.await(operator.moveBucket("fra"));

    assertThat(cluster.await(completeUpload()).getVersion())
        .isEqualTo(completedObject.getVersion());

    completion =
        completion.toBuilder()
            .setParts(0, completion.getParts(0).toBuilder().setPartNumber(2))
            .build();
    assertThatThrownBy(() -> cluster.await(completeUpload()))
        .matches(failure -> CheckedClient.hasReason(failure, Reason.NO_SUCH_UPLOAD));
  }

  private CompletableFuture<ObjectInfo> completeUpload() {
    CheckedClient client = operator.connect("sin");
    return client.getStore().completeUpload(client.createAccess(), KEY, completion);
  }

  /** The delete uses another gateway, so its result does not replace that of the completion. */
  private void eraseObject() {
    cluster.await(operator.connect("fra").deleteObject(KEY));
    SimulatedNode.NodeProcess process = operator.getProcess("sin");
    var erasure = new ErasureRun(process.rpc(), process.router(), "erasure");
    assertThat(cluster.await(erasure.eraseAll()).isComplete()).isTrue();
    assertThat(cluster.invariants.hasRowContaining(KEY.getBytes(UTF_8))).isFalse();
  }
}

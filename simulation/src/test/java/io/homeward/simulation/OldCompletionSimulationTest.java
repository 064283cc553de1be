package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.objectapi.ObjectStoreException.Reason;
import io.homeward.protocol.object.CompletedPart;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.PartInfo;
import io.homeward.protocol.object.UploadCompletion;
import io.homeward.protocol.object.UploadInfo;
import io.homeward.testkit.KnownBug;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A completion from feature version 4 is repeated after a failover. */
class OldCompletionSimulationTest {
  private static final String KEY = "multipart-object";

  private final SimulatedCluster cluster = SimulatedCluster.createThreeHomes(FeatureVersion.V4);
  private final StandbyOperator operator = new StandbyOperator(cluster, TestMaps.BUCKET_NAME);
  private final HeldUpgrade upgrade = new HeldUpgrade(cluster);
  private UploadCompletion completion;
  private UploadCompletion unsentCompletion;
  private long version;

  @BeforeEach
  void completeOneOfTwoEqualUploads() {
    cluster.timeline.runUntil(cluster::isMapSpread, Duration.ofMinutes(1));
    cluster.await(operator.addStandby("fra"));
    operator.waitForCatchUp();
    ClientWrite write = cluster.histories.startWrite(5000);
    unsentCompletion = uploadPart(write);
    completion = uploadPart(write);
    version = cluster.await(completeUpload(completion)).getVersion();
    operator.waitForCatchUp();
  }

  @Test
  void answersOnlyTheCompletedUploadIfTheFailoverFollowsTheRise() {
    upgrade.release();
    cluster.timeline.runUntil(upgrade::hasRisen, Duration.ofMinutes(1));
    cluster.timeline.runFor(Duration.ofSeconds(32));
    operator.waitForEqualCopy();

    cluster.await(operator.failOver("fra"));

    assertRepetitionSucceeds();
    assertThatThrownBy(() -> cluster.await(completeUpload(unsentCompletion)))
        .matches(failure -> CheckedClient.hasReason(failure, Reason.NO_SUCH_UPLOAD));
  }

  @Test
  @KnownBug(failureMessage = "version of the repeated completion")
  void answersIfTheFailoverPrecedesTheRise() {
    cluster.await(operator.failOver("fra"));

    assertRepetitionSucceeds();
  }

  private void assertRepetitionSucceeds() {
    ObjectInfo repeated =
        cluster.await(
            completeUpload(completion)
                .exceptionally(
                    failure -> {
                      assertThat(CheckedClient.hasReason(failure, Reason.NO_SUCH_UPLOAD))
                          .as("failure=%s is NoSuchUpload", failure)
                          .isTrue();
                      return ObjectInfo.getDefaultInstance();
                    }));
    assertThat(repeated.getVersion()).as("version of the repeated completion").isEqualTo(version);
  }

  private UploadCompletion uploadPart(ClientWrite write) {
    CheckedClient client = operator.connect("sin");
    var upload = UploadInfo.newBuilder().setKey(KEY).setMetadata(write.createMetadata()).build();
    String uploadId =
        cluster.await(client.getStore().createUpload(client.createAccess(), upload)).getUploadId();
    PartInfo part = cluster.await(client.putPart(KEY, uploadId, 1, write.createContent()));
    return UploadCompletion.newBuilder()
        .setUploadId(uploadId)
        .addParts(CompletedPart.newBuilder().setPartNumber(1).setMd5(part.getMd5()))
        .build();
  }

  private CompletableFuture<ObjectInfo> completeUpload(UploadCompletion request) {
    CheckedClient client = operator.connect("sin");
    return client.getStore().completeUpload(client.createAccess(), KEY, request);
  }
}

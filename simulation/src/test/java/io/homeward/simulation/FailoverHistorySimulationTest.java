package io.homeward.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.cluster.view.BucketLease;
import io.homeward.cluster.view.FeatureVersion;
import io.homeward.cluster.view.Revocations;
import io.homeward.cluster.view.StandbyState;
import io.homeward.cluster.view.Standbys;
import io.homeward.gateway.encryption.MasterKeys;
import io.homeward.operations.MasterKeyScan;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.RegionState;
import io.homeward.protocol.encryption.MasterKeyIds;
import io.homeward.protocol.index.LookupRequest;
import io.homeward.protocol.index.StandbyCommand;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.PartInfo;
import io.homeward.protocol.object.UploadCompletion;
import io.homeward.protocol.object.UploadInfo;
import io.homeward.protocol.object.WriteCondition;
import io.homeward.shard.api.BucketRef;
import io.homeward.shard.client.ShardedIndexClient;
import io.homeward.shard.client.standby.VersionTransfer;
import io.homeward.shard.state.DeletionTombstones;
import io.homeward.shard.state.StoredVersion;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A failover follows other failovers, resumes or removals. */
class FailoverHistorySimulationTest {
  private final SimulatedCluster cluster = SimulatedCluster.createThreeHomes(FeatureVersion.LATEST);
  private final StandbyOperator operator = new StandbyOperator(cluster, TestMaps.BUCKET_NAME);

  @BeforeEach
  void addStandby() {
    cluster.timeline.runUntil(cluster::isMapSpread, Duration.ofMinutes(1));
    cluster.invariants.isBucketMoving = true;
    cluster.invariants.keystreams.mayMoveUploads = true;
    await(operator.putObject("sin", "key"));
    addStandby(operator, "fra");
  }

  @Test
  void keepsALaterWriteAfterAnotherBucketWasForcedIntoTheFormerHome() {
    var other = new StandbyOperator(cluster, TestMaps.BUCKET_NAME + "-usw");
    // Its numbers exceed those of the first bucket's last change.
    operator.cutPower("usw");
    addStandby(other, "sin");
    cluster.dropRules.add(cluster.createIsolation("usw"));
    other.forceFailover();
    healAndWait();

    assertLaterWriteSurvivesRecovery();
  }

  @Test
  void keepsALaterWriteAfterManyResumesOfAQuietPrimary() {
    IntStream.range(0, 24).forEach(_ -> operator.cutPower("sin"));
    cluster.waitUntil("the spread of the map", cluster::isMapSpread);

    assertLaterWriteSurvivesRecovery();
  }

  @Test
  void raisesTheNumbersOnceForAllBucketsOfALostHome() {
    await(operator.getProcess("sin").buckets().createBucket("second", "sin"));
    var second = new StandbyOperator(cluster, "second");
    addStandby(second, "fra");
    cluster.dropRules.add(cluster.createIsolation("sin"));

    operator.forceFailover();
    second.forceFailover();

    assertThat(second.getPrimary().getSettings().getMinimumNumber()).isLessThan(1L << 52);
  }

  @Test
  void refusesAForcedFailoverWhoseNumbersWouldOverflow() {
    changeSettings(settings -> settings.setMinimumNumber(Long.MAX_VALUE - (1L << 50)));

    assertThatThrownBy(() -> await(operator.requestForcedFailover()))
        .hasMessageContaining("have used up the version numbers");
  }

  @Test
  void neitherRecoversNorKeepsAWriteWhoseNumberALaterOneMayHave() {
    cluster.dropRules.add(cluster.createIsolation("sin"));
    await(operator.putObject("sin", "key"));
    long lostNumber = listVersions().getFirst().number();
    operator.forceFailover();
    long formerId = operator.getPrimary().getSettings().getStandby().getId();
    // As release 0.4.0 may have left it.
    changeSettings(
        settings -> {
          var abandonment = settings.getStandbyBuilder().getAbandonmentBuilder();
          var subscriber = abandonment.getSubscriber();
          abandonment.clear().setSubscriber(subscriber);
          settings.setMinimumNumber(lostNumber);
        });
    healAndWait();

    assertThat(readLostWrites(/* recovers= */ true)).containsExactly("key CONFLICT");
    await(operator.getProcess("fra").standbys().resyncStandby(TestMaps.BUCKET_NAME, true));
    operator.waitForEqualCopy();
    assertThat(operator.getPrimary().getSettings().getStandby().getId()).isNotEqualTo(formerId);
  }

  @Test
  void keepsTheFormerPrimaryOfAnEarlierReleaseWhileItsSuccessorLacksBytes() {
    cluster.dropRules.add(cluster.createIsolation("sin"));
    operator.forceFailover();
    changeSettings(
        settings -> settings.getStandbyBuilder().getAbandonmentBuilder().clearHasDisjointNumbers());
    healAndWait();
    cluster.listNodes("fra").forEach(node -> cluster.damagedNodeIds.add(node.self.getId()));
    operator.resumeHome("fra", SimulatedNode.DiskState.EMPTY, Map.of());
    cluster.timeline.runFor(Duration.ofMinutes(1));

    assertThatThrownBy(
            () ->
                await(
                    operator
                        .getProcess("fra")
                        .standbys()
                        .resyncStandby(TestMaps.BUCKET_NAME, true)))
        .hasMessageContaining("it has lost the bytes of keys=[key]");
  }

  @Test
  void findsAStandbyThatNeedsAMissingMasterKey() {
    assertThat(operator.getPrimary().getSettings().getStandby().getSharesMasterKeys()).isTrue();
    await(checkMasterKeysOfStandby());
    cluster.masterKeys = new MasterKeys(List.of(ByteString.copyFrom(new byte[32])));
    operator.cutPower("usw");
    await(operator.putObject("usw", "protected"));
    operator.waitForCatchUp();

    assertThatThrownBy(() -> await(checkMasterKeysOfStandby()))
        .hasMessageContaining("1 versions in the standby");
  }

  @Test
  void keepsAStandbyWithPartsThatThePrimaryLacks() {
    cluster.dropRules.add(cluster.createIsolation("sin"));
    long version = uploadOnePart("parts").getVersion();
    operator.forceFailover();
    healAndWait();
    // As if the last batch before the failover had ended ahead of this part.
    SimulatedNode.NodeProcess process = operator.getProcess("fra");
    var transfer =
        new VersionTransfer(
            process.router(),
            process.sources().catalog(),
            Standbys.getStandby(operator.getPrimary()),
            operator.getPrimary(),
            updates -> {
              var command = StandbyCommand.newBuilder();
              command
                  .getRecoveryBuilder()
                  .addAllUpdates(updates)
                  .getUpdatesBuilder(0)
                  .getVersionsBuilder(0)
                  .clearParts();
              return command;
            });
    await(transfer.transferVersions(List.of(VersionTransfer.createRange("parts", version))));
    await(process.standbys().resyncStandby(TestMaps.BUCKET_NAME, true));
    operator.waitForCatchUp();

    assertThatThrownBy(() -> await(operator.removeStandby()))
        .hasMessageContaining("key=parts without bytes");
  }

  @Test
  void callsNoWriteADeletionThatARestoredFormerPrimaryLacks() {
    Map<Integer, Integer> commitCounts = operator.countCommits("sin");
    await(operator.putObject("sin", "since the backup"));
    operator.waitForCatchUp();
    cluster.listNodes("sin").forEach(SimulatedNode::crash);
    operator.forceFailover();

    operator.resumeHome("sin", SimulatedNode.DiskState.CURRENT, commitCounts);
    healAndWait();

    assertThat(readLostWrites(/* recovers= */ false)).containsExactly("since the backup UNKNOWN");
  }

  @Test
  void listsADeletionAfterAPowerCutOfTheFormerPrimary() {
    cluster.dropRules.add(cluster.createIsolation("sin"));
    await(operator.connect("sin").deleteObject("key"));
    operator.forceFailover();

    operator.cutPower("sin");
    healAndWait();

    assertThat(readLostWrites(/* recovers= */ false)).containsExactly("key DELETION");
  }

  @Test
  void recoversNoKeyThatAClientHasDeletedSince() {
    cluster.dropRules.add(cluster.createIsolation("sin"));
    List.of("key", "absent", "kept").forEach(key -> await(operator.putObject("sin", key)));
    operator.forceFailover();
    CheckedClient client = operator.connect("fra");
    await(client.deleteObject("key"));
    await(
        client
            .getStore()
            .deleteObject(client.createAccess(), "absent", WriteCondition.getDefaultInstance()));
    healAndWait();

    assertThat(readLostWrites(/* recovers= */ true))
        .containsExactlyInAnyOrder("key SUPERSEDED", "absent SUPERSEDED", "kept RECOVERED");
    assertThat(listVersions()).map(version -> version.key().getKey()).containsExactly("kept");

    cluster.waitUntil(
        "the awaited bytes",
        () -> await(operator.inspectStandby()).findPrimaryAwaitedByteCount().orElseThrow() == 0);
    assertThat(hasTombstones()).isTrue();
    await(operator.getProcess("fra").standbys().resyncStandby(TestMaps.BUCKET_NAME, true));
    cluster.waitUntil("the deletion of the tombstones", () -> !hasTombstones());
  }

  @Test
  void refusesAResyncWhileThePrimaryIsAway() {
    cluster.dropRules.add(cluster.createIsolation("sin"));
    cluster.timeline.runFor(Duration.ofSeconds(5));

    assertThatThrownBy(
            () ->
                await(
                    operator
                        .getProcess("fra")
                        .standbys()
                        .resyncStandby(TestMaps.BUCKET_NAME, false)))
        .hasMessageContaining("the primary does not answer");
  }

  @Test
  void waitsForTheLeaseOfAHomeThatWasRemovedButStillRuns() {
    Bucket former = operator.getPrimary();
    cluster.dropRules.add(cluster.createIsolation("sin"));
    cluster.timeline.runFor(Duration.ofSeconds(12));
    await(
        operator
            .getProcess("fra")
            .member()
            .getTopology()
            .setRegionState("sin", RegionState.REGION_STATE_LOST));

    operator.forceFailover();

    assertThat(cluster.listNodes("sin"))
        .noneMatch(node -> BucketLease.isHeld(node.findProcess().view(), former.getId()));
  }

  @Test
  void keepsTheRecordOfAForcedFailoverBackToAFrozenFormerPrimary() {
    cluster.dropRules.add(cluster.createIsolation("sin"));
    operator.forceFailover();
    healAndWait();
    cluster.invariants.recordRegionLoss("fra");
    cluster.listNodes("fra").forEach(SimulatedNode::destroy);
    cluster.timeline.runFor(Duration.ofSeconds(20));
    await(
        operator
            .getProcess("usw")
            .member()
            .getTopology()
            .setRegionState("fra", RegionState.REGION_STATE_LOST));

    operator.forceFailover();
    cluster.timeline.runFor(Duration.ofSeconds(10));

    await(operator.readObject("usw", "key"));
    assertThat(operator.getPrimary().getSettings().getStandby())
        .matches(former -> former.getHomeRegion().equals("fra") && former.hasAbandonment());
  }

  @Test
  void refusesAMapFromBeforeAFailback() {
    Bucket outdated = operator.getPrimary();
    var reference =
        new BucketRef(
            outdated.getId(),
            "sin",
            cluster.getNewestSnapshot().getVersion(),
            Revocations.getPrincipalId(outdated),
            OptionalLong.empty());
    await(operator.failOver("fra"));
    operator.waitForCatchUp();
    await(operator.getProcess("fra").buckets().setPolicy(TestMaps.BUCKET_NAME, ""));
    await(operator.failOver("sin"));

    var index =
        new ShardedIndexClient(operator.getProcess("usw").router(), new CompositeMeterRegistry());
    assertThatThrownBy(
            () ->
                await(
                    index.lookUpObject(
                        reference, LookupRequest.newBuilder().setKey("key").build())))
        .hasMessageContaining("mapVersion=");
  }

  @Test
  void inheritsTheDatesOfDeletedObjectsFromAFastClock() {
    SimulatedNode.NodeProcess slowest =
        cluster.listProcesses().stream()
            .min(Comparator.comparingLong(process -> process.scheduler().getEpochMillis()))
            .orElseThrow();
    await(operator.putObject("sin", "key"));
    long deletedMillis =
        cluster.invariants.lookUp(listVersions().getFirst()).getInfo().getLastModifiedMillis();
    assertThat(deletedMillis).isGreaterThan(slowest.scheduler().getEpochMillis() + 20_000);
    await(operator.connect("sin").deleteObject("key"));

    Bucket promoted =
        await(
            slowest
                .failover()
                .failOver(
                    TestMaps.BUCKET_NAME,
                    operator.getPrimary().getSettings().getStandby().getId(),
                    /* isMove= */ false));

    assertThat(promoted.getMinimumDateMillis()).isGreaterThanOrEqualTo(deletedMillis);
  }

  private boolean hasTombstones() {
    return operator.countCommits("fra").keySet().stream()
        .map(cluster.consensus::getLatestState)
        .anyMatch(DeletionTombstones::hasRows);
  }

  private void assertLaterWriteSurvivesRecovery() {
    cluster.dropRules.add(cluster.createIsolation("sin"));
    await(operator.putObject("sin", "key"));
    operator.forceFailover();
    await(operator.putObject("fra", "key"));
    healAndWait();

    assertThat(readLostWrites(/* recovers= */ true)).containsExactly("key SUPERSEDED");
    await(operator.readObject("usw", "key"));
  }

  private void addStandby(StandbyOperator bucketOperator, String region) {
    await(bucketOperator.addStandby(region));
    cluster.invariants.standbys.forgetStandbys();
    bucketOperator.waitForCatchUp();
  }

  private CompletableFuture<Void> checkMasterKeysOfStandby() {
    return new MasterKeyScan(operator.getProcess("sin").router())
        .checkStandby(operator.getPrimary(), MasterKeyIds.getDefaultInstance());
  }

  private ObjectInfo uploadOnePart(String key) {
    CheckedClient client = operator.connect("sin");
    ClientWrite write = cluster.histories.startWrite(5000);
    var upload = UploadInfo.newBuilder().setKey(key).setMetadata(write.createMetadata()).build();
    String uploadId =
        await(client.getStore().createUpload(client.createAccess(), upload)).getUploadId();
    PartInfo part = await(client.putPart(key, uploadId, 1, write.createContent()));
    var completion = UploadCompletion.newBuilder().setUploadId(uploadId);
    completion.addPartsBuilder().setPartNumber(1).setMd5(part.getMd5());
    return await(client.getStore().completeUpload(client.createAccess(), key, completion.build()));
  }

  private void changeSettings(Consumer<BucketSettings.Builder> change) {
    await(operator.getProcess("fra").buckets().changeSettings(TestMaps.BUCKET_NAME, change));
  }

  private void healAndWait() {
    cluster.dropRules.clear();
    cluster.timeline.runFor(Duration.ofSeconds(20));
    cluster.waitUntil("the spread of the map", cluster::isMapSpread);
  }

  private List<String> readLostWrites(boolean recovers) {
    assertThat(await(operator.inspectStandby()).getState()).isEqualTo(StandbyState.FROZEN);
    return await(operator.readLostWrites(operator.getProcess("fra"), recovers));
  }

  private List<StoredVersion> listVersions() {
    return cluster.invariants.listVersions(operator.getPrimary().getId());
  }

  private <T> T await(CompletableFuture<T> future) {
    return cluster.await(future);
  }
}

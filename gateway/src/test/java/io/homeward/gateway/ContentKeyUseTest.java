package io.homeward.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.homeward.gateway.common.GatewaySettings;
import io.homeward.gateway.common.MemoryBudgets;
import io.homeward.gateway.encryption.ContentKeys;
import io.homeward.gateway.encryption.MasterKeys;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.ByteSelection;
import io.homeward.objectapi.ObjectStoreException.Reason;
import io.homeward.objectapi.ReadIntent;
import io.homeward.objectapi.RequestedEncryption;
import io.homeward.objectapi.UploadSink;
import io.homeward.protocol.encryption.SecretRange;
import io.homeward.protocol.index.PutObject;
import io.homeward.protocol.object.ObjectInfo;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A gateway that has a master key, and encrypts only on request. */
class ContentKeyUseTest {
  private static final ByteString KEY = ByteString.copyFromUtf8("k".repeat(32));

  private final GatewayFixture fixture =
      new GatewayFixture(
          GatewaySettings.DEFAULTS,
          MemoryBudgets.create(GatewaySettings.DEFAULTS),
          1,
          view ->
              new ContentKeys(view, /* encryptsByDefault= */ false, new MasterKeys(List.of(KEY))));
  private final byte[] content = fixture.createContent(1000);

  @Test
  void usesTheMasterKeyIfTheBucketRequiresEncryptionBeforeTheCommit() {
    UploadSink<ObjectInfo> sink =
        fixture.scheduler.await(fixture.beginUpload("key", content.length));
    fixture.scheduler.await(GatewayFixture.writeContent(sink, content));
    fixture.view.update(
        map -> map.getBucketsBuilder(0).getSettingsBuilder().getEncryptionBuilder());

    fixture.scheduler.await(GatewayFixture.commitContent(sink, content));

    assertThat(fixture.index.objects.get("key").getSecret().getMasterKeyId()).isNotZero();
    assertThat(fixture.getObject("key")).isEqualTo(content);
  }

  @Test
  void theEntityTagUnderACustomerKeyDependsOnThatKey() {
    ByteString entityTag = putWithCustomerKey(KEY).getMd5();

    assertThat(entityTag)
        .hasSize(16)
        .isNotEqualTo(GatewayFixture.computeMd5(content))
        .isNotEqualTo(putWithCustomerKey(ByteString.copyFrom(new byte[32])).getMd5())
        .isEqualTo(putWithCustomerKey(KEY).getMd5());
  }

  @Test
  void refusesAReadWhoseLastPageNeedsAMissingMasterKey() {
    BucketAccess access = fixture.getAccess().withEncryption(RequestedEncryption.SERVER);
    fixture.scheduler.await(fixture.startPut(access, "part", content));
    PutObject part = fixture.index.objects.get("part");
    PutObject.Builder object = part.toBuilder().addAllFragments(part.getFragmentsList());
    object.getInfoBuilder().setSize(2L * content.length);
    fixture.index.objects.put("key", object.build());
    SecretRange.Builder lastSecret = FakeIndex.createSecretRange(part, content.length).toBuilder();
    lastSecret.getSecretBuilder().setMasterKeyId(7);
    fixture.index.partSecretsByKey.put(
        "key", List.of(FakeIndex.createSecretRange(part, 0), lastSecret.build()));
    fixture.index.maxFragmentsPerLookup = part.getFragmentsCount();

    var opening =
        fixture.gateway.openObject(
            fixture.getAccess(), "key", new ByteSelection.All(), ReadIntent.PREFETCH);

    assertThat(fixture.awaitFailure(opening)).isEqualTo(Reason.UNAVAILABLE);
  }

  private ObjectInfo putWithCustomerKey(ByteString key) {
    BucketAccess access =
        fixture.getAccess().withEncryption(RequestedEncryption.forCustomerKey(key));
    return fixture.scheduler.await(fixture.startPut(access, "key", content));
  }
}

package io.homeward.gateway.encryption;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.homeward.cluster.testing.InMemoryClusterView;
import io.homeward.cluster.testing.TestMaps;
import io.homeward.objectapi.BucketAccess;
import io.homeward.objectapi.RequestDeadline;
import io.homeward.objectapi.RequestedEncryption;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.encryption.EncryptionKind;
import io.homeward.protocol.index.LookupResult;
import io.homeward.testkit.SimulatedScheduler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ContentKeysTest {
  private static final ByteString OLD_KEY = ByteString.copyFromUtf8("o".repeat(32));
  private static final ByteString NEW_KEY = ByteString.copyFromUtf8("n".repeat(32));

  private final InMemoryClusterView view = new InMemoryClusterView(TestMaps.createMap(5, 1, "sin"));
  private final BucketAccess access =
      new BucketAccess(
          Bucket.getDefaultInstance(),
          TestMaps.ADMIN_KEY,
          new RequestDeadline(new SimulatedScheduler()));

  @Test
  void everyAttemptOnEveryThreadHasItsOwnSecret() {
    ContentKeys keys = createKeys();

    assertThat(
            IntStream.range(0, 10_000)
                .parallel()
                .mapToObj(_ -> keys.createKey(access).secret().getValue())
                .distinct())
        .hasSize(10_000)
        .allMatch(value -> value.size() == 32);
  }

  @Test
  void rotationKeepsOldObjectsReadableAndAMissingKeyGivesAnError() {
    ContentKey oldObject = createKeys(OLD_KEY).createKey(access);
    ContentKeys rotated = createKeys(NEW_KEY, OLD_KEY);
    ContentKey newObject = rotated.createKey(access);

    assertThat(oldObject.cipher().getKey()).isNotEqualTo(oldObject.secret().getValue());
    assertThat(readAesKey(rotated, access, oldObject)).isEqualTo(oldObject.cipher().getKey());
    assertThat(readAesKey(createKeys(NEW_KEY), access, newObject))
        .isEqualTo(newObject.cipher().getKey());
    for (ContentKeys lacking : List.of(createKeys(), createKeys(OLD_KEY))) {
      assertThatThrownBy(() -> readAesKey(lacking, access, newObject))
          .hasMessageContaining(new MasterKeys(List.of(NEW_KEY)).listIds().getFirst());
    }
  }

  @Test
  void aStandbysCopyOfPlaintextNeedsNoMasterKey() {
    ContentKey copy = createKeys(OLD_KEY).createCopyKey(access);

    assertThat(readAesKey(createKeys(NEW_KEY), access, copy)).isEqualTo(copy.cipher().getKey());
  }

  @Test
  void customerKeyReplacesTheMasterKey() {
    BucketAccess owner = access.withEncryption(RequestedEncryption.forCustomerKey(NEW_KEY));
    BucketAccess other = access.withEncryption(RequestedEncryption.forCustomerKey(OLD_KEY));
    ContentKey object = createKeys(OLD_KEY).createKey(owner);

    assertThat(ContentKey.getKind(object.secret()))
        .isEqualTo(EncryptionKind.ENCRYPTION_KIND_CUSTOMER);
    assertThat(readAesKey(createKeys(), owner, object)).isEqualTo(object.cipher().getKey());
    assertThatThrownBy(() -> readAesKey(createKeys(NEW_KEY), other, object))
        .hasMessageContaining("is not that of the object");
    assertThatThrownBy(() -> readAesKey(createKeys(NEW_KEY), access, object))
        .hasMessageContaining("the request lacks");
  }

  @Test
  void withoutTheDefaultOnlyRequestsAndBucketsThatAskAreEncrypted() {
    var keys = new ContentKeys(view, /* encryptsByDefault= */ false, MasterKeys.NONE);
    Bucket.Builder configured = Bucket.newBuilder();
    configured.getSettingsBuilder().getEncryptionBuilder();

    assertThat(keys.createKey(access)).isNull();
    assertThat(keys.createKey(access.withEncryption(RequestedEncryption.SERVER))).isNotNull();
    assertThat(
            keys.createKey(
                new BucketAccess(configured.build(), TestMaps.ADMIN_KEY, access.deadline())))
        .isNotNull();
    assertThat(keys.writesOnlyCiphertext()).isFalse();
  }

  @Test
  void neverServesCiphertextWhoseSecretIsMissing() {
    LookupResult.Builder page = LookupResult.newBuilder();
    page.getInfoBuilder().setEncryption(EncryptionKind.ENCRYPTION_KIND_SERVER);

    assertThatThrownBy(() -> createKeys().createReadKeys(access).listKeystreams(page.build(), 0, 1))
        .hasMessageContaining("lacks the secret");
  }

  @Test
  void readsKeyFilesAsEditorsSaveThem(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("master.keys");
    String hexadecimal = HexFormat.of().withUpperCase().formatHex(NEW_KEY.toByteArray());
    String base64 = Base64.getEncoder().encodeToString(OLD_KEY.toByteArray());
    Files.writeString(file, "\uFEFF# 2027\r\n %s \r\n\r\n%s".formatted(hexadecimal, base64));

    assertThat(MasterKeys.read(file).listIds())
        .isEqualTo(new MasterKeys(List.of(NEW_KEY, OLD_KEY)).listIds());

    Files.writeString(file, base64 + "\n" + hexadecimal.substring(1));
    assertThatThrownBy(() -> MasterKeys.read(file))
        .hasMessageContaining("line 2")
        .hasMessageNotContaining(hexadecimal.substring(1));
    Files.writeString(file, "");
    assertThatThrownBy(() -> MasterKeys.read(file)).hasMessageContaining("has no key");
  }

  private ContentKeys createKeys(ByteString... masterKeys) {
    return new ContentKeys(
        view, /* encryptsByDefault= */ true, new MasterKeys(List.of(masterKeys)));
  }

  private static ByteString readAesKey(ContentKeys keys, BucketAccess reader, ContentKey object) {
    LookupResult.Builder page = LookupResult.newBuilder();
    page.addSecretRangesBuilder().setLength(10).setSecret(object.secret());
    return keys.createReadKeys(reader).listKeystreams(page.build(), 0, 10).getFirst().getKey();
  }
}

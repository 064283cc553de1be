package io.homeward.gateway.encryption;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;

class ContentCipherTest {
  private final Random random = new Random(1);

  /** AES-256 of the blocks 0 and 1 under the zero key, from the GCM specification's case 13. */
  @Test
  void keystreamMatchesPublishedValues() {
    ByteBuf bytes = Unpooled.wrappedBuffer(new byte[32]);

    new ContentCipher(ByteString.copyFrom(new byte[32])).transformInPlace(0, bytes);

    assertThat(HexFormat.of().formatHex(ByteBufUtil.getBytes(bytes)))
        .isEqualTo("dc95c078a2408989ad48a21492842087" + "530f8afbc74536b9a963b4f1c4cb738b");
  }

  @Test
  void interleavedKeysAndPositionsMatchTheBlockCipher() throws GeneralSecurityException {
    byte[][] keys = {createBytes(32), createBytes(32)};
    ContentCipher[] ciphers = {createCipher(keys[0]), createCipher(keys[1])};
    // The counter's lower 32 bits overflow at 64 GiB.
    long[] origins = {0, (1L << 36) - 5000, 5L << 40};
    long position = 0;
    for (int step = 0; step < 600; step++) {
      int index = random.nextInt(2);
      if (random.nextBoolean()) {
        position = origins[random.nextInt(origins.length)] + random.nextInt(5000);
      }
      byte[] plaintext = createBytes(random.nextInt(random.nextBoolean() ? 40 : 20_000));
      ByteBuf source = Unpooled.directBuffer().writeByte(0).writeBytes(plaintext).skipBytes(1);

      ByteBuf ciphertext = ciphers[index].transformToCopy(position, source);

      assertThat(ByteBufUtil.getBytes(ciphertext))
          .isEqualTo(encryptByBlock(keys[index], position, plaintext));
      assertThat(source.refCnt()).isZero();
      ciphertext.release();
      position += plaintext.length;
    }
  }

  @Test
  void transferAppendsFromACompositeAndLeavesItsBytes() throws GeneralSecurityException {
    byte[] key = createBytes(32);
    byte[] plaintext = createBytes(10_000);
    byte[] head = Arrays.copyOf(plaintext, 4099);
    ByteBuf source = Unpooled.wrappedBuffer(head, Arrays.copyOfRange(plaintext, 4099, 10_000));
    ByteBuf target = Unpooled.buffer(1);

    createCipher(key).transferBytes(0, source, target, 7);
    createCipher(key).transferBytes(7, source, target, 9993);

    assertThat(ByteBufUtil.getBytes(target)).isEqualTo(encryptByBlock(key, 0, plaintext));
    assertThat(source.isReadable()).isFalse();
    assertThat(head).isEqualTo(Arrays.copyOf(plaintext, 4099));
  }

  @Test
  void refusesAShorterKey() {
    assertThatThrownBy(() -> createCipher(new byte[16])).hasMessageContaining("size=16");
  }

  private byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private static ContentCipher createCipher(byte[] key) {
    return new ContentCipher(ByteString.copyFrom(key));
  }

  @SuppressWarnings("InsecureCryptoUsage")
  private static byte[] encryptByBlock(byte[] key, long position, byte[] plaintext)
      throws GeneralSecurityException {
    Cipher blockCipher = Cipher.getInstance("AES/ECB/NoPadding");
    blockCipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, "AES"));
    byte[] ciphertext = new byte[plaintext.length];
    byte[] keystream = {};
    for (int index = 0; index < plaintext.length; index++) {
      int blockOffset = (int) ((position + index) % 16);
      if (index == 0 || blockOffset == 0) {
        keystream =
            blockCipher.doFinal(
                ByteBuffer.allocate(16).putLong(8, (position + index) / 16).array());
      }
      ciphertext[index] = (byte) (plaintext[index] ^ keystream[blockOffset]);
    }
    return ciphertext;
  }
}

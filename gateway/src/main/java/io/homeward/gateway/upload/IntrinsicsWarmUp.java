package io.homeward.gateway.upload;

import com.google.protobuf.ByteString;
import com.sun.management.HotSpotDiagnosticMXBean;
import io.homeward.gateway.encryption.ContentCipher;
import io.homeward.objectapi.ContentDigester;
import io.homeward.objectapi.Digests;
import io.homeward.protocol.object.ChecksumAlgorithm;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.management.ManagementFactory;
import java.security.MessageDigest;

/**
 * Gets the digests and the cipher compiled before the first upload. Only the optimizing compiler
 * uses the processor's instructions for them, and it counts calls, of which large bodies make few.
 * See journal/decisions/run-to-completion.md.
 */
public final class IntrinsicsWarmUp {
  private static final int CALL_COUNT = 20_000;
  private static final int CALL_BYTES = 128;

  private IntrinsicsWarmUp() {}

  /** Takes about 0.1 s of a core, on a thread of its own. */
  public static void start() {
    Thread.ofPlatform().daemon().name("warm-up").start(IntrinsicsWarmUp::callIntrinsics);
  }

  private static void callIntrinsics() {
    var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (!options.getVMOption("TieredStopAtLevel").getValue().equals("4")) {
      return;
    }
    var cipher = new ContentCipher(ByteString.copyFrom(new byte[ContentCipher.KEY_BYTES]));
    var digester = new ContentDigester(ChecksumAlgorithm.CHECKSUM_ALGORITHM_CRC32);
    MessageDigest sha256 = Digests.SHA256.create();
    ByteBuf bytes = Unpooled.directBuffer(CALL_BYTES).writeZero(CALL_BYTES);
    for (long index = 0; index < CALL_COUNT; index++) {
      digester.update(bytes, sha256);
      cipher.transformInPlace(index * CALL_BYTES, bytes);
    }
    bytes.release();
  }
}

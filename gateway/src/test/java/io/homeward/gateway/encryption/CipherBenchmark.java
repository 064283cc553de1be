package io.homeward.gateway.encryption;

import com.google.protobuf.ByteString;
import io.homeward.common.PayloadAllocator;
import io.netty.buffer.ByteBuf;
import java.lang.management.ManagementFactory;
import java.util.function.BiConsumer;

/** Prints the thread's CPU time per object: a new secret, its key schedule, and all bytes. */
final class CipherBenchmark {
  private static final long BYTES_PER_ROUND = 256L << 20;
  private static final int ROUND_COUNT = 6;

  private CipherBenchmark() {}

  public static void main(String[] arguments) {
    var masterKey = new DerivationKey(RandomSecrets.createSecret());
    for (int length : new int[] {20_000, 1 << 20}) {
      measureRounds("copy", length, (source, target) -> target.writeBytes(source, length));
      measureRounds(
          "encrypt",
          length,
          (source, target) ->
              new ContentCipher(RandomSecrets.createSecret())
                  .transferBytes(0, source, target, length));
      measureRounds(
          "master-key",
          length,
          (source, target) -> {
            ByteString secret = RandomSecrets.createSecret();
            masterKey.deriveCheck(secret);
            new ContentCipher(masterKey.deriveAesKey(secret))
                .transferBytes(0, source, target, length);
          });
    }
  }

  private static void measureRounds(
      String name, int length, BiConsumer<ByteBuf, ByteBuf> transfer) {
    ByteBuf source = PayloadAllocator.INSTANCE.directBuffer(length).writeZero(length);
    ByteBuf target = PayloadAllocator.INSTANCE.directBuffer(length);
    long objectCount = BYTES_PER_ROUND / length;
    System.out.printf("%-10s length=%-8d microseconds per object, by round:", name, length);
    for (int round = 0; round < ROUND_COUNT; round++) {
      long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      for (long index = 0; index < objectCount; index++) {
        transfer.accept(source.readerIndex(0), target.clear());
      }
      long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
      System.out.printf(" %.1f", cpuNanos / 1e3 / (double) objectCount);
    }
    System.out.println();
    source.release();
    target.release();
  }
}

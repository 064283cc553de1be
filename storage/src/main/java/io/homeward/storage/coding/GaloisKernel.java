package io.homeward.storage.coding;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.netty.buffer.ByteBuf;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Computes linear combinations of buffers over GF(2^8), in tiles that stay in the L1 cache. */
final class GaloisKernel {
  private static final String VECTOR_MODULE = "jdk.incubator.vector";
  private static final int TILE_SIZE = 8 << 10;
  private static final byte[][] PRODUCTS = createProductTables();
  private static final long MAX_WARM_UP_NANOS = Duration.ofMinutes(1).toNanos();

  /** A lookup table needs about a nanosecond per byte. */
  private static final long MAX_COMPILED_TILE_NANOS = TILE_SIZE / 2;

  private static volatile boolean isVectorKernelWarm;

  static {
    Thread.ofPlatform().daemon().name("coding-warm-up").start(GaloisKernel::warmUpVectorKernel);
  }

  private GaloisKernel() {}

  /** Sets each {@code outputs[row]} to the sum of {@code coefficients[row][i] * inputs[i]}. */
  static void combine(int[][] coefficients, List<ByteBuf> inputs, List<ByteBuf> outputs) {
    combine(coefficients, inputs, outputs, isVectorKernelWarm);
  }

  static void combine(
      int[][] coefficients, List<ByteBuf> inputs, List<ByteBuf> outputs, boolean isVectorized) {
    int totalLength = inputs.getFirst().readableBytes();
    byte[] source = new byte[Math.min(TILE_SIZE, totalLength)];
    byte[][] sums = new byte[outputs.size()][source.length];
    for (int offset = 0; offset < totalLength; offset += TILE_SIZE) {
      int length = Math.min(TILE_SIZE, totalLength - offset);
      // Fetching an input from memory costs more than its products, so it is fetched once.
      for (int i = 0; i < inputs.size(); i++) {
        ByteBuf input = inputs.get(i);
        input.getBytes(input.readerIndex() + offset, source, 0, length);
        for (int row = 0; row < sums.length; row++) {
          addProducts(coefficients[row][i], source, sums[row], length, isVectorized);
        }
      }
      for (int row = 0; row < sums.length; row++) {
        ByteBuf output = outputs.get(row);
        output.setBytes(output.readerIndex() + offset, sums[row], 0, length);
        Arrays.fill(sums[row], (byte) 0);
      }
    }
  }

  private static void addProducts(
      int coefficient, byte[] source, byte[] sum, int length, boolean isVectorized) {
    byte[] products = PRODUCTS[coefficient];
    int doneLength = isVectorized ? VectorKernel.addProducts(coefficient, source, sum, length) : 0;
    for (int i = doneLength; i < length; i++) {
      sum[i] ^= products[source[i] & 0xff];
    }
  }

  private static byte[][] createProductTables() {
    byte[][] tables = new byte[256][256];
    for (int coefficient = 0; coefficient < 256; coefficient++) {
      for (int value = 0; value < 256; value++) {
        tables[coefficient][value] = (byte) GaloisField.multiply(coefficient, value);
      }
    }
    return tables;
  }

  /**
   * Until it is compiled, the vector kernel needs hundreds of milliseconds per megabyte, which
   * would stall an event loop. Callers therefore use the tables until this thread has seen it run
   * fast.
   */
  private static void warmUpVectorKernel() {
    if (!isVectorApiCompiled()) {
      return;
    }
    byte[] source = new byte[TILE_SIZE];
    byte[] sum = new byte[TILE_SIZE];
    long deadlineNanos = System.nanoTime() + MAX_WARM_UP_NANOS;
    while (!isVectorKernelWarm && System.nanoTime() - deadlineNanos < 0) {
      for (int length = 0; length < 256; length++) {
        VectorKernel.addProducts(length, source, sum, length);
      }
      long startNanos = System.nanoTime();
      int doneLength = VectorKernel.addProducts(2, source, sum, TILE_SIZE);
      isVectorKernelWarm =
          doneLength > 0 && System.nanoTime() - startNanos < MAX_COMPILED_TILE_NANOS;
      LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
    }
  }

  /** Only C2 compiles the Vector API to vector instructions; elsewhere a table is far faster. */
  private static boolean isVectorApiCompiled() {
    return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .getVMOption("TieredStopAtLevel")
            .getValue()
            .equals("4")
        && (ModuleLayer.boot().findModule(VECTOR_MODULE).isPresent() || loadVectorModule());
  }

  /**
   * Adds the module to a running JVM, as the JDK does for agents. The local cluster needs this,
   * because an incubating module on the command line disables most of the AOT cache.
   */
  private static boolean loadVectorModule() {
    try {
      Class.forName("jdk.internal.module.Modules")
          .getMethod("loadModule", String.class)
          .invoke(null, VECTOR_MODULE);
      return true;
    } catch (ReflectiveOperationException e) {
      return false;
    }
  }
}

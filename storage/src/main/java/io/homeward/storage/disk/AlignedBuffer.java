package io.homeward.storage.disk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;

/** The buffer that one disk thread reuses for direct I/O. It is freed when the thread ends. */
final class AlignedBuffer {
  /** A larger buffer is freed after its operation. */
  private static final int MAX_KEPT_BYTES = (2 << 20) + 2 * Disk.ALIGNMENT;

  private static final FastThreadLocal<ByteBuf> MEMORY =
      new FastThreadLocal<>() {
        @Override
        protected ByteBuf initialValue() {
          return Unpooled.EMPTY_BUFFER;
        }

        @Override
        protected void onRemoval(ByteBuf memory) {
          memory.release();
        }
      };

  private AlignedBuffer() {}

  /** Returns {@code length} bytes at a multiple of {@link Disk#ALIGNMENT}, until {@link #trim}. */
  static ByteBuffer acquire(int length) {
    int size = length + Disk.ALIGNMENT;
    int oldSize = MEMORY.get().capacity();
    if (oldSize < size) {
      MEMORY.remove();
      MEMORY.set(Unpooled.directBuffer(Math.max(size, Math.min(2 * oldSize, MAX_KEPT_BYTES))));
    }
    ByteBuffer view = MEMORY.get().nioBuffer(0, size);
    return view.slice(Disk.ALIGNMENT - view.alignmentOffset(0, Disk.ALIGNMENT), length);
  }

  static void trim() {
    if (MEMORY.get().capacity() > MAX_KEPT_BYTES) {
      MEMORY.remove();
    }
  }
}

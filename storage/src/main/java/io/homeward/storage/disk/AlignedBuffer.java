package io.homeward.storage.disk;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;

/** The buffer of one disk thread's current operation, aligned for direct I/O. */
final class AlignedBuffer {
  private static final FastThreadLocal<ByteBuf> MEMORY =
      new FastThreadLocal<>() {
        @Override
        protected void onRemoval(ByteBuf memory) {
          memory.release();
        }
      };

  private AlignedBuffer() {}

  /** Returns {@code length} bytes at a multiple of {@link Disk#ALIGNMENT}, until {@link #trim}. */
  static ByteBuffer acquire(int length) {
    // Pooled blocks are aligned, so only other memory needs room for an offset.
    ByteBuffer view = allocateView(length);
    if (view.alignmentOffset(0, Disk.ALIGNMENT) == 0) {
      return view;
    }
    view = allocateView(length + Disk.ALIGNMENT);
    return view.slice(Disk.ALIGNMENT - view.alignmentOffset(0, Disk.ALIGNMENT), length);
  }

  private static ByteBuffer allocateView(int size) {
    trim();
    ByteBuf memory = Buffers.allocate(size);
    MEMORY.set(memory);
    return memory.nioBuffer(0, size);
  }

  static void trim() {
    MEMORY.remove();
  }
}

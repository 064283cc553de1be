package io.homeward.common;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A file's device and inode number, read without its timestamps. Since Linux 6.13, a query of the
 * timestamps makes the next write update them, and the next sync then writes the inode too. The JDK
 * always queries them. See journal/decisions/disk-stalls.md.
 */
record InodeId(long device, long inodeNumber) {
  private static final int AT_FDCWD = -100;
  private static final int STATX_INO = 0x100;

  // The layout of struct statx, which is the same on every architecture.
  private static final int STRUCT_BYTES = 256;
  private static final int MASK_OFFSET = 0;
  private static final int INODE_OFFSET = 32;
  private static final int DEVICE_OFFSET = 136;

  private static final @Nullable MethodHandle STATX = findStatx();

  private static @Nullable MethodHandle findStatx() {
    Linker linker = Linker.nativeLinker();
    var descriptor =
        FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS);
    return linker
        .defaultLookup()
        .find("statx")
        .map(address -> linker.downcallHandle(address, descriptor))
        .orElse(null);
  }

  /** Follows symbolic links. Returns null if {@code statx} is unavailable or fails. */
  static @Nullable InodeId find(Path path) {
    if (STATX == null) {
      return null;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment name = arena.allocateFrom(path.toString());
      MemorySegment struct = arena.allocate(STRUCT_BYTES, Long.BYTES);
      int result = (int) STATX.invokeExact(AT_FDCWD, name, 0, STATX_INO, struct);
      return result == 0 && (struct.get(JAVA_INT, MASK_OFFSET) & STATX_INO) != 0
          ? new InodeId(struct.get(JAVA_LONG, DEVICE_OFFSET), struct.get(JAVA_LONG, INODE_OFFSET))
          : null;
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new LinkageError("Cannot call statx for path=" + path, e);
    }
  }
}

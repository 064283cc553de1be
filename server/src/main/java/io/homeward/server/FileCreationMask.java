package io.homeward.server;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;

/**
 * The process's umask. RocksDB creates its files with mode 0644 and has no option for all of them.
 */
final class FileCreationMask {
  private static final int GROUP_AND_OTHERS = 0077;

  private FileCreationMask() {}

  /** Makes every file and directory that this process creates from now on private to its owner. */
  @SuppressWarnings("restricted") // The launcher enables native access.
  static void restrictToOwner() {
    Linker linker = Linker.nativeLinker();
    try {
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("umask"),
              FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT))
          .invokeExact(GROUP_AND_OTHERS);
    } catch (Throwable e) {
      throw new LinkageError("Cannot call umask", e);
    }
  }
}

package io.homeward.common;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.util.internal.PlatformDependent;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;

/**
 * Allocates memory that Linux backs with a transparent huge page. Direct I/O from it pins one page
 * and needs one segment, instead of one for each 4 KiB. See journal/decisions/large-uploads.md.
 */
public final class HugePages {
  public static final int PAGE_BYTES = 2 << 20;

  private static final int MADV_HUGEPAGE = 14;

  /** The JDK's allocators write to the memory first, which fixes its page size. */
  private static final class CLibrary {
    static final MethodHandle ALIGNED_ALLOC =
        findFunction("aligned_alloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
    static final MethodHandle MADVISE =
        findFunction("madvise", FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG, JAVA_INT));

    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
  }

  private HugePages() {}

  /**
   * Returns {@link #PAGE_BYTES} of aligned memory with arbitrary contents, which is never freed.
   * Where huge pages are unavailable, it consists of ordinary ones.
   */
  public static ByteBuffer allocatePage() {
    if (!PlatformDependent.normalizedOs().equals("linux")) {
      return Arena.global().allocate(PAGE_BYTES, PAGE_BYTES).asByteBuffer();
    }
    long size = PAGE_BYTES;
    MemorySegment page;
    try {
      page = (MemorySegment) CLibrary.ALIGNED_ALLOC.invokeExact(size, size);
      if (page.address() != 0) {
        CLibrary.MADVISE.invokeExact(page, size, MADV_HUGEPAGE);
      }
    } catch (Throwable e) {
      throw new LinkageError("Cannot call aligned_alloc and madvise", e);
    }
    if (page.address() == 0) {
      throw new OutOfMemoryError("aligned_alloc failed for size=" + size);
    }
    return page.reinterpret(size).asByteBuffer();
  }
}

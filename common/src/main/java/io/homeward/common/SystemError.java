package io.homeward.common;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * Values of Linux's {@code errno}. The JDK and RocksDB report one only as the C library's message,
 * so this class asks the same library for it. It turns the library's translations off for the whole
 * process, because RocksDB garbles a message in any encoding but UTF-8.
 */
public enum SystemError {
  ENOENT(2),
  EIO(5),
  ENOMEM(12),
  ENFILE(23),
  EMFILE(24),
  ENOSPC(28),
  EROFS(30),
  EDQUOT(122);

  private static final int MAX_MESSAGE_BYTES = 1024;
  private static final int LC_MESSAGES = 5;

  private final String message;

  SystemError(int number) {
    message = readMessage(number);
  }

  /** Call it before native code can report an error. The class's initialization does the work. */
  public static void disableTranslations() {}

  /** Returns whether the message of {@code failure} reports this error. */
  public boolean isReportedBy(Throwable failure) {
    return String.valueOf(failure.getMessage()).contains(message);
  }

  /** Returns whether the message of {@code failure} reports a full disk or an exhausted quota. */
  public static boolean isOutOfSpace(Throwable failure) {
    return ENOSPC.isReportedBy(failure) || EDQUOT.isReportedBy(failure);
  }

  @SuppressWarnings("restricted") // The launcher enables native access.
  private static String readMessage(int number) {
    Linker linker = Linker.nativeLinker();
    try (Arena arena = Arena.ofConfined()) {
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("setlocale"),
              FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT, ValueLayout.ADDRESS))
          .invokeExact(LC_MESSAGES, arena.allocateFrom("C"));
      var text =
          (MemorySegment)
              linker
                  .downcallHandle(
                      linker.defaultLookup().findOrThrow("strerror"),
                      FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_INT))
                  .invokeExact(number);
      return text.reinterpret(MAX_MESSAGE_BYTES).getString(0);
    } catch (Throwable e) {
      throw new LinkageError("Cannot call strerror for errno=" + number, e);
    }
  }
}

package io.homeward.common;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;

/**
 * Values of Linux's {@code errno}. The JDK and RocksDB report one only as the C library's message,
 * which depends on the locale, so this class asks the same library for it.
 */
public enum SystemError {
  ENOENT(2),
  EIO(5),
  ENOMEM(12),
  ENFILE(23),
  EMFILE(24),
  ENOSPC(28),
  EDQUOT(122);

  private static final int MAX_MESSAGE_BYTES = 1024;

  private final String message;

  SystemError(int number) {
    message = readMessage(number);
  }

  /** Returns whether the message of {@code failure} reports this error. */
  public boolean isReportedBy(Throwable failure) {
    return String.valueOf(failure.getMessage()).contains(message);
  }

  @SuppressWarnings("restricted") // The launcher enables native access.
  private static String readMessage(int number) {
    Linker linker = Linker.nativeLinker();
    try {
      var text =
          (MemorySegment)
              linker
                  .downcallHandle(
                      linker.defaultLookup().findOrThrow("strerror"),
                      FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_INT))
                  .invokeExact(number);
      ByteBuffer bytes = text.reinterpret(MAX_MESSAGE_BYTES).asByteBuffer();
      int length = 0;
      while (bytes.get(length) != 0) {
        length++;
      }
      return Charset.forName(System.getProperty("native.encoding"), Charset.defaultCharset())
          .decode(bytes.limit(length))
          .toString();
    } catch (Throwable e) {
      throw new LinkageError("Cannot call strerror for errno=" + number, e);
    }
  }
}

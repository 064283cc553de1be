package io.homeward.objectapi;

import java.util.Optional;

/** The bytes of an object that a read asks for, before the object's size is known. */
public sealed interface ByteSelection {
  /** A resolved selection. */
  record Span(long offset, long length) {}

  /** The whole object, which may be empty. */
  record All() implements ByteSelection {}

  /** Inclusive offsets. {@code lastOffset} may be past the end, up to {@code Long.MAX_VALUE}. */
  record Range(long firstOffset, long lastOffset) implements ByteSelection {}

  /** The last {@code length} bytes, or all if there are fewer. */
  record Suffix(long length) implements ByteSelection {}

  /** A part of a multipart object. Any other object has the single part 1. */
  record Part(int partNumber) implements ByteSelection {}

  /**
   * Returns the selected span of an object of {@code size} bytes, or empty if it is unsatisfiable.
   * A {@link Part} is resolved as for an object that was not uploaded in parts.
   */
  default Optional<Span> resolve(long size) {
    return switch (this) {
      case All _ -> Optional.of(new Span(0, size));
      case Range(long first, long last) ->
          first < size
              ? Optional.of(new Span(first, Math.min(last, size - 1) - first + 1))
              : Optional.empty();
      case Suffix(long length) ->
          length > 0 && size > 0
              ? Optional.of(new Span(Math.max(0, size - length), Math.min(size, length)))
              : Optional.empty();
      case Part(int partNumber) -> partNumber == 1 ? new All().resolve(size) : Optional.empty();
    };
  }
}

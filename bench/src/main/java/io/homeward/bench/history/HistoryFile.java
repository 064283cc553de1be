package io.homeward.bench.history;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SequenceWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * A history on disk: one JSON object per line, for an {@link Operation} or a {@link ReceivedEvent}.
 */
public final class HistoryFile {
  private static final ObjectMapper JSON =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .setVisibility(PropertyAccessor.IS_GETTER, Visibility.NONE);

  private HistoryFile() {}

  public static void write(Path file, List<?> entries) throws IOException {
    try (SequenceWriter writer =
        JSON.writer().withRootValueSeparator("\n").writeValues(file.toFile())) {
      writer.writeAll(entries);
    }
  }

  public static List<Operation> read(Path file) throws IOException {
    return read(file, Operation.class);
  }

  public static <T> List<T> read(Path file, Class<T> entryType) throws IOException {
    try (MappingIterator<T> reader = JSON.readerFor(entryType).readValues(file.toFile())) {
      return reader.readAll();
    }
  }
}

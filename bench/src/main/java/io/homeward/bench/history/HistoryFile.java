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

/** A history on disk: one JSON object per {@link Operation} and line. */
public final class HistoryFile {
  private static final ObjectMapper JSON =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .setVisibility(PropertyAccessor.IS_GETTER, Visibility.NONE);

  private HistoryFile() {}

  public static void write(Path file, List<Operation> operations) throws IOException {
    try (SequenceWriter writer =
        JSON.writer().withRootValueSeparator("\n").writeValues(file.toFile())) {
      writer.writeAll(operations);
    }
  }

  public static List<Operation> read(Path file) throws IOException {
    try (MappingIterator<Operation> reader =
        JSON.readerFor(Operation.class).readValues(file.toFile())) {
      return reader.readAll();
    }
  }
}

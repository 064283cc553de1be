package io.homeward.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.homeward.common.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Stores records as JSON with snake_case names, readable only by the owner. */
public final class JsonFiles {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  private JsonFiles() {}

  public static <R extends Record> R read(Path file, Class<R> type) throws IOException {
    return MAPPER.readValue(Files.readAllBytes(file), type);
  }

  public static void write(Path file, Record content) throws IOException {
    PrivateFiles.write(
        file, MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(content) + "\n");
  }
}

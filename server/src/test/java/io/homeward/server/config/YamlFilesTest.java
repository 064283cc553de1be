package io.homeward.server.config;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class YamlFilesTest {
  private static final String DOCUMENT =
      """
      region: no
      directory: data
      roles: [gateway, Storage]
      limits:
        capacity_bytes: 512MiB
        link_bits_per_second: 10Gbps
      """;

  public record Limits(
      long capacityBytes, long linkBitsPerSecond, Duration timeout, int count, boolean isStrict) {
    public static final Limits DEFAULTS = new Limits(0, 0, Duration.ofSeconds(5), 3, false);

    public Limits {
      checkArgument(count > 0, "count=%s must be positive", count);
      checkArgument(
          timeout.toDays() < 7 || capacityBytes > 0,
          "timeout=%s needs a capacityBytes=%s above 0",
          timeout,
          capacityBytes);
    }
  }

  public record Example(
      String region, Optional<Path> directory, Optional<List<NodeRole>> roles, Limits limits) {}

  @TempDir Path directory;

  @Test
  void bindsUnitsAndKeepsDefaults() throws IOException {
    assertThat(read(DOCUMENT))
        .isEqualTo(
            new Example(
                "no",
                Optional.of(directory.resolve("data")),
                Optional.of(List.of(NodeRole.GATEWAY, NodeRole.STORAGE)),
                new Limits(512 << 20, 10_000_000_000L, Duration.ofSeconds(5), 3, false)));
  }

  @Test
  void readsTheSameValuesFromWindowsFiles() throws IOException {
    Example expected = read(DOCUMENT);

    assertThat(read("\ufeff" + DOCUMENT.replace("\n", "\r\n"))).isEqualTo(expected);
    assertThat(read(DOCUMENT.getBytes(UTF_16))).isEqualTo(expected);
    assertThat(read(DOCUMENT.replace("10Gbps", "10 gbps").replace("512MiB", "'512 mib' ")))
        .isEqualTo(expected);
  }

  @Test
  void acceptsAnEmptySection() throws IOException {
    assertThat(read("region: sin\nlimits:\n").limits()).isEqualTo(Limits.DEFAULTS);
  }

  @Test
  void printsSettingsThatReadBackEqual() throws IOException {
    Limits limits = new Limits(3 << 20, 1500, Duration.ofSeconds(-90), 7, true);

    Section printed = Section.EMPTY.withAll(RecordPrinter.listSettings(limits));

    assertThat(new RecordBinder(directory).bind(printed, Limits.class)).isEqualTo(limits);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {region: a, limits: {cuont: 1}}            | unknown setting limits.cuont; expected one of
          {limits: {count: 1}}                       | the setting region is missing
          {region: a, region: b}                     | duplicate key region
          {region: a, limits: {count: 0}}            | limits: count=0 must be positive
          {region: a, limits: {timeout: 168 h}}      | timeout=168 h needs a capacity_bytes=0B above
          {region: a, limits: {count: 1.5}}          | limits.count: '1.5' is not a whole number
          {region: a, limits: {count: 3000000000}}   | limits.count: '3000000000' exceeds
          {region: a, limits: {timeout: 30}}         | limits.timeout: '30' is not a duration
          {region: a, limits: {is_strict: maybe}}    | 'maybe' is not true or false
          {region: a, limits: {capacity_bytes: }}    | limits.capacity_bytes: the value is empty
          {region: a, limits: 5}                     | limits: expected settings
          {region: [a]}                              | region: expected one value
          {region: !!null a}                         | the setting region is missing
          {region: a, roles: [web]}                  | roles[0]: 'web' is not one of gateway
          region = a                                 | must hold settings
          {region: a                                 | is not valid YAML
          """)
  void namesTheCauseOfAnError(String document, String expectedMessage) {
    assertThatThrownBy(() -> read(document))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("example.yaml", expectedMessage);
  }

  private Example read(String document) throws IOException {
    return read(document.getBytes(UTF_8));
  }

  private Example read(byte[] document) throws IOException {
    return YamlFiles.read(Files.write(directory.resolve("example.yaml"), document), Example.class);
  }
}

package io.homeward.consensus.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.homeward.consensus.ConsensusSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;

/** RocksDB decodes the C library's messages as UTF-8, whatever the locale's encoding. */
class TranslatedErrorTest {
  private static final String LOCALE = "ja_JP.EUC-JP";

  @Test
  void recognizesAReadErrorInALocaleThatIsNotUtf8(@TempDir Path directory) throws Exception {
    assumeTrue(
        Boolean.getBoolean("locales.required")
            || (Files.exists(Path.of("/usr/share/i18n/locales/ja_JP"))
                && Files.exists(Path.of("/usr/share/locale/ja/LC_MESSAGES/libc.mo"))),
        "Needs glibc's locale sources and translations, as in Debian's package locales");
    runCommand(
        Map.of(), "localedef", "-i", "ja_JP", "-f", "EUC-JP", directory.resolve(LOCALE).toString());
    Path database = Files.createDirectory(directory.resolve("database"));
    Files.createSymbolicLink(database.resolve("CURRENT"), Path.of("/proc/self/mem"));

    String output =
        runCommand(
            Map.of("LOCPATH", directory.toString(), "LC_ALL", LOCALE, "LANGUAGE", "ja"),
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            ReadErrorProbe.class.getName(),
            database.toString());

    assertThat(output).contains("encoding=EUC-JP", "kind=DAMAGED isIoError=true");
  }

  private static String runCommand(Map<String, String> environment, String... command)
      throws IOException, InterruptedException {
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().putAll(environment);
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), ISO_8859_1);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }

  /** Opens the database that its argument names, and prints the classification of the failure. */
  static final class ReadErrorProbe {
    private ReadErrorProbe() {}

    public static void main(String[] arguments) {
      try (var resources = new RocksResources(ConsensusSettings.DEFAULTS)) {
        DiskException failure =
            DiskException.wrap(
                arguments[0],
                catchThrowable(() -> RocksDB.open(resources.getLogOptions(), arguments[0])));
        System.out.printf(
            "encoding=%s kind=%s isIoError=%s%n",
            System.getProperty("native.encoding"), failure.getKind(), failure.isIoError());
      }
    }
  }
}

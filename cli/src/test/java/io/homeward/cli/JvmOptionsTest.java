package io.homeward.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JvmOptionsTest {
  /** A process whose callback exhausts the direct memory, and whose future nobody reads. */
  static final class ExhaustingProcess {
    static void main() {
      CompletableFuture.completedFuture(null).thenRun(() -> ByteBuffer.allocateDirect(1 << 30));
    }
  }

  @Test
  void aDiscardedOutOfMemoryErrorEndsTheProcess(@TempDir Path directory)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + Path.of("src/main/jvm/common.options").toAbsolutePath(),
                "-XX:MaxDirectMemorySize=1m",
                "-cp",
                Path.of("target/test-classes").toAbsolutePath().toString(),
                ExhaustingProcess.class.getName())
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("OutOfMemoryError");
    assertThat(process.waitFor()).isNotZero();
  }
}

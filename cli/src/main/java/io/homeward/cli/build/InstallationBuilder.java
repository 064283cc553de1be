package io.homeward.cli.build;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.homeward.cli.dev.TrainingRun;
import io.netty.util.internal.PlatformDependent;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.rocksdb.util.Environment;

/** The last step of the build: does once what each process would otherwise do at its start. */
public final class InstallationBuilder {
  private static final int TRAINING_TIMEOUT_SECONDS = 120;

  private final Installation installation = Installation.locate();

  private InstallationBuilder() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    var builder = new InstallationBuilder();
    if (!builder.isAotCacheCurrent()) {
      builder.extractNativeLibraries();
      builder.createAotCache();
    }
    Files.writeString(builder.installation.directory().resolve("build.stamp"), "complete\n");
  }

  private boolean isAotCacheCurrent() throws IOException {
    Path cache = installation.getAotCacheFile();
    if (!Files.exists(cache)) {
      return false;
    }
    try (DirectoryStream<Path> jars = Files.newDirectoryStream(installation.directory(), "*.jar")) {
      for (Path jar : jars) {
        if (Files.getLastModifiedTime(jar).compareTo(Files.getLastModifiedTime(cache)) > 0) {
          return false;
        }
      }
    }
    return true;
  }

  /** Otherwise each node inflates them into temporary files, which SIGKILL can leave behind. */
  private void extractNativeLibraries() throws IOException {
    extractLibrary("", Environment.getJniLibraryFileName("rocksdb"));
    extractLibrary(
        "META-INF/native/",
        System.mapLibraryName(
            "netty_quiche42_%s_%s"
                .formatted(PlatformDependent.normalizedOs(), PlatformDependent.normalizedArch())));
  }

  private void extractLibrary(String resourcePrefix, String name) throws IOException {
    Path directory = Files.createDirectories(installation.getNativeDirectory());
    try (InputStream library = ClassLoader.getSystemResourceAsStream(resourcePrefix + name)) {
      if (library != null) {
        Files.copy(library, directory.resolve(name), REPLACE_EXISTING);
      }
    }
  }

  /** The cache only saves time, so a failure is a warning. */
  private void createAotCache() throws IOException, InterruptedException {
    Files.deleteIfExists(installation.getAotCacheFile());
    Path log = installation.directory().resolveSibling("training.log");
    Path workDirectory = Files.createTempDirectory(log.resolveSibling(""), "training");
    Path newCache = workDirectory.resolve("homeward.aot");
    List<String> command = new ArrayList<>(List.of(Installation.getJavaExecutable()));
    command.addAll(installation.listJvmOptions("dev"));
    command.addAll(List.of("-Xmx2g", "-XX:TieredStopAtLevel=1", "-XX:AOTCacheOutput=" + newCache));
    command.addAll(List.of(TrainingRun.class.getName(), workDirectory.toString()));
    Process training =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      if (training.waitFor(TRAINING_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          && training.exitValue() == 0
          && Files.exists(newCache)) {
        Files.move(newCache, installation.getAotCacheFile(), ATOMIC_MOVE);
      } else {
        System.err.println("[WARNING] No AOT cache was built, so nodes start slowly; see " + log);
      }
    } finally {
      training.descendants().forEach(ProcessHandle::destroyForcibly);
      training.destroyForcibly().waitFor();
      MoreFiles.deleteRecursively(workDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}

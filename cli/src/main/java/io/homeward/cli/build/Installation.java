package io.homeward.cli.build;

import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The directory that holds {@code homeward.jar}, its libraries and its JVM options. */
public record Installation(Path directory) {
  /** Returns the installation that this process runs from. */
  public static Installation locate() {
    try {
      Path jar =
          Path.of(Installation.class.getProtectionDomain().getCodeSource().getLocation().toURI());
      return new Installation(jar.resolveSibling(""));
    } catch (URISyntaxException e) {
      throw new IllegalStateException("Cannot locate homeward.jar", e);
    }
  }

  public static String getJavaExecutable() {
    return Path.of(System.getProperty("java.home"), "bin", "java").toString();
  }

  /** Returns the options that {@code bin/homeward} would pass for {@code profile}. */
  public List<String> listJvmOptions(String profile) {
    List<String> options = new ArrayList<>();
    options.add("@" + directory.resolve("common.options"));
    options.add("@" + directory.resolve(profile + ".options"));
    options.add("-Djava.library.path=" + getNativeDirectory());
    options.addAll(List.of("-cp", directory.resolve("homeward.jar").toString()));
    if (Files.exists(getAotCacheFile())) {
      options.add("-XX:AOTCache=" + getAotCacheFile());
    }
    return options;
  }

  Path getNativeDirectory() {
    return directory.resolve("native");
  }

  Path getAotCacheFile() {
    return directory.resolve("homeward.aot");
  }
}

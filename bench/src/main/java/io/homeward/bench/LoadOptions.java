package io.homeward.bench;

import java.time.Duration;
import picocli.CommandLine.Option;

/** The options that the generators of uploads and of reads share. */
final class LoadOptions {
  @Option(
      names = "--warm-up",
      defaultValue = "5s",
      converter = UnitConverters.ToDuration.class,
      description = "Load before the measured interval.")
  Duration warmUp;

  @Option(
      names = "--duration",
      defaultValue = "20s",
      converter = UnitConverters.ToDuration.class,
      description = "The measured interval.")
  Duration duration;

  @Option(names = "--threads", defaultValue = "2", description = "Threads that share the load.")
  int threadCount;
}

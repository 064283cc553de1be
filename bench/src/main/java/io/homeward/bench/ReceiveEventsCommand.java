package io.homeward.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Comparators;
import io.homeward.bench.history.HistoryFile;
import io.homeward.bench.history.ReceivedEvent;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code bench receive-events} command. */
@Command(
    name = "receive-events",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Acts as a webhook, and prints the delay from each event's time to its arrival.")
final class ReceiveEventsCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(names = "--host", defaultValue = "127.0.0.1", description = "The address to listen on.")
  private String host;

  @Option(names = "--port", required = true, description = "The port to listen on.")
  private int port;

  @Option(
      names = "--duration",
      defaultValue = "90s",
      converter = UnitConverters.ToDuration.class,
      description = "How long to listen.")
  private Duration duration;

  @Option(
      names = "--interval",
      defaultValue = "10s",
      converter = UnitConverters.ToDuration.class,
      description = "The time that each line of output covers.")
  private Duration interval;

  @Option(names = "--output", paramLabel = "FILE", description = "Saves the events for check.")
  private @Nullable Path outputFile;

  private final List<ReceivedEvent> events = new ArrayList<>();
  private final Histogram delayMillis = new Histogram(3);

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var server = new WebhookServer(this::recordEvent)) {
      server.listen(new InetSocketAddress(host, port));
      for (Duration left = duration;
          left.isPositive() && interval.isPositive();
          left = left.minus(interval)) {
        Thread.sleep(Comparators.min(left, interval));
        printInterval();
      }
    }
    if (outputFile != null) {
      HistoryFile.write(outputFile, events);
    }
    return 0;
  }

  private synchronized void recordEvent(JsonNode record) {
    long eventMillis = Instant.parse(record.path("eventTime").asText()).toEpochMilli();
    delayMillis.recordValue(Math.max(0, System.currentTimeMillis() - eventMillis));
    if (outputFile != null) {
      events.add(ReceivedEvent.parseRecord(record));
    }
  }

  private synchronized void printInterval() {
    PrintWriter output = spec.commandLine().getOut();
    output.printf(
        "%d events, delay p50 %d ms, p99 %d ms, max %d ms%n",
        delayMillis.getTotalCount(),
        delayMillis.getValueAtPercentile(50),
        delayMillis.getValueAtPercentile(99),
        delayMillis.getMaxValue());
    output.flush();
    delayMillis.reset();
  }
}

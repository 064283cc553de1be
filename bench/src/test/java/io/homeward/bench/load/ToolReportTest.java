package io.homeward.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ToolReportTest {
  private static final long SECOND = 1_000_000_000;

  @TempDir private Path processDirectory;

  @Test
  void countsTheWaitForACoreAndFindsTheBusiestSecond() throws IOException {
    writeThread(1, "link-2-1", 5, 5);
    writeThread(2, "link-2-2", 0, 0);
    writeThread(3, "C2 CompilerThre", 0, 0);
    var sampler = new ThreadSampler(processDirectory, "link-", 0);
    writeThread(1, "link-2-1", 5.5, 5.5);
    sampler.takeSample(SECOND);
    writeThread(2, "link-2-2", 0.25, 0);
    writeThread(3, "C2 CompilerThre", 2, 0);
    sampler.takeSample(2 * SECOND);

    assertThat(sampler.findLoad()).contains(new ThreadLoad(2, 0.375, 0.5, 1));
  }

  @Test
  void reportsOneSaturatedToolInAMergedResult() {
    ObjectNode idle = new LoadReport(10, 180).toJson(true);
    ObjectNode busy = idle.deepCopy();
    new ThreadLoad(4, 1, 0.3, 0.4).writeState(idle.withObject("/tools/threads/link_simulator"));
    new ThreadLoad(4, 2, 0.6, 0.95).writeState(busy.withObject("/tools/threads/link_simulator"));

    assertThat(printSum(idle, idle)).doesNotContain("SATURATED");
    assertThat(printSum(idle, busy))
        .contains("SATURATED link_simulator")
        .doesNotContain("SATURATED generator");
  }

  @Test
  void reportsAGeneratorThatSendsLate() {
    var punctual = new LoadReport(10, 180);
    var late = new LoadReport(10, 180);
    for (int i = 0; i < 100; i++) {
      punctual.getTools().recordLag(100_000);
      late.getTools().recordLag(i < 5 ? 50_000_000 : 100_000);
    }

    assertThat(printSum(punctual.toJson(true), punctual.toJson(true))).doesNotContain("SATURATED");
    assertThat(printSum(punctual.toJson(true), late.toJson(true))).contains("SATURATED generator");
  }

  private static String printSum(JsonNode first, JsonNode second) {
    var text = new StringWriter();
    LoadReport.fromJson(first).add(LoadReport.fromJson(second)).print(new PrintWriter(text));
    return text.toString();
  }

  private void writeThread(int threadId, String name, double runSeconds, double waitSeconds)
      throws IOException {
    Path directory = Files.createDirectories(processDirectory.resolve("task/" + threadId));
    Files.writeString(directory.resolve("comm"), name + "\n");
    Files.writeString(
        directory.resolve("schedstat"),
        "%d %d 7\n".formatted((long) (runSeconds * SECOND), (long) (waitSeconds * SECOND)));
  }
}

package io.homeward.integration.operations;

import static io.homeward.integration.harness.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.integration.harness.TestCluster;
import io.homeward.operations.api.ClusterStatus.GroupStatus;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A whole-cluster restart from which two voters stay away. */
class ForcedResumeIT {
  @RegisterExtension
  static final TestCluster CLUSTER = new TestCluster("--regions", "sin", "--shards", "2");

  private final Operator operator = new Operator(CLUSTER);

  @Test
  void resumesWithThreeVotersByTheCommandThatStatusNames() {
    List<String> keys = IntStream.range(0, 20).mapToObj(index -> "key-" + index).toList();
    keys.forEach(key -> CLUSTER.putObject("sin", key, key.getBytes(UTF_8)));
    CLUSTER.getClient("sin").createBucket(request -> request.bucket("before"));
    CLUSTER.kill("sin");
    CLUSTER.start("sin-1", "sin-2", "sin-3");

    waitUntil(
        "status to name the command",
        () ->
            assertThat(CLUSTER.run("status").output())
                .contains("force-resume 0", "force-resume 1", "force-resume 2", "would be lost"));
    assertThat(CLUSTER.run("shard", "force-resume", "0").errors()).contains("--accept-data-loss");
    for (String groupId : List.of("0", "1", "2")) {
      operator.runOperation("shard", "force-resume", groupId, "--accept-data-loss");
    }

    waitUntil("every object to be readable", () -> assertReadable(keys));
    CLUSTER.start("sin-4", "sin-5");
    waitUntil(
        "the absent voters to rejoin",
        () ->
            assertThat(operator.getStatus().groups())
                .map(GroupStatus::state)
                .containsOnly(GroupStatus.HEALTHY));
    CLUSTER.waitUntilReady();
    CLUSTER.putObject("sin-5", "after", new byte[1]);
    assertReadable(keys);
    assertThat(CLUSTER.run("bucket", "list").output()).contains("before");
  }

  private static void assertReadable(List<String> keys) {
    keys.forEach(key -> assertThat(CLUSTER.getObject("sin", key)).asString(UTF_8).isEqualTo(key));
  }
}

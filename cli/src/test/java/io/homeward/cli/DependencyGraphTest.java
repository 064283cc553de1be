package io.homeward.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * The allowed dependencies between the packages of {@code io.homeward}. Maven alone would accept
 * any new edge that closes no cycle.
 */
class DependencyGraphTest {
  private static final String ROOT_PACKAGE = "io.homeward.";

  /** A package includes its unlisted subpackages, and may use whatever its dependencies may. */
  private static final Map<String, List<String>> DEPENDENCIES =
      Map.ofEntries(
          entry("common", List.of()),
          entry("protocol", List.of()),
          entry("rpc", List.of("common", "protocol")),
          entry("linksimulator", List.of("rpc")),
          entry("consensus", List.of("rpc")),
          entry("cluster.view", List.of("rpc")),
          entry("cluster", List.of("cluster.view", "consensus")),
          entry("storage", List.of("cluster.view")),
          entry("shard.api", List.of("storage")),
          entry("shard.client", List.of("consensus", "shard.api")),
          entry("shard.state", List.of("consensus", "shard.api")),
          entry("shard.leader", List.of("cluster", "shard.client", "shard.state")),
          entry("relocation", List.of("shard.client")),
          entry("objectapi", List.of("common", "protocol")),
          entry("gateway", List.of("cluster", "objectapi", "shard.client")),
          entry("s3", List.of("objectapi")),
          entry("operations", List.of("cluster", "relocation", "s3")),
          entry("notifications", List.of("s3", "shard.api")),
          entry("server", List.of("gateway", "notifications", "operations", "shard.leader")),
          entry("bench", List.of("common")),
          entry("cli", List.of("bench", "linksimulator", "server")));

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("/io/homeward/protocol/"))
          .importPackages("io.homeward");

  @Test
  void packagesUseOnlyTheirListedDependencies() {
    MutableGraph<String> graph = GraphBuilder.directed().build();
    DEPENDENCIES.keySet().forEach(graph::addNode);
    DEPENDENCIES.forEach((source, targets) -> targets.forEach(to -> graph.putEdge(source, to)));
    assertThat(Graphs.hasCycle(graph)).as("a cycle in the listed dependencies").isFalse();

    assertThat(CLASSES.stream().map(DependencyGraphTest::findListedPackage)).contains("storage");
    assertThat(
            CLASSES.stream()
                .flatMap(source -> source.getDirectDependenciesFromSelf().stream())
                .filter(use -> use.getTargetClass().getPackageName().startsWith(ROOT_PACKAGE))
                .filter(
                    use ->
                        !Graphs.reachableNodes(graph, findListedPackage(use.getOriginClass()))
                            .contains(findListedPackage(use.getTargetClass()))))
        .isEmpty();
  }

  @Test
  void onlyConsensusUsesJraftAndRocksdb() {
    noClasses()
        .that()
        // The build extracts RocksDB's native library.
        .resideOutsideOfPackages("io.homeward.consensus..", "io.homeward.cli.build")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("com.alipay..", "org.rocksdb..")
        .check(CLASSES);
  }

  private static String findListedPackage(JavaClass type) {
    return DEPENDENCIES.keySet().stream()
        .filter(name -> type.getPackageName().concat(".").startsWith(ROOT_PACKAGE + name + "."))
        .max(Comparator.comparingInt(String::length))
        .orElseThrow(() -> new AssertionError("Unlisted package=" + type.getPackageName()));
  }
}

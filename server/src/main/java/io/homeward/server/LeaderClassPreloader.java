package io.homeward.server;

import com.google.common.reflect.ClassPath;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the classes that only a candidate or a leader uses. A follower would otherwise load 200 of
 * them during its first election, while commits wait. See journal/decisions/failover.md.
 */
final class LeaderClassPreloader {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderClassPreloader.class);
  private static final List<String> NAME_PREFIXES =
      List.of(
          "com.alipay.sofa.jraft.closure.",
          "com.alipay.sofa.jraft.core.",
          "com.alipay.sofa.jraft.entity.",
          "com.alipay.sofa.jraft.rpc.Rpc",
          "com.codahale.metrics.",
          "io.homeward.consensus.",
          "io.homeward.protocol.consensus.",
          "io.homeward.protocol.extents.",
          "io.homeward.protocol.index.",
          "io.homeward.shard.");

  private LeaderClassPreloader() {}

  /**
   * Takes about a second of a core, on a thread of its own, unless an AOT cache has the classes.
   */
  static void start() {
    var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (options.getVMOption("AOTCache").getValue().isEmpty()
        || options.getVMOption("AOTMode").getValue().equals("off")) {
      Thread.ofPlatform().daemon().name("preload").start(LeaderClassPreloader::loadClasses);
    }
  }

  /** Returns the names of the classes. It avoids initializers, whose cycles could deadlock. */
  static List<String> loadClasses() {
    try {
      List<ClassPath.ClassInfo> classes =
          ClassPath.from(LeaderClassPreloader.class.getClassLoader()).getAllClasses().stream()
              .filter(info -> NAME_PREFIXES.stream().anyMatch(info.getName()::startsWith))
              .toList();
      for (ClassPath.ClassInfo info : classes) {
        // Reflection makes the JVM verify and link the class.
        var _ = info.load().getDeclaredConstructors();
      }
      // This initializer has no cycle. It parses the descriptors that the first failed vote needs.
      Class.forName("com.alipay.sofa.jraft.rpc.RpcRequests");
      return classes.stream().map(ClassPath.ClassInfo::getName).toList();
    } catch (IOException | ClassNotFoundException | LinkageError e) {
      LOG.warn("Cannot preload the classes of a leader, so the first election takes longer", e);
      return List.of();
    }
  }
}

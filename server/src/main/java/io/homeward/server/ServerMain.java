package io.homeward.server;

import io.homeward.common.DirectMemoryLimit;
import io.homeward.common.Futures;
import io.homeward.common.MemoryExhaustion;
import io.homeward.server.config.NodeConfig;
import io.homeward.server.config.NodeRole;
import io.homeward.server.log.Logging;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one node as a process. The local cluster starts this class, without the command parser. */
public final class ServerMain {
  private static final Logger LOG = LoggerFactory.getLogger(ServerMain.class);

  private ServerMain() {}

  /** Takes the configuration file as its only argument. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    run(Path.of(arguments[0]));
  }

  /** Runs until a signal ends the process. Exits with status 1 if the node cannot start. */
  public static void run(Path configFile) throws IOException, InterruptedException {
    NodeConfig config = NodeConfig.read(configFile);
    Logging.configureNode(config.log(), config.node().name());
    MemoryExhaustion.setHandler(failure -> halt("The node is out of memory or threads", failure));
    DirectMemoryLimit.setRoles(config.hasRole(NodeRole.GATEWAY), config.hasRole(NodeRole.STORAGE));
    var node = new NodeRuntime(config, failure -> halt("The node cannot continue", failure));
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(node), "shutdown"));
    try {
      node.start();
    } catch (Exception | LinkageError e) {
      halt("The node cannot start", e);
    }
    new CountDownLatch(1).await();
  }

  /** Skips the shutdown sequence: every stored format tolerates a crash. */
  private static void halt(String summary, Throwable failure) {
    try {
      LOG.error("{}: {}", summary, Futures.unwrap(failure).getMessage(), failure);
      Logging.stop();
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }

  private static void stop(NodeRuntime node) {
    LOG.info("Stopping");
    node.close();
    LOG.info("Stopped");
    Logging.stop();
  }
}

package io.homeward.server.log;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.spi.ContextAwareBase;
import io.homeward.server.config.LogSettings;
import org.slf4j.LoggerFactory;

/** Configures Logback in code, which starts faster than its XML parser. */
public final class Logging extends ContextAwareBase implements Configurator {
  private static final int QUEUE_CAPACITY = 8192;

  /** Sets the default of commands, which Logback finds as a service: warnings, as text. */
  @Override
  public ExecutionStatus configure(LoggerContext context) {
    Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    root.setLevel(Level.WARN);
    root.addAppender(createConsole(context, new EventEncoder(LogSettings.Format.TEXT, "")));
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /** Configures a node. A slow reader of the log loses events, and never blocks an event loop. */
  public static void configureNode(LogSettings settings, String nodeName) {
    LoggerContext context = getLoggerContext();
    var queue = new AsyncAppender();
    queue.setContext(context);
    queue.setName("log");
    queue.setQueueSize(QUEUE_CAPACITY);
    queue.setNeverBlock(true);
    queue.addAppender(createConsole(context, new EventEncoder(settings.format(), nodeName)));
    queue.start();

    Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    root.detachAndStopAllAppenders();
    root.addAppender(queue);
    root.setLevel(Level.convertAnSLF4JLevel(settings.level()));
    // JRaft warns about every message to an unreachable peer.
    context.getLogger("com.alipay").setLevel(Level.ERROR);
    // A producer warns of each failed connection. The status has the last error.
    context.getLogger("org.apache.kafka").setLevel(Level.ERROR);
    context.getLogger("io.netty").setLevel(Level.WARN);
    settings.debugLoggers().forEach(name -> context.getLogger(name).setLevel(Level.DEBUG));
    context.addTurboFilter(new MemoryExhaustionFilter());
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> root.error("Uncaught exception in {}", thread.getName(), failure));
  }

  /** Writes the queued events and ends logging. */
  public static void stop() {
    getLoggerContext().stop();
  }

  private static LoggerContext getLoggerContext() {
    return (LoggerContext) LoggerFactory.getILoggerFactory();
  }

  private static Appender<ILoggingEvent> createConsole(
      LoggerContext context, EventEncoder encoder) {
    var console = new ConsoleAppender<ILoggingEvent>();
    console.setContext(context);
    console.setTarget("System.err");
    console.setEncoder(encoder);
    console.start();
    return console;
  }
}

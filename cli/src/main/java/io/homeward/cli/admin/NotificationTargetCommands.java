package io.homeward.cli.admin;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Maps;
import io.homeward.operations.api.AdminClient;
import io.homeward.operations.api.AdminMessages.Empty;
import io.homeward.operations.api.AdminMessages.Name;
import io.homeward.operations.api.NotificationMethods;
import io.homeward.operations.api.NotificationMethods.Destination;
import io.homeward.operations.api.NotificationMethods.NewTarget;
import io.homeward.operations.api.NotificationMethods.Reattachment;
import io.homeward.operations.api.NotificationMethods.TargetInfo;
import io.homeward.operations.api.NotificationMethods.TargetList;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for the destinations of events. */
@Command(
    name = "notification-target",
    description = "Define the webhooks and Kafka topics that receive events.",
    subcommands = {
      NotificationTargetCommands.AddTarget.class,
      NotificationTargetCommands.ListTargets.class,
      NotificationTargetCommands.RemoveTarget.class,
      NotificationTargetCommands.ReattachTarget.class
    })
public final class NotificationTargetCommands {
  private NotificationTargetCommands() {}

  @Command(
      name = "add",
      description = "Add a target, and print the ARN that a bucket's rules name.")
  static final class AddTarget extends QueryCommand<TargetInfo> {
    @Parameters(paramLabel = "NAME", description = "The name of the target.")
    private String name;

    @Option(names = "--webhook", paramLabel = "URL", description = "Post events to this URL.")
    private @Nullable String webhook;

    @Option(names = "--token", description = "Send this bearer token to the webhook.")
    private @Nullable String token;

    @Option(
        names = "--token-file",
        paramLabel = "FILE",
        description = "Read the token from a file.")
    private @Nullable Path tokenFile;

    @Option(
        names = "--batch-size",
        paramLabel = "COUNT",
        description = "The most records in one webhook request, from 1 (the default) to 1000.")
    private @Nullable Integer batchSize;

    @Option(
        names = "--ca-file",
        paramLabel = "FILE",
        description = "Trust these PEM certificates for an https:// webhook.")
    private @Nullable Path caFile;

    @Option(
        names = "--kafka",
        split = ",",
        paramLabel = "HOST:PORT",
        description = "Produce events to the cluster of these brokers.")
    private @Nullable List<String> brokers;

    @Option(names = "--topic", description = "The Kafka topic.")
    private @Nullable String topic;

    @Option(
        names = "--kafka-properties",
        paramLabel = "FILE",
        description = "The producer's TLS and SASL settings, as a properties file.")
    private @Nullable Path propertiesFile;

    @Option(
        names = "--replace",
        description = "Redefine an existing target. It keeps its rules and undelivered events.")
    private boolean mayReplace;

    @Override
    TargetInfo fetchAnswer(AdminClient client) {
      if (token != null && tokenFile != null) {
        throw new IllegalArgumentException("Give either --token or --token-file");
      }
      var destination =
          new Destination(
              webhook,
              tokenFile == null ? token : readText(tokenFile),
              batchSize,
              caFile == null ? null : readText(caFile),
              brokers,
              topic,
              propertiesFile == null ? null : readProperties(propertiesFile));
      return client.call(
          NotificationMethods.ADD_TARGET, new NewTarget(name, destination, mayReplace));
    }

    @Override
    void printText(TargetInfo target, PrintWriter output) {
      output.println("Target %s has ARN %s".formatted(target.name(), target.arn()));
    }

    private static Map<String, String> readProperties(Path file) {
      var properties = new Properties();
      try {
        properties.load(new StringReader(readText(file)));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return Maps.fromProperties(properties);
    }

    private static String readText(Path file) {
      try {
        return CharMatcher.is('\uFEFF').trimLeadingFrom(Files.readString(file));
      } catch (IOException e) {
        throw new IllegalArgumentException("Cannot read file=%s: %s".formatted(file, e), e);
      }
    }
  }

  @Command(name = "list", description = "List the targets, without their secrets.")
  static final class ListTargets extends QueryCommand<TargetList> {
    @Override
    TargetList fetchAnswer(AdminClient client) {
      return client.call(NotificationMethods.LIST_TARGETS, new Empty());
    }

    @Override
    void printText(TargetList list, PrintWriter output) {
      var table = new TextTable("NAME", "ARN", "DESTINATION", "BUCKETS");
      for (TargetInfo target : list.targets()) {
        List<String> brokers = target.kafkaBrokers();
        table.addRow(
            target.name(),
            target.arn(),
            brokers == null
                ? target.webhook()
                : "topic %s at %s".formatted(target.topic(), String.join(",", brokers)),
            target.buckets());
      }
      table.print(output);
    }
  }

  @Command(
      name = "remove",
      description = "Remove a target that no bucket names, and discard its undelivered events.")
  static final class RemoveTarget extends AdminCommand {
    @Parameters(paramLabel = "NAME", description = "The target to remove.")
    private String name;

    @Override
    void run(AdminClient client, PrintWriter output) {
      client.call(NotificationMethods.REMOVE_TARGET, new Name(name));
      output.println("Removed target %s.".formatted(name));
    }
  }

  @Command(
      name = "reattach",
      description =
          "Resume a bucket's events for a detached target, or send events for existing objects.")
  static final class ReattachTarget extends AdminCommand {
    @Parameters(paramLabel = "NAME", description = "The target.")
    private String name;

    @Option(
        names = "--bucket",
        required = true,
        description = "A bucket with rules for the target.")
    private String bucket;

    @Option(
        names = "--backfill",
        description = "Also send a creation event for each current object that the rules select.")
    private boolean backfill;

    @Override
    void run(AdminClient client, PrintWriter output) {
      client.call(NotificationMethods.REATTACH_TARGET, new Reattachment(name, bucket, backfill));
      output.println(
          "Target %s is attached to bucket %s.".formatted(name, bucket)
              + (backfill ? " `homeward status` shows the backfill." : ""));
    }
  }
}

package io.homeward.cli.admin;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Booleans;
import io.homeward.bench.UnitConverters.ToDuration;
import io.homeward.cli.AdminTarget;
import io.homeward.operations.api.AdminClient;
import io.homeward.operations.api.AdminMessages.Empty;
import io.homeward.operations.api.AdminMessages.KeyList;
import io.homeward.operations.api.AdminMessages.KeyRotation;
import io.homeward.operations.api.AdminMessages.Name;
import io.homeward.operations.api.AdminMessages.NewKey;
import io.homeward.operations.api.AdminMessages.Revocation;
import io.homeward.operations.api.AdminMethods;
import io.homeward.operations.api.KeyInfo;
import io.homeward.operations.api.KeyInfo.Scope;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for access keys. */
@Command(
    name = "key",
    description = "Create, list, rotate and revoke access keys.",
    subcommands = {
      KeyCommands.CreateKey.class,
      KeyCommands.ListKeys.class,
      KeyCommands.RotateKey.class,
      KeyCommands.RevokeKey.class
    })
public final class KeyCommands {
  private KeyCommands() {}

  private static void printCredentials(KeyInfo key, PrintWriter output) {
    output.println("AWS_ACCESS_KEY_ID=" + key.accessKey());
    output.println("AWS_SECRET_ACCESS_KEY=" + key.secretKey());
  }

  static void checkExpiry(String accessKey, KeyInfo successor) {
    checkState(
        successor.unconfirmedBy() == null || successor.unconfirmedBy().isEmpty(),
        "The new key is valid, but %s did not confirm the expiry of key=%s and may accept it until they are reachable",
        successor.unconfirmedBy(),
        accessKey);
  }

  @Command(name = "create", description = "Create a key and print its secret, this one time.")
  static final class CreateKey extends QueryCommand<KeyInfo> {
    @Option(names = "--admin", description = "Allow the admin API and every S3 operation.")
    private boolean isAdmin;

    @Option(
        names = "--monitoring",
        description = "Allow only the metrics, the console, `status`, `locate` and `bucket list`.")
    private boolean isMonitoring;

    @Option(
        names = "--bucket",
        paramLabel = "NAME",
        description = "A bucket that the key may use, or '*' for all. May be repeated.")
    private List<String> buckets = List.of();

    @Option(
        names = "--prefix",
        paramLabel = "PREFIX",
        description = "Limit the key to object keys with this prefix. May be repeated.")
    private List<String> prefixes = List.of();

    @Option(
        names = "--actions",
        paramLabel = "ACTION",
        split = ",",
        description =
            "Of read, write, delete, list, delete-version and manage (default: the first four).")
    private @Nullable List<String> actions;

    @Option(names = "--description", paramLabel = "TEXT", description = "What the key is for.")
    private String description = "";

    @Override
    KeyInfo fetchAnswer(AdminClient client) {
      checkArgument(
          Booleans.countTrue(isAdmin, isMonitoring, !buckets.isEmpty()) == 1,
          "Give either --admin, --monitoring or at least one --bucket");
      checkArgument(
          !buckets.isEmpty() || (prefixes.isEmpty() && actions == null),
          "--prefix and --actions need a --bucket");
      checkArgument(actions == null || !actions.isEmpty(), "--actions names no action");
      List<String> grantedPrefixes = prefixes.isEmpty() ? List.of("") : prefixes;
      List<String> grantedActions =
          actions == null ? List.of("read", "write", "delete", "list") : actions;
      List<Scope> scopes =
          buckets.stream()
              .flatMap(
                  bucket ->
                      grantedPrefixes.stream()
                          .map(prefix -> new Scope(bucket, prefix, grantedActions)))
              .toList();
      return client.call(
          AdminMethods.CREATE_KEY, new NewKey(isAdmin, isMonitoring, scopes, description));
    }

    @Override
    void checkAnswer(KeyInfo key) {
      Objects.requireNonNullElse(key.warnings(), List.<String>of()).forEach(this::printNotice);
    }

    @Override
    void printText(KeyInfo key, PrintWriter output) {
      printCredentials(key, output);
    }
  }

  @Command(name = "list", description = "List the keys, without their secrets.")
  static final class ListKeys extends QueryCommand<KeyList> {
    @Override
    KeyList fetchAnswer(AdminClient client) {
      return client.call(AdminMethods.LIST_KEYS, new Empty());
    }

    @Override
    void printText(KeyList list, PrintWriter output) {
      var table = new TextTable("KEY", "RIGHTS", "REVOKED AT", "DESCRIPTION");
      for (KeyInfo key : list.keys()) {
        table.addRow(
            key.accessKey(),
            formatRights(key),
            key.revokeAt() == null ? "-" : key.revokeAt(),
            key.description());
      }
      table.print(output);
    }

    private static String formatRights(KeyInfo key) {
      if (key.isAdmin() || key.isMonitoring()) {
        return key.isAdmin() ? "admin" : "monitoring";
      }
      return key.scopes().stream()
          .map(
              scope ->
                  "%s/%s*:%s"
                      .formatted(scope.bucket(), scope.prefix(), String.join(",", scope.actions())))
          .collect(Collectors.joining(" "));
    }
  }

  @Command(
      name = "rotate",
      description = "Create a key with the same rights, and revoke the old one later.")
  static final class RotateKey extends QueryCommand<KeyInfo> {
    /** With this grace period, the old key can still repeat a rotation whose answer was lost. */
    private static final Duration MIN_REPEATABLE_GRACE_PERIOD = Duration.ofHours(24);

    @Parameters(paramLabel = "KEY", description = "The access key to replace.")
    private String accessKey;

    @Option(
        names = "--grace-period",
        paramLabel = "DURATION",
        defaultValue = "24h",
        converter = ToDuration.class,
        description = "How long the old key stays valid (default: ${DEFAULT-VALUE}).")
    private Duration gracePeriod;

    @Override
    void run(AdminClient client, PrintWriter output) throws IOException {
      checkArgument(
          !gracePeriod.isNegative(), "--grace-period=%s must not be negative", gracePeriod);
      AdminTarget caller = resolveTarget();
      if (caller.accessKey().equals(accessKey)
          && gracePeriod.compareTo(MIN_REPEATABLE_GRACE_PERIOD) < 0) {
        new OwnKeyRotation(caller, gracePeriod).rotateKey(key -> deliverAnswer(key, output));
      } else {
        super.run(client, output);
      }
    }

    @Override
    KeyInfo fetchAnswer(AdminClient client) {
      return client.call(
          AdminMethods.ROTATE_KEY, new KeyRotation(accessKey, gracePeriod.toMillis()));
    }

    @Override
    void checkAnswer(KeyInfo key) throws IOException {
      replaceStoredKey(accessKey, key.accessKey(), Objects.requireNonNull(key.secretKey()));
      checkExpiry(accessKey, key);
    }

    @Override
    void printText(KeyInfo key, PrintWriter output) {
      printCredentials(key, output);
    }
  }

  @Command(name = "revoke", description = "Revoke a key in every region.")
  static final class RevokeKey extends QueryCommand<Revocation> {
    @Parameters(paramLabel = "KEY", description = "The access key to revoke.")
    private String accessKey;

    @Override
    Revocation fetchAnswer(AdminClient client) {
      return client.call(AdminMethods.REVOKE_KEY, new Name(accessKey));
    }

    @Override
    void printText(Revocation revocation, PrintWriter output) {
      output.println("Revoked. No request that starts from now on can use the key.");
    }

    @Override
    void checkAnswer(Revocation revocation) throws IOException {
      AdminTarget caller = resolveTarget();
      replaceStoredKey(accessKey, caller.accessKey(), caller.secretKey());
    }
  }
}

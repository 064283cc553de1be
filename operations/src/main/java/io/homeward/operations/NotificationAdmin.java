package io.homeward.operations;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.homeward.cluster.notification.NotificationTargets;
import io.homeward.operations.api.AdminMessages.Empty;
import io.homeward.operations.api.AdminMessages.Name;
import io.homeward.operations.api.NotificationMethods;
import io.homeward.operations.api.NotificationMethods.Destination;
import io.homeward.operations.api.NotificationMethods.NewTarget;
import io.homeward.operations.api.NotificationMethods.Reattachment;
import io.homeward.operations.api.NotificationMethods.TargetInfo;
import io.homeward.operations.api.NotificationMethods.TargetList;
import io.homeward.operations.http.AdminRouter;
import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.KafkaTarget;
import io.homeward.protocol.cluster.NotificationTarget;
import io.homeward.protocol.cluster.WebhookTarget;
import java.net.URI;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** The admin API's methods for notification targets. Its calls block. */
record NotificationAdmin(OperationsContext context) {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,79}");
  private static final Pattern TOPIC = Pattern.compile("[A-Za-z0-9_.-]{1,249}");
  private static final Pattern TOKEN = Pattern.compile("[!-~]{0,4096}");
  private static final int MAX_BATCH_SIZE = 1000;

  /** Other settings could weaken the delivery, or make a node load classes. */
  private static final Pattern KAFKA_PROPERTY =
      Pattern.compile(
          "security\\.protocol|sasl\\.mechanism|sasl\\.jaas\\.config|compression\\.type|client\\.id|ssl\\.[a-z.]+(?<!\\.class)");

  private static final Map<String, List<String>> KAFKA_VALUES_BY_PROPERTY =
      Map.of(
          "security.protocol",
          List.of("PLAINTEXT", "SSL", "SASL_PLAINTEXT", "SASL_SSL"),
          "compression.type",
          List.of("none", "gzip", "snappy", "lz4", "zstd"));

  void registerRoutes(AdminRouter router) {
    router.addMethod(NotificationMethods.LIST_TARGETS, _ -> listTargets());
    router.addMethod(NotificationMethods.ADD_TARGET, this::addTarget);
    router.addMethod(NotificationMethods.REMOVE_TARGET, this::removeTarget);
    router.addMethod(NotificationMethods.REATTACH_TARGET, this::reattachTarget);
  }

  static NotificationTarget parseTarget(String name, Destination destination) {
    checkArgument(
        NAME.matcher(name).matches(),
        "name=%s must have up to 80 letters, digits, periods, hyphens and underscores, and start with a letter or digit",
        name);
    String url = destination.webhook();
    List<String> brokers = destination.kafkaBrokers();
    checkArgument(
        (url == null) != (brokers == null), "A target needs either a webhook or Kafka brokers");
    var target = NotificationTarget.newBuilder().setName(name);
    return (url != null
            ? target.setWebhook(parseWebhook(url.strip(), destination))
            : target.setKafka(parseKafka(Objects.requireNonNull(brokers), destination)))
        .build();
  }

  private TargetList listTargets() {
    ClusterMap map = context.cluster().getView().refresh().join().getMap();
    return new TargetList(
        map.getNotificationTargetsList().stream()
            .map(target -> describeTarget(map, target))
            .toList());
  }

  private TargetInfo addTarget(NewTarget request) {
    NotificationTarget target = parseTarget(request.name(), request.destination());
    context.services().notificationTargets().addTarget(target, request.mayReplace()).join();
    return describeTarget(context.getSnapshot().getMap(), target);
  }

  private Empty removeTarget(Name request) {
    context.services().notificationTargets().removeTarget(request.name()).join();
    return new Empty();
  }

  private Empty reattachTarget(Reattachment request) {
    context
        .services()
        .buckets()
        .changeSettings(
            request.bucket(),
            settings -> {
              NotificationTargets.reattachSubscriber(settings, request.name(), request.backfill());
              NotificationTargets.forgetLostHomes(settings, request.name(), context.getSnapshot());
            })
        .join();
    return new Empty();
  }

  private static WebhookTarget parseWebhook(String url, Destination destination) {
    checkArgument(
        destination.topic() == null && destination.kafkaProperties() == null,
        "A webhook has no topic or Kafka properties");
    URI uri = URI.create(url);
    String authority = Strings.nullToEmpty(uri.getRawAuthority());
    checkArgument(!authority.contains("@"), "A webhook's URL cannot have credentials; use a token");
    checkArgument(
        List.of("http", "https").contains(Ascii.toLowerCase(Strings.nullToEmpty(uri.getScheme())))
            && !HostAndPort.fromString(authority).getHost().isEmpty(),
        "webhook=%s must start with http:// or https:// and a host",
        url);
    String token = Strings.nullToEmpty(destination.token()).strip();
    checkArgument(
        TOKEN.matcher(token).matches(), "A token has up to 4096 ASCII characters, and no spaces");
    int batchSize = Objects.requireNonNullElse(destination.batchSize(), 1);
    checkArgument(
        batchSize >= 1 && batchSize <= MAX_BATCH_SIZE,
        "batchSize=%s must be from 1 to %s",
        batchSize,
        MAX_BATCH_SIZE);
    var webhook = WebhookTarget.newBuilder().setUrl(url).setToken(token).setBatchSize(batchSize);
    if (destination.caCertificates() != null) {
      checkArgument(
          Ascii.equalsIgnoreCase(uri.getScheme(), "https"), "CA certificates need an https:// URL");
      checkCertificates(
          webhook.setCaCertificates(destination.caCertificates()).getCaCertificatesBytes());
    }
    return webhook.build();
  }

  private static void checkCertificates(ByteString pem) {
    try {
      checkArgument(
          !CertificateFactory.getInstance("X.509").generateCertificates(pem.newInput()).isEmpty(),
          "The CA file has no certificate");
    } catch (CertificateException e) {
      throw new IllegalArgumentException(
          "The CA certificates are not valid PEM: " + e.getMessage(), e);
    }
  }

  private static KafkaTarget parseKafka(List<String> brokers, Destination destination) {
    checkArgument(
        destination.token() == null
            && destination.batchSize() == null
            && destination.caCertificates() == null,
        "A Kafka target has no token, batch size or CA file; use its properties");
    String topic = Strings.nullToEmpty(destination.topic());
    checkArgument(
        TOPIC.matcher(topic).matches(),
        "topic=%s must have 1 to 249 letters, digits, periods, hyphens and underscores",
        topic);
    checkArgument(!brokers.isEmpty(), "A Kafka target needs a broker");
    var kafka = KafkaTarget.newBuilder().setTopic(topic);
    for (String broker : brokers) {
      checkArgument(
          !broker.contains("/") && HostAndPort.fromString(broker.strip()).hasPort(),
          "broker=%s must be HOST:PORT",
          broker);
      kafka.addBrokers(broker.strip());
    }
    Map<String, String> properties =
        Objects.requireNonNullElse(destination.kafkaProperties(), Map.of());
    for (String property : properties.keySet()) {
      checkArgument(
          KAFKA_PROPERTY.matcher(property).matches(),
          "Kafka property=%s is not supported; use security.protocol, sasl.mechanism, sasl.jaas.config, ssl.*, compression.type or client.id",
          property);
      List<String> values = KAFKA_VALUES_BY_PROPERTY.get(property);
      String value = Strings.nullToEmpty(properties.get(property)).strip();
      checkArgument(
          values == null || values.contains(value) || values.contains(Ascii.toUpperCase(value)),
          "%s=%s must be one of %s",
          property,
          value,
          values);
    }
    return kafka.putAllProperties(new TreeMap<>(properties)).build();
  }

  private static TargetInfo describeTarget(ClusterMap map, NotificationTarget target) {
    boolean isWebhook = target.hasWebhook();
    return new TargetInfo(
        target.getName(),
        NotificationTargets.getArn(target.getName()),
        isWebhook ? target.getWebhook().getUrl() : null,
        isWebhook ? target.getWebhook().getBatchSize() : null,
        isWebhook ? null : target.getKafka().getBrokersList(),
        isWebhook ? null : target.getKafka().getTopic(),
        NotificationTargets.listBucketNames(map.getBucketsList(), target.getName()));
  }
}

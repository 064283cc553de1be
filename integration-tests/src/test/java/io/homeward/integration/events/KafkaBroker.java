package io.homeward.integration.events;

import io.homeward.integration.harness.PortReservation;
import io.homeward.rpc.tls.CertificateAuthority;
import io.homeward.rpc.tls.PemCredentials;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.metadata.storage.Formatter;

/**
 * Apache Kafka as one node on loopback. It creates topics on their first use, with one partition.
 */
final class KafkaBroker implements AutoCloseable {
  static final String PASSWORD = "s3cret";

  private final CertificateAuthority authority = CertificateAuthority.create();
  private final PortReservation ports = PortReservation.reserve();
  private final KafkaRaftServer server;

  /** Nothing listens before {@link #start}. */
  KafkaBroker(Path directory) throws Exception {
    this(directory, Map.of());
  }

  KafkaBroker(Path directory, Map<String, String> extraSettings) throws Exception {
    String controller = "127.0.0.1:" + (ports.basePort() + 1);
    var settings = new Properties();
    settings.put("process.roles", "broker,controller");
    settings.put("node.id", "1");
    settings.put(
        "listeners",
        "PLAINTEXT://%s,SASL_SSL://%s,CONTROLLER://%s"
            .formatted(getAddress(), getSecureAddress(), controller));
    PemCredentials credentials = authority.issueServerCertificate(List.of("127.0.0.1"));
    settings.put("ssl.keystore.type", "PEM");
    settings.put("ssl.keystore.certificate.chain", credentials.certificate());
    settings.put("ssl.keystore.key", credentials.privateKey());
    settings.put("sasl.enabled.mechanisms", "PLAIN");
    settings.put(
        "listener.name.sasl_ssl.plain.sasl.jaas.config",
        "%s required user_homeward=\"%s\";".formatted(PlainLoginModule.class.getName(), PASSWORD));
    settings.put(
        "listener.security.protocol.map",
        "PLAINTEXT:PLAINTEXT,SASL_SSL:SASL_SSL,CONTROLLER:PLAINTEXT");
    settings.put("controller.listener.names", "CONTROLLER");
    settings.put("controller.quorum.voters", "1@" + controller);
    settings.put("log.dirs", directory.toString());
    settings.put("log.cleaner.dedupe.buffer.size", String.valueOf(2 << 20));
    settings.putAll(extraSettings);
    new Formatter()
        .setNodeId(1)
        .setClusterId(Uuid.randomUuid().toString())
        .setControllerListenerName("CONTROLLER")
        .addDirectory(directory.toString())
        .setMetadataLogDirectory(directory.toString())
        .run();
    server = new KafkaRaftServer(KafkaConfig.fromProps(settings, false), Time.SYSTEM);
  }

  String getAddress() {
    return "127.0.0.1:" + ports.basePort();
  }

  /** Needs TLS and SASL. */
  String getSecureAddress() {
    return "127.0.0.1:" + (ports.basePort() + 2);
  }

  /** Writes a client's properties for {@link #getSecureAddress} to {@code file}. */
  void writeClientProperties(Path file, String password, boolean trustsBroker) throws IOException {
    var properties = new Properties();
    properties.put("security.protocol", "SASL_SSL");
    properties.put("sasl.mechanism", "PLAIN");
    properties.put(
        "sasl.jaas.config",
        "%s required username=\"homeward\" password=\"%s\";"
            .formatted(PlainLoginModule.class.getName(), password));
    if (trustsBroker) {
      properties.put("ssl.truststore.type", "PEM");
      properties.put("ssl.truststore.certificates", authority.getCredentials().certificate());
    }
    try (Writer writer = Files.newBufferedWriter(file)) {
      properties.store(writer, null);
    }
  }

  void start() {
    server.startup();
  }

  List<ConsumerRecord<String, String>> readTopic(String topic) {
    try (var consumer =
        new KafkaConsumer<>(
            Map.<String, Object>of("bootstrap.servers", getAddress()),
            new StringDeserializer(),
            new StringDeserializer())) {
      var partition = new TopicPartition(topic, 0);
      consumer.assign(List.of(partition));
      consumer.seek(partition, 0);
      long endOffset = consumer.endOffsets(List.of(partition)).get(partition);
      List<ConsumerRecord<String, String>> records = new ArrayList<>();
      while (consumer.position(partition) < endOffset) {
        consumer.poll(Duration.ofSeconds(1)).forEach(records::add);
      }
      return records;
    }
  }

  @Override
  public void close() throws IOException {
    server.shutdown();
    server.awaitShutdown();
    ports.close();
  }
}

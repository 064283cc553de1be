package io.homeward.notifications;

import com.google.common.reflect.Reflection;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import javax.security.auth.Subject;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.internals.ProducerInterceptors;
import org.apache.kafka.clients.producer.internals.ProducerMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.memory.SimpleMemoryPool;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.ConnectionMode;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.SaslChannelBuilder;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.network.TransportLayer;
import org.apache.kafka.common.security.JaasContext;
import org.apache.kafka.common.security.auth.AuthenticateCallbackHandler;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.common.security.authenticator.SaslClientAuthenticator;
import org.apache.kafka.common.serialization.Serializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Creates Kafka producers that distrust their brokers. The library's own producer allocates as many
 * bytes as the first four of a response announce, and has no setting against that. So this class
 * assembles its network client, and passes that to a constructor that is not public.
 */
final class GuardedProducers {
  /** The largest response is the metadata of one topic, with about 45 bytes per partition. */
  private static final int MAX_RESPONSE_BYTES = 1 << 20;

  private final ProducerConfig config;
  private final CompletableFuture<RuntimeException> protocolError;
  private final LogContext logContext = new LogContext();

  private GuardedProducers(
      ProducerConfig config, CompletableFuture<RuntimeException> protocolError) {
    this.config = config;
    this.protocolError = protocolError;
  }

  /**
   * @param protocolError is completed on the producer's thread when a response is invalid. The
   *     producer must then be closed.
   */
  static Producer<String, byte[]> createProducer(
      ProducerConfig config, CompletableFuture<RuntimeException> protocolError) {
    return new GuardedProducers(config, protocolError).assembleProducer();
  }

  @SuppressWarnings("unchecked")
  private Producer<String, byte[]> assembleProducer() {
    var metadata =
        new ProducerMetadata(
            config.getLong(ProducerConfig.RETRY_BACKOFF_MS_CONFIG),
            config.getLong(ProducerConfig.RETRY_BACKOFF_MAX_MS_CONFIG),
            config.getLong(ProducerConfig.METADATA_MAX_AGE_CONFIG),
            config.getLong(ProducerConfig.METADATA_MAX_IDLE_CONFIG),
            logContext,
            new ClusterResourceListeners());
    ClientUtils.maybeBootstrapMetadataSynchronously(config, getBrokers(), metadata);
    var versions = new ApiVersions();
    var client = new GuardedNetworkClient(metadata, versions);
    try {
      Constructor<?> constructor =
          KafkaProducer.class.getDeclaredConstructor(
              ProducerConfig.class,
              Serializer.class,
              Serializer.class,
              ProducerMetadata.class,
              org.apache.kafka.clients.KafkaClient.class,
              ProducerInterceptors.class,
              ApiVersions.class,
              Time.class);
      constructor.setAccessible(true);
      return (Producer<String, byte[]>)
          constructor.newInstance(
              config, null, null, metadata, client, null, versions, Time.SYSTEM);
    } catch (ReflectiveOperationException e) {
      client.close();
      throw new KafkaException(e);
    }
  }

  private List<String> getBrokers() {
    return config.getList(ProducerConfig.BOOTSTRAP_SERVERS_CONFIG);
  }

  private Selector createSelector() {
    return new Selector(
        NetworkReceive.UNLIMITED,
        config.getLong(ProducerConfig.CONNECTIONS_MAX_IDLE_MS_CONFIG),
        new Metrics(),
        Time.SYSTEM,
        "producer",
        Map.of(),
        /* metricsPerConnection= */ false,
        /* recordTimePerConnection= */ false,
        createChannelBuilder(),
        new ResponseAllocator(),
        logContext);
  }

  private ChannelBuilder createChannelBuilder() {
    var protocol =
        SecurityProtocol.forName(config.getString(CommonClientConfigs.SECURITY_PROTOCOL_CONFIG));
    if (protocol != SecurityProtocol.SASL_PLAINTEXT && protocol != SecurityProtocol.SASL_SSL) {
      return ClientUtils.createChannelBuilder(config, Time.SYSTEM, logContext);
    }
    var builder = new GuardedSaslBuilder(protocol, config.getString(SaslConfigs.SASL_MECHANISM));
    builder.configure(config.values());
    return builder;
  }

  private JaasContext loadJaasContext() {
    try {
      return JaasContext.loadClientContext(config.values());
    } catch (IllegalArgumentException _) {
      // The parser's message quotes a token, which may be a part of the password.
      throw new IllegalArgumentException(
          "sasl.jaas.config must have the form MODULE required username=\"NAME\" password=\"PASSWORD\";");
    }
  }

  private void checkResponseSize(long byteCount) {
    if (byteCount > MAX_RESPONSE_BYTES) {
      var failure =
          new IllegalStateException(
              "A response announces size=%d, so the port does not speak Kafka with security.protocol=%s"
                  .formatted(
                      byteCount, config.getString(CommonClientConfigs.SECURITY_PROTOCOL_CONFIG)));
      protocolError.complete(failure);
      throw failure;
    }
  }

  private final class ResponseAllocator extends SimpleMemoryPool {
    /** A client never releases a response, so only each one's size can be limited. */
    ResponseAllocator() {
      super(Long.MAX_VALUE, Integer.MAX_VALUE, /* strict= */ false, null);
    }

    @Override
    public ByteBuffer tryAllocate(int byteCount) {
      checkResponseSize(byteCount);
      return super.tryAllocate(byteCount);
    }
  }

  private final class GuardedNetworkClient extends NetworkClient {
    GuardedNetworkClient(ProducerMetadata metadata, ApiVersions versions) {
      super(
          /* metadataUpdater= */ null,
          metadata,
          createSelector(),
          config.getString(ProducerConfig.CLIENT_ID_CONFIG),
          config.getInt(ProducerConfig.MAX_IN_FLIGHT_REQUESTS_PER_CONNECTION),
          config.getLong(ProducerConfig.RECONNECT_BACKOFF_MS_CONFIG),
          config.getLong(ProducerConfig.RECONNECT_BACKOFF_MAX_MS_CONFIG),
          config.getInt(ProducerConfig.SEND_BUFFER_CONFIG),
          config.getInt(ProducerConfig.RECEIVE_BUFFER_CONFIG),
          config.getInt(ProducerConfig.REQUEST_TIMEOUT_MS_CONFIG),
          config.getLong(ProducerConfig.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG),
          config.getLong(ProducerConfig.SOCKET_CONNECTION_SETUP_TIMEOUT_MAX_MS_CONFIG),
          Time.SYSTEM,
          /* discoverBrokerVersions= */ true,
          versions,
          /* throttleTimeSensor= */ null,
          logContext,
          new DefaultHostResolver(),
          /* clientTelemetrySender= */ null,
          config.getLong(CommonClientConfigs.METADATA_RECOVERY_REBOOTSTRAP_TRIGGER_MS_CONFIG),
          MetadataRecoveryStrategy.forName(
              config.getString(CommonClientConfigs.METADATA_RECOVERY_STRATEGY_CONFIG)),
          ClientUtils.bootstrapConfiguration(config, getBrokers()),
          config.getBoolean(CommonClientConfigs.METADATA_CLUSTER_CHECK_ENABLE_CONFIG));
    }

    /** The producer would log each unparsable response, and never complete its request. */
    @Override
    public List<ClientResponse> poll(long timeoutMillis, long nowMillis) {
      try {
        return super.poll(timeoutMillis, nowMillis);
      } catch (RuntimeException e) {
        protocolError.complete(new IllegalStateException("A response is invalid: " + e));
        return List.of();
      }
    }
  }

  /** The authenticator reads its responses without the selector's allocator. */
  private final class GuardedSaslBuilder extends SaslChannelBuilder {
    /** Covers the objects of a response, since an authenticator may keep any number of them. */
    private static final int RESPONSE_OVERHEAD_BYTES = 256;

    GuardedSaslBuilder(SecurityProtocol protocol, String mechanism) {
      super(
          ConnectionMode.CLIENT,
          Map.of(mechanism, loadJaasContext()),
          protocol,
          /* listenerName= */ null,
          /* isInterBrokerListener= */ false,
          mechanism,
          /* credentialCache= */ null,
          /* tokenCache= */ null,
          /* sslClientAuthOverride= */ null,
          Time.SYSTEM,
          logContext,
          /* apiVersionSupplier= */ null);
    }

    @Override
    protected SaslClientAuthenticator buildClientAuthenticator(
        Map<String, ?> configs,
        AuthenticateCallbackHandler handler,
        String id,
        String host,
        String principal,
        TransportLayer transport,
        Subject subject) {
      return super.buildClientAuthenticator(
          configs, handler, id, host, principal, limitResponses(transport), subject);
    }

    /** {@link NetworkReceive} reads each response's size into a buffer of four bytes. */
    private TransportLayer limitResponses(TransportLayer transport) {
      var totalBytes = new AtomicLong();
      return Reflection.newProxy(
          TransportLayer.class,
          (_, method, arguments) -> {
            Object result;
            try {
              result = method.invoke(transport, arguments);
            } catch (InvocationTargetException e) {
              throw e.getTargetException();
            }
            if (method.getName().equals("read")
                && arguments[0] instanceof ByteBuffer size
                && size.position() == Integer.BYTES
                && size.capacity() == Integer.BYTES) {
              checkResponseSize(totalBytes.addAndGet(size.getInt(0)));
              totalBytes.addAndGet(RESPONSE_OVERHEAD_BYTES);
            }
            return result;
          });
    }
  }
}

package io.homeward.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.hash.Hashing;
import com.google.common.net.InetAddresses;
import com.google.common.primitives.Ints;
import io.homeward.common.EventLoops;
import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.s3.auth.HeaderSigner;
import io.homeward.s3.wire.AmzHeaders;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets the front end's upload path loaded and compiled before the first client arrives. It sends
 * uploads to a temporary server on loopback, which has its own thread and key, and no access to the
 * cluster. See journal/decisions/first-minute.md.
 */
public final class S3WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(S3WarmUp.class);

  /** Set in server.options. The nodes of a local cluster share too few cores for a warm-up. */
  private static final String UPLOAD_COUNT_PROPERTY = "homeward.warmUpUploadCount";

  private static final String BUCKET_NAME = "warm-up";
  private static final String CONTENT = "x".repeat(20_000);
  private static final int UPLOADS_PER_CONNECTION = 10;
  private static final int TIMEOUT_MILLIS = 30_000;

  private S3WarmUp() {}

  /**
   * Starts the warm-up on a thread of its own, if the JVM's options ask for one. It takes about as
   * long as joining the cluster, and nothing waits for it.
   *
   * @param createMeters returns a new registry, so that the node's metrics omit these uploads
   */
  public static void start(Supplier<MeterRegistry> createMeters) {
    int uploadCount = Integer.getInteger(UPLOAD_COUNT_PROPERTY, 0);
    if (uploadCount > 0) {
      Thread.ofPlatform()
          .daemon()
          .name("warm-up")
          .start(() -> runWarmUp(uploadCount, createMeters.get()));
    }
  }

  private static void runWarmUp(int uploadCount, MeterRegistry meters) {
    long startNanos = System.nanoTime();
    try {
      sendUploads(uploadCount, meters);
      LOG.info("Warmed up in {} ms", (System.nanoTime() - startNanos) / 1_000_000);
    } catch (IOException | RuntimeException e) {
      LOG.warn("The warm-up failed, so the first uploads will be slower", e);
    } finally {
      meters.close();
    }
  }

  static void sendUploads(int uploadCount, MeterRegistry meters) throws IOException {
    AccessKey accessKey =
        AccessKey.newBuilder()
            .setId("WARMUP")
            .setSecret(UUID.randomUUID().toString())
            .setIsAdmin(true)
            .build();
    Bucket bucket = Bucket.newBuilder().setName(BUCKET_NAME).build();
    try (var eventLoops = new EventLoops("warm-up", 1);
        var server =
            new S3Server(
                S3Settings.DEFAULTS,
                eventLoops,
                List.of(DiscardingStore.create(accessKey, bucket)),
                meters)) {
      InetSocketAddress address =
          server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      List<byte[]> requests = encodeRequests(accessKey, address);
      for (int sentCount = 0; sentCount < uploadCount; sentCount += UPLOADS_PER_CONNECTION) {
        sendRequests(address, requests, Math.min(UPLOADS_PER_CONNECTION, uploadCount - sentCount));
      }
    }
  }

  /** Returns an upload without a checksum, and one as the AWS SDKs send it over HTTPS. */
  private static List<byte[]> encodeRequests(AccessKey accessKey, InetSocketAddress address) {
    byte[] checksum = Ints.toByteArray(Hashing.crc32().hashString(CONTENT, ISO_8859_1).asInt());
    return List.of(
        encodeRequest(
            accessKey, address, Map.of(AmzHeaders.CONTENT_SHA256, "UNSIGNED-PAYLOAD"), CONTENT),
        encodeRequest(
            accessKey,
            address,
            Map.of(
                AmzHeaders.CONTENT_SHA256,
                "STREAMING-UNSIGNED-PAYLOAD-TRAILER",
                HttpHeaderNames.CONTENT_ENCODING,
                "aws-chunked",
                HttpHeaderNames.CONTENT_TYPE,
                "image/jpeg",
                AmzHeaders.DECODED_CONTENT_LENGTH,
                String.valueOf(CONTENT.length()),
                AmzHeaders.TRAILER,
                "x-amz-checksum-crc32"),
            "%x\r\n%s\r\n0\r\nx-amz-checksum-crc32:%s\r\n\r\n"
                .formatted(
                    CONTENT.length(), CONTENT, Base64.getEncoder().encodeToString(checksum))));
  }

  private static byte[] encodeRequest(
      AccessKey accessKey,
      InetSocketAddress address,
      Map<CharSequence, String> headers,
      String body) {
    var head =
        new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.PUT, "/" + BUCKET_NAME + "/a/b");
    headers.forEach(head.headers()::set);
    head.headers()
        .set(
            HttpHeaderNames.HOST,
            InetAddresses.toUriString(address.getAddress()) + ":" + address.getPort())
        .set(HttpHeaderNames.CONTENT_LENGTH, body.length());
    HeaderSigner.addSignature(head, accessKey, Instant.now());
    var text = new StringBuilder("PUT " + head.uri() + " HTTP/1.1\r\n");
    head.headers()
        .forEach(header -> text.append(header.getKey() + ": " + header.getValue() + "\r\n"));
    return text.append("\r\n").append(body).toString().getBytes(ISO_8859_1);
  }

  private static void sendRequests(InetSocketAddress address, List<byte[]> requests, int count)
      throws IOException {
    try (var socket = new Socket()) {
      socket.connect(address, TIMEOUT_MILLIS);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      socket.setTcpNoDelay(true);
      var responses =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
      for (int index = 0; index < count; index++) {
        socket.getOutputStream().write(requests.get(index % requests.size()));
        String line = responses.readLine();
        if (line == null || !line.startsWith("HTTP/1.1 200 ")) {
          throw new IOException("An upload of the warm-up was answered with " + line);
        }
        // The response ends with its head.
        while (line != null && !line.isEmpty()) {
          line = responses.readLine();
        }
      }
    }
  }
}

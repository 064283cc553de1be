package io.homeward.integration.upload;

import static io.homeward.integration.harness.TestCluster.BUCKET;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.homeward.cli.ClusterFile;
import io.homeward.integration.harness.TestCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.SocketException;
import java.net.URL;
import java.time.Duration;
import java.util.function.Function;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.presigner.PresignedRequest;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Configuration;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;

/** An admitted request whose body the test sends piece by piece. */
final class SteppedRequest implements AutoCloseable {
  static final int CONNECTION_LOST = 0;
  static final Duration SIGNATURE_DURATION = Duration.ofHours(1);

  private final Socket socket;
  private final BufferedReader response;
  private final byte[] body;
  private int sentLength;

  /** Returns once the gateway has answered {@code 100 Continue}. */
  SteppedRequest(
      TestCluster cluster,
      String nodeName,
      byte[] body,
      Function<S3Presigner, PresignedRequest> presignRequest)
      throws IOException {
    this.body = body;
    ClusterFile file = cluster.readClusterFile();
    PresignedRequest request;
    try (S3Presigner presigner =
        S3Presigner.builder()
            .endpointOverride(cluster.getEndpoint(nodeName))
            .region(Region.US_EAST_1)
            .serviceConfiguration(S3Configuration.builder().pathStyleAccessEnabled(true).build())
            .credentialsProvider(
                StaticCredentialsProvider.create(
                    AwsBasicCredentials.create(file.accessKey(), file.secretKey())))
            .build()) {
      request = presignRequest.apply(presigner);
    }
    URL url = request.url();
    socket = new Socket(url.getHost(), url.getPort());
    socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
    response = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
    var head = new StringBuilder(request.httpRequest().method() + " " + url.getFile());
    head.append(" HTTP/1.1\r\nExpect: 100-continue\r\n");
    request
        .signedHeaders()
        .forEach((name, values) -> head.append(name + ": " + values.getFirst() + "\r\n"));
    if (!request.signedHeaders().containsKey("content-length")) {
      head.append("Content-Length: " + body.length + "\r\n");
    }
    socket.getOutputStream().write(head.append("\r\n").toString().getBytes(US_ASCII));
    assertThat(readStatus()).isEqualTo(100);
  }

  static SteppedRequest startPut(TestCluster cluster, String nodeName, String key, byte[] content)
      throws IOException {
    return new SteppedRequest(
        cluster,
        nodeName,
        content,
        presigner ->
            presigner.presignPutObject(
                request ->
                    request
                        .signatureDuration(SIGNATURE_DURATION)
                        .putObjectRequest(put -> put.bucket(BUCKET).key(key))));
  }

  /** Sends the body up to {@code endOffset}. */
  void sendUpTo(int endOffset) throws IOException {
    socket.getOutputStream().write(body, sentLength, endOffset - sentLength);
    sentLength = endOffset;
  }

  void sendRest() throws IOException {
    sendUpTo(body.length);
  }

  boolean hasResponse() throws IOException {
    return response.ready();
  }

  /** Sends the rest of the body, and returns the status or {@link #CONNECTION_LOST}. */
  int finish() throws IOException {
    try {
      sendRest();
      return readStatus();
    } catch (SocketException e) {
      return CONNECTION_LOST;
    }
  }

  private int readStatus() throws IOException {
    String statusLine = response.readLine();
    String line = statusLine;
    while (line != null && !line.isEmpty()) {
      line = response.readLine();
    }
    return statusLine == null ? CONNECTION_LOST : Integer.parseInt(statusLine.split(" ", 3)[1]);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}

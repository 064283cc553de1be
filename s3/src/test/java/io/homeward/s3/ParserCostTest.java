package io.homeward.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Input within the size limits takes an event loop no more than linear time. */
class ParserCostTest {
  private static final int BODY_LENGTH = 3_500_000;
  private static final int HEAD_LENGTH = 15_000;

  /** CPU time, which other processes do not raise. A quadratic parser needs ten times as much. */
  private static final Duration MAX_CPU_TIME = Duration.ofSeconds(4);

  @RegisterExtension final TestServer server = new TestServer();

  static Stream<Named<String>> createDocuments() {
    return Stream.of(
        createDocument("namespaces", "<Delete", " xmlns:n%x='u'"::formatted, "/>"),
        createDocument("attributes", "<Delete", " a%x='u'"::formatted, "/>"),
        createDocument(
            "namespaces of many elements",
            "<Delete>",
            "<a%1$x xmlns:n%1$x='u%1$x' xmlns:m%1$x='v%1$x' n%1$x:b=''/>"::formatted,
            "</Delete>"),
        createDocument("instructions", "<Delete>", "<?p%x?>"::formatted, "</Delete>"),
        createDocument("name", "<", _ -> "a", "/>"),
        createDocument("references", "<Delete>", _ -> "&amp;", "</Delete>"),
        createDocument("digits of a reference", "<Delete>&#", _ -> "0", "65;</Delete>"),
        createDocument("attribute value", "<Delete a='", _ -> "\t&#9;", "'/>"),
        createDocument("comment", "<Delete><!--", _ -> "-\n", "--></Delete>"),
        createDocument("CDATA", "<Delete><![CDATA[", _ -> "]", "]]></Delete>"),
        createDocument("brackets", "<Delete>", _ -> "]", "</Delete>"),
        createDocument("declaration", "<?xml version='1.0'", _ -> " ", "?><Delete/>"),
        createDocument(
            "ETags", "<Delete><Object><Key>k</Key><ETag>", _ -> "a,", "</ETag></Object></Delete>"));
  }

  @ParameterizedTest
  @MethodSource("createDocuments")
  void refusesDocument(String document) {
    sendWithinCpuLimit(server.createRequest("POST", "/clips?delete").setBody(document))
        .assertError(400, "MalformedXML");
  }

  @Test
  void acceptsDocumentWithNamespacePrefixes() {
    server.store.putObject("k", new byte[1]);

    server
        .createRequest("POST", "/clips?delete")
        .setBody("<s:Delete xmlns:s='u'><s:Object><s:Key>k</s:Key></s:Object></s:Delete>")
        .send()
        .assertStatus(200);

    assertThat(server.store.objects).isEmpty();
  }

  @Test
  void refusesPreflightWithThousandsOfHeaders() {
    String patterns = repeat("<AllowedHeader>%x*</AllowedHeader>"::formatted, 19_000);
    String rule =
        "<AllowedOrigin>*</AllowedOrigin><AllowedMethod>PUT</AllowedMethod>"
            + patterns
            + "<AllowedHeader>z</AllowedHeader>";
    server
        .createRequest("PUT", "/clips?cors")
        .setBody("<CORSConfiguration><CORSRule>" + rule + "</CORSRule></CORSConfiguration>")
        .send()
        .assertStatus(200);

    sendWithinCpuLimit(
            server
                .createRequest("OPTIONS", "/clips/k")
                .setHeader("origin", "https://example.com")
                .setHeader("access-control-request-method", "PUT")
                .setHeader("access-control-request-headers", repeat(_ -> "z,", HEAD_LENGTH)))
        .assertError(400, "InvalidRequest");
  }

  @Test
  void storesBodyOfOneByteChunks() {
    int size = 200_000;

    sendWithinCpuLimit(
            server
                .createRequest("PUT", "/clips/k")
                .setHeader("x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER")
                .setHeader("x-amz-decoded-content-length", size)
                .setBody("1\r\nx\r\n".repeat(size) + "0\r\n\r\n"))
        .assertStatus(200);
  }

  @Test
  void refusesFormWithRepeatedParameterPrefixes() {
    sendWithinCpuLimit(
            server
                .createRequest("POST", "/clips")
                .setHeader(
                    "content-type",
                    "multipart/form-data;" + repeat(_ -> " boundary", HEAD_LENGTH) + "=b")
                .setBody("--b\r\n" + repeat(_ -> ";  name", HEAD_LENGTH) + "\r\n\r\n"))
        .assertError(400, "MalformedPOSTRequest");
  }

  private RawResponse sendWithinCpuLimit(RawRequest request) {
    long startNanos = getLoopCpuNanos();
    RawResponse response = request.send();
    assertThat(Duration.ofNanos(getLoopCpuNanos() - startNanos)).isLessThan(MAX_CPU_TIME);
    return response;
  }

  private long getLoopCpuNanos() {
    var nanos = new AtomicLong();
    server.runOnLoop(
        () -> nanos.set(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime()));
    return nanos.get();
  }

  private static Named<String> createDocument(
      String name, String start, IntFunction<String> createItem, String end) {
    return Named.of(name, start + repeat(createItem, BODY_LENGTH) + end);
  }

  private static String repeat(IntFunction<String> createItem, int minLength) {
    var text = new StringBuilder();
    for (int index = 0; text.length() < minLength; index++) {
      text.append(createItem.apply(index));
    }
    return text.toString();
  }
}

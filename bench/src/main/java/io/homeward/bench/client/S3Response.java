package io.homeward.bench.client;

import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/**
 * The end of one request. Times are from {@link System#nanoTime}.
 *
 * @param status the HTTP status, {@link #NOT_SENT} or {@link #NO_RESPONSE}
 * @param etag without quotes, or empty
 * @param versionId the header x-amz-version-id, or empty
 * @param body the text of a body that no verifier consumed, or the cause of a failure
 * @param startNanos when the request got a connection, or began to open one
 * @param lastByteSentNanos when the socket accepted the request's last byte
 */
public record S3Response(
    int status,
    String etag,
    String versionId,
    String body,
    long startNanos,
    long lastByteSentNanos,
    long firstByteNanos,
    long endNanos) {
  /** No connection could be opened. */
  public static final int NOT_SENT = -1;

  /** The connection closed or the timeout passed before the response was complete. */
  public static final int NO_RESPONSE = 0;

  public boolean isSuccess() {
    return status / 100 == 2;
  }

  public boolean isSlowDown() {
    return status == 503 && body.contains("<Code>SlowDown</Code>");
  }

  /** Returns the text of each element named {@code name}, in document order. */
  public List<String> findElements(String name) {
    List<String> values = new ArrayList<>();
    try {
      XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
      factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
      XMLStreamReader reader = factory.createXMLStreamReader(new StringReader(body));
      while (reader.hasNext()) {
        if (reader.next() == XMLStreamReader.START_ELEMENT && reader.getLocalName().equals(name)) {
          values.add(reader.getElementText());
        }
      }
      return values;
    } catch (XMLStreamException e) {
      return List.of();
    }
  }

  /** Returns the status with the S3 error code, or the cause of a failure. */
  public String describe() {
    if (isSlowDown()) {
      // An overload produces too many of these for an XML parser.
      return "503 SlowDown";
    }
    return status <= NO_RESPONSE
        ? body
        : (status + " " + String.join("", findElements("Code"))).strip();
  }
}
